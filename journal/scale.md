# The whole venue, on real machines

8-core AMD EPYC virtual machines with 32 GB, an MTU of 1,500 (no packet was fragmented), real processes, LibriSpeech,
and the scenarios' own faults. Each machine was started by the command in [docs/machines.md](../docs/machines.md). One
carried the front door, the recorder and half of a split room, three an archive server each, and the rest one to three
rooms. The machines differ in speed by about 1.5 times, and their network is tunnelled, with round trips of 2 ms.
Each room was checked by the checker's own code on the machine that had rendered it, and the outcomes pooled;
`micmesh merge` was not run at this size.

## Where it stands
**No run was free of broken promises**, and the three targets of cost are missed. Every frame was saved, under 1% were
late, and on average a room sounds as it does alone. These are all the runs without machine faults, but for a first trial:

| Nodes, machines | Commit | Broken | `gain_db` | Saved | Late | Degraded | Delay p50, p99 | Cores a room | Busiest node | Largest node |
|---|---|---|---|---|---|---|---|---|---|---|
| **1,800, 16** | 55586e5 | 7 `never_worse` in 92,622, 115 `order_emitted_at` | 8.8 | 1 | 0.37% | 1.6% | 167, 239 ms | 2.35 | 0.40 | 67 MB |
| 1,800, 16 | 69e4916 | 2 `never_worse` in 93,087 | 9.0 | 1 | 0.29% | 1.1% | 165, 235 ms | 2.16 | 0.34 | 68 MB |
| 1,020, 10 | 69e4916 | 2 `never_worse` in 55,580, 1 `order_jump`, 310 `order_emitted_at` | 8.7 | 1 | 0.46% | 1.0% | 166, 234 ms | 2.32 | 0.33 | 68 MB |
| 1,800, 16 | 9e224e3* | 1 `never_worse` in 90,286, 59 `order_emitted_at` | 8.5 | 1 | 0.93% | 4.0% | 169, 249 ms | 2.22 | 0.36 | 66 MB |
| 1,020, 10 | 9e224e3* | 4 `never_worse` in 55,798, 282 `order_emitted_at` | 8.9 | 1 | 0.41% | 1.0% | 167, 234 ms | 2.31 | 0.38 | 67 MB |

