*Current. The aim was 65% of f19b7a90's cores. It was missed: a room costs 106%.*

# What a room costs, and what would not lower it

## The problem
A room of 60 nodes with two heads takes 1.2 to 1.4 cores, and 1,800 nodes on 32 cores allow 1.07. [The whole venue](where-the-time-goes.md) therefore sheds load from its first second.

## The roofline
A role's floor is a process that only wakes as often as the role must, does its arithmetic, seals and sends (`benchmarks/floors.py`, and [the filter's count](fused-filter.md)). They add up to 0.2 cores of a Zen 5.
The other columns are from a meeting as real processes at e3442674, on a busy Zen 4, sampled by `perf` on the processor's clock. That machine has no counters of cache misses.

| Role | Floor | Cores | In the interpreter | Its largest parts, by a sampling profiler |
|---|--:|--:|--:|---|
| 2 heads | 0.03 | 0.46 | 35% | The solves 19%, the network 19%, learning 7%, the clear signal 7%, guards and sending 6% |
| 21 members | 0.06 | 0.19 | 60% | The native routine about 30%, signatures 8%, other hearing 25%, reviews 12% |
| 31 spares | 0.03 | 0.16 | 59% | The routine about 20%, signatures 12%, other hearing 25%, reviews 13%, the lab's microphone 7% |
| Gateway | 0.02 | 0.19 | 75% | Datagrams 26%, publishing 17%, chores 14%, the archive 13%, choosing 6% |
| 4 keepers | 0.02 | 0.13 | 62% | Datagrams and storing 33%, wakes and the disk's threads 23%, its own sound 14% |
| Coordinator | 0.01 | 0.12 | 53% | The tracker 44%, datagrams 17%, identity 9%, replanning 7% |
| Time master, relay and shared programs | 0.03 | 0.15 | | The archive's three supervisors are 0.045, however many rooms there are |

**The work is small, and the memory is cold.** With warm caches a beacon opens in 3 µs, a signal in 6, and a signature is checked in 160. All of a room's 8,000 datagrams and 100 signatures a second are then about 0.05 cores.
But the Python of a member or a spare touches about 7,000 cache lines on 1,300 pages, counting only its 400 functions and their objects. No two processes share those, since Python writes a count into each object that it uses.
A line that misses both the cache and the TLB took 430 ns there.

So there is no hot spot. Nearly every part that could go is under 1% of a room.

## What was done
None of these changes a byte that a virtual meeting sends. Each is far smaller than the difference between two runs, so the gains are the parts' shares in a profile, and are upper bounds.

| Change | Of its role | Of a room |
|---|--:|--:|
| One variance for all references' rumble | 1.4% of a head | 0.5% |
| Each peer's MAC is keyed once | 1 to 2% of a gateway, head or keeper | 0.5% |
| A head does not ask whether a signal that has come is missing | 1.3% of a head | 0.4% |
| The gateway does not judge frames behind one that waits | 2% of a gateway | 0.3% |

## What lost

