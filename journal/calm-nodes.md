*Current. The aim was a room under 0.9 cores, with calm nodes that hardly enter Python. It was missed: a room costs under 1% less. The larger change is [a patch](calm-nodes-sleeping.patch).*

# What wakes Python in a calm node

## The problem
A room of 60 nodes takes 1.24 cores, and 30 rooms on 32 cores need under 0.9. Members and spares are a quarter of it, mostly in the interpreter, though they have [a native routine](native-routine.md).
[The last attempt](cost-of-a-room.md) put that down to cold data, and named their hearing as the next thing to leave Python.

## The roofline
A spare's floor is 0.9 thousandths of a core and a member's 3.0, where they take about 5 and 10. The floors only wake, compute, seal and send, and hear nothing.
A node must also open 80 datagrams a second, at about 4 µs, and check 1.5 signatures, at 250 µs. That adds 0.7. So with no Python at all these 52 nodes would take 0.13 cores, and a room would save 0.18 to 0.23.
**Even that would not reach 0.9.**

## How it was measured
Two real rooms differ by more than any of these changes. So each node's inputs were recorded in a meeting on virtual time (seed 108, from 28 to 48 s), and replayed by a process of its own that sleeps between steps.
Two versions replay side by side, and a digest shows whether they send the same. `benchmarks/replayed_nodes.py` is a tidier form of that script. It leaves out the devices, and comes near the real figures: 7.6 for a member, and 4.2 for a spare.
The machine was a busy Zen 4, on which the same code differed by up to 10% for a member or spare, and 18% for a single keeper.

## What wakes it

| In a second, at 62e13582 | Member | Spare |
|---|--:|--:|
| Steps in Python | 5.0 | 1.9 |
| Hearing, as its doze ends or as a plan comes | 1.0 | 0.9 |
| Following a new plan step by step. There was one in 5.5 s | 1.2 | 0.8 |
| Only recording, because it had just read an announcement | 1.2 | 0.2 |
| Requests for sound, and frames that were asked for ahead | 1.4 | 0.1 |

A spare spends 1.6 ms a second on hearing. Of that, 61 beacons take 0.5, signatures 0.4, 8 heartbeats 0.35, 4 announcements 0.25 and 8 snapshots 0.1. A review takes about 0.2 ms, and a step that only records 0.15.

## What was done
Each row has the changes above it. These are milliseconds a second, as the means of two replays of four members, four spares and the time master.

| | Member | Spare | Time master | A virtual room |
|---|--:|--:|--:|---|
| 62e13582 | 5.78 | 2.87 | 9.8 | |
| The routine goes on after news that does not bear on recording | 5.71 | 2.80 | 8.9 | The same |
| In a room of 40 or more, a plan unsettles only the nodes whose part it changes | 5.27 | 2.63 | 7.5 | Shifts, if it is that large |
| The spool and the band filter return at once if they have no work | 5.15 | 2.66 | 7.6 | The same |

Steps in Python fell from 5.0 to 3.1 for a member, from 1.9 to 1.5 for a spare, and from 14 to 5 for the master. Keepers cost the same. A room of 16 nodes, whose head, coordinator and gateway were killed in turn, sent and stored the same bytes.
The second change needed a recording of its own, so its gain includes the difference between two runs of one room.

A plan is announced three times, and each wakes every node. Hearing puts off a node's next hearing. So a large room's dozing node reviews itself at the third, or its next review would come before it had heard anything.

### As real processes
Old and new ran side by side on 32 quiet cores, with two meetings each, by `benchmarks/roles.py` (7295840c and ab55fad9, seed 108, 55 s, two heads).

| Old, then new | 1 | 2 | 3 | 4 | 5 | 6 | Mean |
|---|---|---|---|---|---|---|---|
| A room, in cores | 1.39, 1.41 | 1.23, 1.15 | 1.36, 1.34 | 1.34, 1.36 | 1.28, 1.26 | 1.27, 1.25 | 1.31, 1.29 |
| A member, in thousandths | 10.8, 11.3 | 10.1, 8.1 | 10.0, 9.3 | 9.5, 10.5 | 9.3, 8.8 | 9.5, 8.9 | 9.9, 9.5 |
| A spare | 5.7, 5.9 | 5.2, 4.3 | 5.3, 5.1 | 5.2, 5.4 | 5.0, 4.9 | 5.1, 5.2 | 5.2, 5.1 |

