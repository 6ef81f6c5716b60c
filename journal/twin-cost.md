*Current.*

# What a twin costs, and the work of a takeover

[docs/internals/twins.md](../docs/internals/twins.md) has the rules. [who-leads.md](who-leads.md) says when a twin decides.

## The problem

A twin that only mirrored cost 85% of its leader ([SD4](bugs/SD4-a-twin-costs-as-much-as-a-leader.md)). In a room of 60 nodes and 8 talkers, every takeover made frames late ([TV1](bugs/TV1-a-takeovers-first-frames-are-late.md)).
And in a whole venue, a second and worse wave of late frames came 1 to 3.5 s after the takeovers, while the nodes took 30% more cores.

**Method.** `python benchmarks/gateway_cost.py` plays such a room as real processes, with two proxies and synthetic voices. All of it shared four cores of a Zen 5 virtual machine whose load was 50 to 110.
The same work took up to twice as long from one minute to the next. **No quiet cores were to be had.** So trust the ratios more than the cores, and expect fewer late frames on a quiet machine.

## A twin's cost

| Seeds 301, 302 and 303, in turn | Leader, cores | Twin, cores | Share |
|---|---|---|---|
| 8fe20517 | 0.203, 0.190, 0.172 | 0.170, 0.152, 0.152 | 84, 80, 88% |
| 02dc4bb9 | 0.229, 0.240, 0.191 | 0.088, 0.098, 0.086 | **39, 41, 45%** |

The later leaders cost more. They have others' changes too, and their rooms were starved for less of the time, in which a leader is cheaper. Against the earlier leaders, the twin takes 44 to 51%.

Each change by itself: one run switched each off in turn, for eight spells of 1.5 s. The room was starved for half of that time. A row's standard error is about 4 points.

| | Twin, cores | Share |
|---|--:|--:|
| With all | 0.097 | 44% |
| It hears every sender, and not only the references | 0.095 | 45% |
| Each message goes to every role | 0.095 | 47% |
| A beat does not put the next look off: 35 to 50 steps a second, and not 11 | 0.110 | 62% |
| And each look is a whole step | 0.128 | 60% |
| With none: frames and acks wake it too | 0.205 | 101% |

**The second and third rows gain nothing that could be measured.** By their counts each should save 2 or 3 points in a full room. A starved room has few senders but the references.

### The floor

These are from profiles, in points of a leader's cost. A wake finds cold caches, so a beat takes about 250 µs and a datagram 25, which is several times what either takes in a loop.

| What a twin must do, each second | Count | Points |
|---|--:|--:|
| Wake for a beat, check it, and move the timer | 100 | 13 |
| Open and file a datagram | 800 | 14 |
| Mirror a report | 27 | 5 |
| Answer the proxies, and look at the archive | | 6 |
| Chores | 10 | 4 |

**The aim of 30% was missed.** Two things stand in the way, and neither was built.

- **The beats.** A twin measures its own stalls by how late it reads each one, so each must wake it.
- **A datagram's kind is sealed,** and the radio's devices do not say on which topic one came. With that, frames, signals and acks could lie unopened until a silence, which would save about 7 points.

## The work of a takeover

At 8fe20517 the twin's first step took 17 ms of processor time. The term left after it, and a whole step of 3 to 12 ms came between each two turns of a resume.

| Change | What it gains by itself, in traces |
|---|---|
| The term is written to the proxies at the verdict, before the leader is built | Their requests are there when the first step ends. They came 25 ms after it. |
| After its first frames the twin does nothing, and asks the archive nothing, until the next are 185 ms old (`twin/head_start.py`) | Two resumes take 7 to 13 ms, with no step between. With the first row, a frame took 13 ms from the gateway's core to the client, and 37 before. |
| The roll call begins 45 ms before the verdict, and not 10 | It takes 33 ms here: 15 until the first answer, and 18 more for half of 60 nodes. First frames were made at 281 ms before, and at 222 to 250 after. |

Here are 21 freezes of 2.8 s each. The later commit also has the new verdict, and publishes about 10 ms sooner.

| Late frames | Seed 301 | 302 | 303 |
|---|---|---|---|
| At the takeover, 8fe20517 | 59 8 8 8 32 31 8 | 32 32 16 24 14 23 8 | 33 16 40 24 15 24 16 |
| At the takeover, 02dc4bb9 | 0 0 40 16 0 8 17 | 8 0 0 16 0 8 0 | 26 60 72 0 8 0 0 |
| After the leader woke, 8fe20517 | none | 0 0 0 64 0 0 0 | none |
| After the leader woke, 02dc4bb9 | 0 0 0 9 63 8 0 | 0 0 0 79 0 0 0 | 0 446 0 0 0 0 0 |

| | 8fe20517 | 02dc4bb9 | The aim, on quiet cores |
|---|--:|--:|--:|
| Takeovers with no late frame | 0 of 21 | **10 of 21** | 16 of 20 |
| With over 16 | 11 | 5 | 0 |
| The first frame's median age at the client, ms | 309 | 240 | |
| Of that, from the gateway's core on | 51 | 18 | |