\* With the clock of 9636842. Only the first row has the guard's final weights. The `order_jump` was of 0.3 ms, and was not traced; one like it was [the checker's mistake](checker.md#a-stray-anchor-beside-a-silence).

**Against the same rooms alone** (69e4916; 16 of the 30, each on a machine of its own): 8.96 dB in the venue and 9.03
alone. Twelve were within 1 dB, and the others differed by -2.0, -1.1, +1.6 and +2.6. Two runs of one room alone have
differed by 2 dB too, a few commits apart. Probably a few missing frames weigh heavily on a talker whose best microphone is already good.

**From outside.** The hosts' own meter names only the few busiest machines. With 1,800 nodes the two busiest stood at 75
and 72% of their cores (83 and 79% in the second run), and with 1,020 at 56 and 51%. It put the door's machine at 46% of its memory and no other above
41%, the page cache of earlier work included. By their own kernels, in the second run, the 16 machines averaged 36 to 71% busy, 68 cores in all
against the 65 that the checker adds up, and used 1.5 GB for each room.

## The bottlenecks
1. **The lab's clock ran ahead.** In the first trial 235 frames arrived over 2 ms before they were emitted. Machines set
   their clocks by the middle of a round trip, and corrected only what was surely an error. But a question waits longer
   at a busy machine 0 than its answer does, and drift then carries a clock to the edge of that band. They now follow
   the latest time that machine 0 has surely reached (9636842), and no such case has been seen since.
2. **A babble needs a machine to itself.** Beside a meeting on a slow machine, 75 to 80% busy, its heads began to rest:
   31% of its frames were degraded, and it gained 3.4 dB against 11.6 alone. That is the 1,800 row with 4% degraded. Dealing rooms
   in turn knows nothing of their cost, so the later runs name each room's machine with `--rooms-on`. Rooms are now
   [dealt by cost](../docs/machines.md#what-goes-where).
3. **Delivery stalls.** Each count of `order_emitted_at` above is one stall of 0.3 to 1.3 s between a few gateways and the
   door: frames that were emitted on time, and so not degraded, came late. Pings ran beside two of these.
   In one they stopped at the same moment for three of the four machines, so that was the network. In the other (0.6 s, both
   rooms of one machine, at 60 s, as heads were killed and the lab measured memory) they did not, and **its cause is not known**.
   It did not recur on one machine: measuring memory, with five rooms running, held no frame for over 11 ms. Both gateways
   went on emitting, so neither was blocked. Two of TCP's timeouts in a row come to 0.6 s, so a loss too brief for the pings would fit.
   A gateway cannot know of a stall until it has sent the frame, and may not change it afterwards.
4. **The archive's elections.** When a server is killed, the rooms whose logs it led wait 4 to 10 s for `saved`, against
   0.5 s otherwise. Live frames do not wait.

## Machines that fail, at full load
One run of 1,800 nodes (9e224e3*), with the scenario's faults as well. **No frame that had been called saved was lost or
changed**, no stream had a gap or a repeat, and no process crashed.

| Fault | What it cost | What the checker said, knowing nothing of it |
|---|---|---|
| At 37 s, loss of power with unsynced writes dropped: an archive server, half a room and two whole rooms. Started again at 45 s. | The split room went on with 1.6% degraded and 7.0 dB. The whole rooms were silent for 14 s and then found their talkers anew, under new stream ids. Their last frames before the cut, 0.06 and 0.01% of theirs, were heard live and never saved. | Nothing at the fault. 38 `never_worse` came 10 s before it, from muted frames of a second stream for one talker. |
| 61 to 71 s, a machine with two rooms cut off | Everything arrived within 0.3 s of the healing, filtered and in order. | 2,542 `order_emitted_at`: the third bottleneck, for 10 s. |
| 95 to 105 s, a machine with two rooms paused | 8 s of each stream are `lost`. One room was live again after 5 s. The other waited for a node that the scenario had just killed, in case it held that audio, and was still up to 5 s short when the run closed. | 2,040 `order_lost` and 6 `order_emitted_at`; none once the pause is written into `run.json`. |

The 23 other rooms gained 8.5 dB, as they did without these faults, and saved every frame. (In each of those two
runs one babble was starved, as in the second bottleneck.) They did notice the archive:
`saved` took 1 to 8 s at the 99th percentile. They had 2 `never_worse`, and one had a stall of 0.45 s (48
`order_emitted_at`) 2 s after the healing, which I cannot tell from the network's own.

## What the clocks allow
The hosts' clocks were up to 130 ms apart, so none is used but machine 0's. The others knew its time to within 2.4 to
3.5 ms at the median and 7 ms at worst, and err on the late side. So delays here read too long by 1 to 7 ms, and a frame that
missed 250 ms by less may have been on time. A room's own deadline is kept on one machine, and does not depend on this.

## Cost against size
A lively room of 8 talkers, 60 s, seeds 9001 to 9003, each on another machine (69e4916). Heads are most of the cost, and
there are eight whatever the size, so six times the nodes cost a quarter more. One `never_worse`, at 120 nodes.

| Nodes | Cores | Busiest node | `gain_db` | Delay p99, ms | Late, at worst |
|---|---|---|---|---|---|
| 20 | 1.6, 2.2, 2.1 | 0.27 | 9.3 | 196 to 201 | 0.12% |
| 40 | 2.4, 1.8, 2.0 | 0.23 | 9.5 | 205 to 220 | 0.38% |
| 60 | 1.9, 1.9, 2.8 | 0.25 | 9.6 | 202 to 214 | 0.12% |
| 90 | 2.8, 2.7, 2.2 | 0.23 | 9.1 | 214 to 230 | 0.47% |
| 120 | 2.2, 2.6, 2.7 | 0.19 | 9.1 | 228 to 235 | 0.54% |

Against rooms there are only three points, and they are flat. The 16 rooms took 2.3 cores each alone, and 2.4
among 30; over whole venues a room took 2.3 among 17, and 2.2 among 30. What rooms share grows in proportion:

| | 17 rooms | 30 rooms |
|---|---|---|
| Front door | 0.06 cores, 16 MB | 0.08 to 0.11 cores, 16 MB |
| Each archive server | 0.11 cores, 400 to 460 MB | 0.15 cores, 590 to 790 MB |
| Into an archive server | 10 Mbit/s | 17 Mbit/s |
| Machine 0's launcher | 0.18 cores | 0.26 cores |

## What would break first at 300 rooms
This is extrapolation. Rooms share no radio, clock, plan or gateway, so their 650 cores and 450 GB are only a bill: about
160 such machines. What they do share would give way in this order.

1. **The lab, at about 60 machines.** Each asks machine 0 for the archive's faults 20 times a second, and one Python thread
   answers. As it fills, the clocks that it also serves go vague. A request that waits for news would cure it. Then
   `merge` renders every room on one machine, and the checker needs over three core-hours. None of this is the product.
2. **The recorder, at about 100 rooms.** It is one process, at 0.2 to 0.3 cores for 30, and its queueing counts as delay. Any client
   that follows a whole venue must be several.
3. **The front door, at about 300 rooms and one client each**, and ten times sooner with ten. It is one thread that copies
   1 Mbit/s for each client of a room, within the 15 ms that are spare at the 99th percentile. It keeps no state but the
   speakers' names, so several can stand behind one address once those are shared.
4. **The archive's disks.** Every server holds every room as plain PCM: 220 MB for these two minutes, so 66 GB an hour
   at 300 rooms, in 1,200 synced appends a second. An fsync took under a millisecond here; at 5 ms it might be the
   first limit of all. Each log stands alone, so rooms can be dealt to several sets of three servers, and storing
   frames as the nodes coded them would shrink them severalfold. The servers' memory grew with the rooms, and was not
   watched beyond two minutes.
5. **An archive server's death.** A hundred logs would elect at once, and each then send its backlog. No gateway can start
   meanwhile, so a machine that holds both a server and gateways is the worst to lose. Keep them apart.
6. **Machines that fail daily.** With 160 that is routine, and nothing restarts a gateway elsewhere by itself, although
   any new one takes over safely. The same goes for the door.
