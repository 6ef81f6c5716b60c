*Current.*

# One ladder for a room that lacks processor time

**A room with two thirds of its processor time now keeps a filter, but is not on time. `venue-1800` still does not fit 32 cores.** All the aims were missed. They were under 1% late for a room with 60% of the processor time that it needs, 8 dB for `venue-1800`, and 10.5 dB for `venue-1020`.
[The results](#results) say how far it got. [docs/internals/overload.md](../docs/internals/overload.md) has the design. It replaces the shedding of [overload.md](overload.md) and [roles.md](roles.md), whose other parts stand.

## The problem
Four rooms on three cores, at e3442674, had every frame late from beginning to end. `benchmarks/starving.py` shows what each role ran and queued for:

| Cores a room | Head | Members | Spares | Keepers | Coordinator | Gateway | Relay and shared | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Collapsed, at 36 s | 0.01 | 0.01 | **0.37** | 0.05 | 0.04 | 0.09 | 0.05 | 0.61 |
| One meeting with cores to spare, one head, 24 senders | 0.26 | 0.21 | 0.15 | 0.14 | 0.15 | 0.18 | 0.14 | 1.22 |
| Small, and settled: one head, 8 senders | 0.18 | 0.06 | 0.17 | 0.10 | 0.09 | 0.12 | 0.08 | 0.79 |

These are virtual Zen 4 cores, whose caches other work kept cold. Five things fed the collapse:

1. **Heads rested.** After a rest a head had to be on time for 12 slots in a row, which on a full machine it seldom is. So rooms paid for all but the filter, and had every frame degraded.
2. **The kernel shares a core evenly.** A head's 8 ms of filtering lasted 30 ms at the median and 100 at 90%, among some fifteen spares whose work could have waited.
3. **One late frame made several.** A frame that was late anyway waited for the keepers, who in a starved room answer after some slots, and the next frames waited behind it. A tenth of the degraded frames with speech took over 110 ms from gateway to client.
4. **Spares spooled** whenever the gateway or its room track was 6 s behind.
5. **The start.** Up to 50 nodes of a room stood as coordinator, since each loaded the tracker's weights before its first heartbeat. The survey of cards then outlasted the followers' patience. And the lab forked one by one against a fixed start, with the proxy and the recorder last.

Three mechanisms also decided apart what to shed: spells of shortage, cuts, and the heads' own rests.

## The roofline
Shedding can save only heads, senders, and some of the tracker. The small step costs 0.79 cores where the full one costs about 1.45, and the filter is 0.18 of that.
So the ladder's floor with a filter is **55% of the need**, and a room with 60% runs at over 90% load. A frame passes seven queues on its way: sender, relay, head, relay, gateway, proxy and client. It has about 100 ms to spare.
That can probably work only if what a frame waits for runs first. That part, with the keepers, is 0.54 cores, or a load of 62%.

## What was built
- **One controller** ([`load_shedding.py`](../src/micmesh/node/coordinator/load_shedding.py)). Lateness says when to go down. A table of costs and the machine's load say how far, and how far up again, so a room leaps and does not walk.
  A dearer step needs a lower load, which works as a price that all rooms share. In `tests/node/test_ladder.py` ten modelled rooms, with 60 to 110% of their need, end within a step of each other and change under once a minute.
- **Priorities by role, which were [taken back](#priorities-by-role-were-taken-back).** [Root's priorities had gone](venues-without-root.md), since nobody else may take a niceness back. But a niceness belongs to a thread. A spare ran its loop in a thread with a high one, and that thread ended when the node got a role.
- **Less work for lateness:** items 1, 3 and 4 above, and slack for the room track's requests. A second look, which a starved room never took, now runs once the room has settled with time to spare.
- **Woken late** is told from too much work by the machine's load. This has only a modelled test.
- **The lab** forks all nodes before it sets the start, starts the shared programs first, and has the tracker's weights loaded before the fork. With over 20 nodes a core, rooms boot in turn, up to 7 s sooner in `venue-1800`.
  A real venue boots long before its first word, but this does make the run easier than it was.

## Results
All are real processes. Only the rows marked "ladder" are of the design that was kept, and the two on 32 cores lack its last changes. The parts of the ladder were not measured apart.

**Three rooms on three cores** of a busy machine, for 50 s, with development voices. That is about two thirds of their need. Every frame was saved, and no promise was broken. The machine was quieter in the last row.

| | Gain, dB | Late | Degraded |
|---|--:|--:|--:|
| e3442674, twice | -3.9, -7.1 | 21, 22% | 62, 98% |
| With priorities, twice, in turn with those | 4.5, 5.0 | 5.1, 4.0% | 13, 12% |
| Ladder (c143ad67), once | 4.1 | 8.0% | 16% |

**The venues,** on a virtual machine of 32 AMD cores that ran nothing else, though its cores waited for their host for 24 to 408 s a run. There was no time for three runs of each.
The short runs last 50 s, with development voices and the faults moved forward. A figure in brackets is the benchmark's own, by spans of 5 s, since the checker did not end in the time allowed.

| | Gain, dB | Late | Degraded | Misses of 1 dB |
|---|--:|--:|--:|--:|
| Short `venue-1020`: ladder | 5.6 | 3.8% | 13% | 60 |
| With priorities | 8.4 | 2.4% | 9% | 83 |
| Short `venue-1800`: ladder, twice | -15.4, unchecked | 85%, (8 to 100%) | 90%, (64 to 100%) | 53 |
| With priorities, twice | unchecked, -4.7 | (25 to 98%), 30% | (58 to 100%), 47% | 169 |
| `venue-1020`: e3442674 | 7.3 | 2.2% | 9.1% | 31 |
| With priorities, and all else that had changed since | 9.4 | 1.4% | 5.7% | **268** |
| `venue-1800`: the same | It took over five minutes to end, and was not checked. It probably collapsed. | | | |

Every run that was checked saved every frame. Both short runs of `venue-1800` that were checked broke the promise of order, 709 and 820 times. The 268 misses were not traced.
In that `venue-1020` a room changed step 3.5 times a minute, against an aim of 2.

**The ladder as it was kept** was then timed in the whole `venue-1020`, in turn with the code before it, on a quiet machine of 32 AMD cores whose host took under 1%. c9ecd9cb also has filtered signals and the lab's new boot, so this is not the ladder's gain alone.

| Three runs each | Gain, dB | Late, % | Degraded, % | Misses of 1 dB, of about 52,000 | Ghosts |
|---|--:|--:|--:|--:|--:|
| e3442674 | 8.5, 9.1, 8.4 | 2.0, 1.5, 1.6 | 7.7, 6.5, 7.1 | 325, 12, 74 | 4, 3, 5 |
| c9ecd9cb | 9.6, 9.5, 9.6 | 1.0, 1.0, 1.2 | 4.9, 5.1, 4.7 | 4, 15, 5 | 0, 3, 0 |

Every frame was saved, nothing crashed, and no other promise was broken. In every run, 5 to 15 rooms lacked processor time for a while.

## Priorities by role were taken back
A tester ran `micmesh host` with 12 nodes on two cores, beside four ordinary busy programs. Spares at a niceness of 19 then got no time at all. **No mute was confirmed within 20 s**, where it had taken 0.6 s.
Their sound cards also dropped samples, since the nice thread held the interpreter's lock. We had seen that risk for `SCHED_IDLE`, and wrongly took a niceness for safe.

[spares-give-way.patch](spares-give-way.patch) has the design. It gained about 3 dB in the short `venue-1020`, and halved the late frames of `venue-1800`, on a machine that ran nothing else.
[A milder form](crowded-machines.md) came back later, only for the lab's crowds.
To be safe it needs a control group for the nodes together, so that spares give way only to other nodes, or a far smaller niceness. Neither was tried.

The tester also found, beside programs that yield, that a leap to the full step failed within a second, and that a burst after it kept the room on the floor for 23 s.
A room on a machine that seems full now climbs a step at a time, and the floor does not pay for other steps' failures.

## What else failed
Each row is one run of three rooms on three cores, from 15 s on. The machine's other work changed the rooms' cost by a fifth between runs, so only large steps mean anything.

| Niceness of head, senders, keepers and coordinator, spares | Late, in spans of 5 s | Degraded |
|---|--:|--:|
| 4, 4, 9, 14, and late frames wait for the keepers | 22 to 44% | 66 to 94% |
| The same, and they do not | 8 to 33% | 46 to 89% |
| 4, 4, 11, `SCHED_IDLE` | 0 to 10% | 7 to 73% |
| 4, 4, 13, 19 | 0 to 8% | 7 to 46% |
| 0, 4, 11, 19 | 9 to 99% | 14 to 100% |
| 0, 2, 12, `SCHED_IDLE` | 13 to 56% | 45 to 88% |

- **Keepers must not give way.** In the fifth row the machine could not carry even the small step. Late keepers then held up frames, and the gateway's work grew by half.
- **`SCHED_IDLE` hides the shortage.** Such spares reported being 10 ms late while they queued 35 ms for each run, so a room climbed to the full step in the worst of it.
- **A head at a niceness of 0** showed no gain, and would have needed every node to lower itself.
- **A second look whenever the pressure was low** was a fifth of the spares' work in the first seconds.
- **Trying the next step whatever the load** kept a modelled machine overloaded for 4% of the time.

**Wrong guesses.** That the floor, with no filter, is much cheaper than the small step: the gateway's fallbacks take back half of what the head saves. That one room on one core would stand for a venue: the lab and the shared programs take a fifth of that core.

## What stands in the way
- **Spares compete with heads as equals,** now that the priorities have gone.
- **The floor.** Spares that only record to memory were not built. Hearing heartbeats, announcements and beacons is about 45% of a starved spare, and its microphone and cutting about 20%. To stop sketching would save little, and a node that hears no announcement must stop listening.
- **The first ten seconds.** Spares then cost 0.4 to 0.6 cores a room, with cores to spare too, and have no one hot spot: signatures 12%, the lab's microphone 11%, pages of past sketches 12%, surveys of loudness 7%.
  A room learns that it is short only then, and may pass through three steps.
- **The load counts programs that yield.** Beside them a room climbs only by trying, a step at a time.
- **A room that never has time to spare** takes no second look until it stops listening, so [SP5](bugs/SP5-a-remark-that-no-tracker-hears.md) stays open.
- Keeping a room's processes on the same cores was not tried.