**The 446, and the 60 of the same freeze, were a fault of this work.** A gateway that had just started mirrored its leader before it had room time, and so rested between its questions for that.
It took up to 3.7 s to find the time, against 1.1 s, and the next freeze found no twin. A twin now rests only once it has the time: 23 starts then took at most 1.0 s.

Three more runs, at 122470d9, shared their cores with a run of all the tests at the same priority, so their nodes got half of what they needed. Of their 21 takeovers 13 had late frames, up to 274, and up to 656 more were late after the wake.
Nine went the slower way, seven of them in a room that had gone to the floor and gave few frames. That was not traced. The twins took 39, 48 and 79%.

The script that first showed TV1, with 16 nodes, could only be run beside those tests too. Twice its room was overloaded and it gave no verdict. Then 5 of 6 takeovers were late, and then 2 of 4.
8fe20517 had 2 of 4, on cores that became free meanwhile. **So that script shows no gain, and must be run again on quiet cores.**

### Other failures cost no more

The gateway's faults of `scenarios/one-failure.toml`, 9 s apart, in the same room with seeds 311 and 312. Late frames are counted for 5 s.

| | Kill | Frozen for 0.3 s | For 4 s | Radio cut | SIGTERM |
|---|---|---|---|---|---|
| 8fe20517 | 108, 14 | 28, 25 | 32, 8 | 100, 56 | 0, 8 |
| After | 0, 0 | 0, 0 | 0, 0 | 85, 0 | 0, 0 |

In `benchmarks/twins.py --trials 5`, eight of the ten stories have no late frame before or after. A split that leaves the leader 3 of 12 nodes had 2 before and 4 after. In 30 more seeds, with the first changes only, it had 30 before and 21 after.
Two kills 1 s apart had 487 and 494. `micmesh explore --twins` broke no promise in 60 schedules from seed 851000.

## The second wave

The same room was played on virtual time, with a profile of its nodes. A new leader made them do three needless things.

| What it did | Why | Now |
|---|---|---|
| It had every node code and write the last 8 s | Until it had read the coordinator's log, all sound since the last stored note seemed unseen and overdue | For 2 s it repeats its predecessor's `to_write` |
| It had them write up to 30 s, and the present too | It needed an old hole of the room track again, which the leader had given up. So it seemed far behind. | A twin gives up what its leader needed no more. It is still reopened when a silent node returns. |
| It surveyed all 60 nodes four times for the room track | It had no sketches of the last 2 s | A twin keeps 4 s of sketches, and scores them after its first frames |

| The nodes' processor time but for the heads', ms in each half second | Before the freeze | After it |
|---|---|---|
| Without these | 170 153 175 | 317 641 871 647 316 242 |
| With them, under a profiler | 233 222 253 | 273 273 230 231 217 271 |

The three were not timed apart. In the profile, writing was 2.0 s and the surveys 0.3 s.

The new leader itself took twice its usual cores for 2.3 s. It was not steady while it awaited its survey of the archive, although it had nothing to rescue. In a stubbed room that made 253 whole steps a second, and a calm leader makes 9. It is now steady then.

## A leader's wakes

| Each second | Wakes | Share of its cores |
|---|--:|--:|
| The event loop: 88 steps, and clients, proxies and the archive | 120 to 145 | 89% |
| The thread that beats | 102 | 4% |
| The journal's thread that writes | 32 | 2% |
| And the one that syncs, which sleeps about seven times in each sync | 136 | 4% |
| Other threads | 17 | 1% |
| Preemptions, which `benchmarks/roles.py` counts as wakes | 80 to 130 | |

**No wake of a calm leader was removed.** The two thirds that are not the loop's cost a tenth. Fewer beats would delay a takeover, and fewer syncs would lose more in a power cut.

## Wrong guesses

- *Late frames after the wake are the woken leader's doing.* Most in the first runs were new talkers' first words, which are late in any room, or the second wave. The benchmark now leaves first words out.
- *A twin needs no acks.* The answers to its roll calls come on that topic.
- *A new buffer for each read made a beat dear.* Keeping one changed nothing that could be measured.

## What stands in the way

- **Late frames after the wake remain, and were more frequent here than before.** They come 0.5 to 1 s after it. The woken gateway takes 0.4 core-seconds to start afresh, and the nodes' work doubles for 0.2 s as it finds room time. Here all share four cores. What the nodes do then was not traced.
- **A freeze just before the leader publishes** leaves too little: 25 ms of silence, 33 for the roll call and 20 for the takeover come to an age of 250 ms from about 170.
- **A freeze between a report and the write to the clients** hides that slot from the twin, which waits until the next is due. That made 8 frames late in 3 of 31 freezes.
- The first step still takes 9 to 11 ms, in ten parts of about 1 ms. A resume takes 3 ms for each client, half of it in passing over the last second of memory.