**The room's gain is 1.3 ± 1.2%, and so is not shown.** The replays would give 3%.
In the new runs 1 and 4 and the old run 2, the time master's median second was half as dear again, and members about a fifth dearer. Dense beacons had probably gone on for longer.

Eight rooms also ran in turn, three times each, on a host that was busy and starved two of the old runs. The old took 1.30, 1.30 and 1.18 cores a room, and the new 1.42, 1.61 and 1.45. Heads and gateways, which had not changed, differed as much, so that says nothing.

### What it cost in sound
Twelve paired rooms ran on virtual time: six meetings and six lively ones, seeds 301 to 312, 50 s, with two heads. In three the heads were killed, and in four the coordinator.

| | Gain, dB | Misses of 1 dB | Ghosts | Degraded | Late | Clocks' error, ppm |
|---|--:|--:|--:|--:|--:|--:|
| Old | 11.83 | 4 | 0 | 3.0% | 0.43% | 1.3 |
| New | 11.92 (+0.10 ± 0.11) | 24 | 0 | 3.6% | 1.04% | 1.2 |

Two rooms make most of the worse figures, and neither was traced. Seed 306 had 19 misses, against none. Seed 302 had 11% of its frames late after its coordinator's death, against 5%.
Recovery took longer in four of the seven rooms with a kill, by 0.3 to 1.2 s, and was quicker in none. So stubbed rooms of 42 nodes were struck too: 13 deaths of a head took 0.44 s to mend before and 0.45 after, and 12 of a coordinator cost no frame in either.
Twelve rooms are too few to rule out a small cost.

**So the second change was taken back.** It alone shifts a room, its gain did not show in real processes, and every figure that moved was worse. [The patch](calm-nodes-sleeping.patch) has it, with its tests.
The two changes that stay alter no byte that a room sends. The tables above are of all three.

## What lost

| Trial, in replays | Result |
|---|---|
| 37 of a node's modules compiled by Cython, so that all nodes share their code | The same bytes, and **15 to 21% dearer** |
| The machine code of Python, numpy and the ciphers in huge pages that all nodes share | No gain |
| The heaps in huge pages | 2 to 11% less, for 72 MB a node |
| Both, with the holes in the parent's heap filled before the fork | No gain |
| libsodium for signatures | 172 µs for 253, so 0.6% of a room for one more library |

## Not built
These are estimates, as shares of a room.

| Option | | Why not |
|---|--:|---|
| Beacons, repeated heartbeats and skipped announcements taken in one native call | 2% | Opening and decoding are native already. It would write the rest twice, next to the replay rules |
| One watchful node in 8, not in 4 | 1.5% | It spends slack in replacing a coordinator |
| A plan's repeats wake only the nodes that it changes | 1 to 2% | A member that lost the first would go without a new head's MAC for a second |
| The lab's microphone reads more at a time | 1% | It takes 0.5 ms a second in each node, of which the file is 0.2 |
| A head's looks for missing signals, and its aiming | 1% | Its kernels already fetch ahead, and its Python has no hot spot |
| The coordinator replans only on a change | 1% | Nearly every input of a plan depends on the time |
| The archive's servers poll less | 0.1% of a venue | Each takes 8 ms a second with no client, half for the supervisor and half for the movers. There are only three |

## What stands in the way
A calm node's Python costs by how much different code it runs, and no part of that is over a tenth. To leave Python, the steering of its clock, the election, the plans' log and the spool's watch on the gateway would have to be native, or run far less often.
Both alter timings that recovery rests on, for at most a sixth of a room. Heads are over a third of it, and only filtering less would lower them much.

Look next at why dense beacons go on in some rooms. Where that happened it seemed to cost 4% of a room, which is more than all the changes here.

**Wrong guesses:** that private copies of Python's code were the cost. If so, compiled code or huge pages should have helped, so the cost is probably in fetching and predicting instructions too. And that a step in Python costs much by itself: the first change removed one in ten of a member's, and saved 1%.