### A partner that does less
The second head is the only large part that could go. These are of one lively room on virtual time (seed 108, 48 s), with three draws of the channel.
The heads' cost is their processor time over the coordinator's in the same run, so that a busy machine matters less. All rows had [the gateway's earlier look](delay.md), which in the first began 5 ms later.

| | Gain, dB | Degraded | Heads' cost |
|---|--:|--:|--:|
| Both filter everything | 14.3, 14.6, 14.5 | 1.2% | 100% |
| One sends all. Its partner naps, but to learn a talker, one slot in 16, and when it is asked | 13.4, 14.5, 12.8 | 2.0% | 64% |
| One sends all. Its partner filters with 12 nodes, not 24 | 14.6, 14.0, 10.4 | 2.7% | 90% |
| One head alone | 13.9, 13.6, 13.6 | 2.2% | About half |

**A napping partner is no better than none,** and would save an eighth of a room for 0.9 dB. A partner earns its cost by covering the slots in which its head is deaf, and the recurrent network and the short covariances that it needs for that are probably stale after a nap.
Shedding already has the lone head. The time to recover from a death was not measured. A lighter partner saves little, since the network and the guards cost by the stream. Its 10.4 dB was not traced.
[The patch](cost-of-a-room-napping.patch) has the nap, as `MM=nap`.

### Huge pages
A random read took 285 ns with huge pages and 430 without. So [a patch](cost-of-a-room-huge-pages.patch) moves the heaps of the gateway, the coordinator and the pair into them.

| | Cores, against small pages |
|---|--:|
| One head against its partner, on crowded cores | 87% |
| Two rooms side by side, on crowded cores | 96% |
| On a quiet machine, six pairs side by side | 94 to 103%, and 99% in the mean |
| Members and spares of one room, on crowded cores | 90 to 100% |

It costs 45 MB in each of those processes, and 75 in a spare. A move takes 3 to 4 ms, and took up to 376 on crowded cores, in which the process may stand still. That is no bargain for 1 to 4%. It was not tried on a full venue, where it should gain most.

### Fetching a node's working set as it wakes
A third of a room's nodes prefetched those 7,000 lines before each step in Python. Members took 90% of the others' time, and spares 113%, in one crowded run. So it showed nothing.

### Not built
These are estimates from the profile.

| Option | Of a room | Why not |
|---|--:|---|
| Resting streams sleep in the filter, as rivals do | 4% | An earlier replay lost 0.3 dB |
| Three keepers | 3% | The death of two would delay `saved` |
| Two of the keepers answer only four times a second | 2% | Their late answers would lengthen the gateway's timeouts |
| Half the beacons in a settled room | 2% | Clocks would be less sure |
| A new plan wakes only the nodes that it names | 1% | Small |
| Keepers and the coordinator hear no signals | 1% | Fallbacks would cross the air twice in a jam, and rate control times those signals |
| The clear signal only for a client | 2% | It is made only for a client or a meeting, and a meeting stores it |

## One record a slot for all resting streams
This is a design, and was not built. In the meeting about five frames in six are of resting streams, and have no sound.

- A head sends one `Rests` message a slot: the epoch, and for each resting stream its place in the plan and its `active_percent`. A `Frame` stays for each stream with sound.
- The gateway takes it as a frame for each of those streams, so playout decides as it does now. It publishes one record for them all, with each stream's `seq`, under one stamp. A silent frame's digest follows from those fields.
- Keepers, the journal and the twin hold that record, and one LSN acknowledges it. It is expanded only for clients, for a rescue and for the archive, so no stored segment changes. An erasure of one talker must rewrite it, and the keepers' log needs the new record.

**Its worth.** Frames' datagrams, publishing, replication and settling are about 22% of the gateway's profile, and frames and records about 20% of a keeper's. Five sixths of that is 0.06 cores, or 4% of a room, less what expanding costs.
An earlier pair of runs gives an upper bound: with two streams, not seven, a gateway took 0.13 cores for 0.20. Most of a resting stream's cost is in the heads, where this would change nothing.

## The total
Rooms of 60 nodes ran for 60 s with two heads and LibriSpeech's voices (seed 108), by `benchmarks/roles.py`, on a Zen 3 of 32 cores with nothing else to do. The two versions took turns, with four rooms side by side on eight cores each.
The new one is 20169694, which has the room track, the reconciler and [the gateway's earlier look](delay.md), since taken back, and neither filtered signals nor the ladder of shedding.

| Cores, in each turn | f19b7a90, two rooms | New | New, with huge pages |
|---|---|---|---|
| A meeting | 1.55 and 1.64; 1.17 and 1.17; 1.16 and 1.16 | 1.54; 1.25; 1.24 | 1.55; 1.29; 1.24 |
| `lively` | 1.52 and 1.73; 1.35 and 1.32; 1.29 and 1.38 | 1.88; 1.39; 1.45 | 1.83; 1.35; 1.36 |

The host was busy in the first turn. Both versions then had 2 to 6% of frames late. Every frame was saved in all 24 rooms.

| The quiet meetings | Heads | Members | Gateway | Spares | Coordinator | Keepers | The rest | A room |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| f19b7a90 | 0.427 | 0.169 | 0.138 | 0.120 | 0.104 | 0.101 | 0.107 | 1.17 |
| New | 0.435 | 0.179 | 0.162 | 0.131 | 0.109 | 0.107 | 0.122 | 1.24 |

So the features since f19b7a90 cost more than the changes above saved, most of it in the gateway. Members are 6% dearer, which was not traced.
In some lively rooms of either version members took 0.24 cores, not 0.17. The time master cost more in just those, so dense beacons had probably gone on for longer.

## What stands in the way
Half of a room is the interpreter on cold memory, and a third is two heads, of which neither can rest. The options that were not built come to about 13%, without those that lose gain or the stored clear signal.
To reach 65%, the hearing of calm nodes and the gateway's way from datagram to record would have to leave Python, or Python's code would have to be shared between processes, as immortal objects allow from 3.12 on. Neither was tried.

**Wrong guesses:** that a napping partner would cost about 0.3 dB; that proofs were 6% of a gateway, where the profiler had charged them with the native call before them; and that something large was left in members and spares.
