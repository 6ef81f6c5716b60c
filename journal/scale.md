*Current.*

# The whole venue, on real machines

8-core AMD EPYC virtual machines with 32 GB, an MTU of 1,500, real processes, LibriSpeech, and the scenarios' own faults.
Each machine was started by the command in [docs/reference/lab-machines.md](../docs/reference/lab-machines.md). One carried the front door, the
recorder and half of a split room, three an archive server each, and all but the first one to three rooms, dealt by cost.
The machines differ in speed by about 1.5 times, and their network is tunnelled. Figures are of ae4dfb5 unless they name
another commit; each scenario was run once there, and judged by `micmesh merge` and `micmesh check`.

## Where it stands
**No run was free of broken promises**, and the three targets of cost (1.4 cores, 0.2 and 60 MB) are missed. Without
machine faults only the 1 dB promise was broken, every frame was saved, and on average a room sounds as it does alone.

| Nodes, machines | Commit | Broken | `gain_db` | Saved | Late | Degraded | Delay p50, p99 | Cores a room | Busiest node | Largest node |
|---|---|---|---|---|---|---|---|---|---|---|
| **1,800, 16** | ae4dfb5 | 10 `never_worse` in 93,912 | 10.2 | 1 | 0.19% | 1.2% | 162, 222 ms | 1.99 | 0.23 | 62 MB |
| **1,020, 10** | ae4dfb5 | **308** `never_worse` in 56,578 | 10.4 | 1 | 0.15% | 0.9% | 162, 217 ms | 2.09 | 0.26 | 63 MB |
| 1,800, 16 | 55586e5 | 7 `never_worse` in 92,622, 115 `order_emitted_at` | 8.8 | 1 | 0.37% | 1.6% | 167, 239 ms | 2.35 | 0.40 | 67 MB |
| 1,800, 16 | 69e4916 | 2 `never_worse` in 93,087 | 9.0 | 1 | 0.29% | 1.1% | 165, 235 ms | 2.16 | 0.34 | 68 MB |
| 1,020, 10 | 69e4916 | 2 `never_worse` in 55,580, 1 `order_jump`, 310 `order_emitted_at` | 8.7 | 1 | 0.46% | 1.0% | 166, 234 ms | 2.32 | 0.33 | 68 MB |
| 1,800, 16 | 9e224e3* | 1 `never_worse` in 90,286, 59 `order_emitted_at` | 8.5 | 1 | 0.93% | 4.0% | 169, 249 ms | 2.22 | 0.36 | 66 MB |
| 1,020, 10 | 9e224e3* | 4 `never_worse` in 55,798, 282 `order_emitted_at` | 8.9 | 1 | 0.41% | 1.0% | 167, 234 ms | 2.31 | 0.38 | 67 MB |

\* With the clock of 9636842. The `order_jump` was of 0.3 ms, and was not traced; one like it was [the checker's mistake](checker.md#a-stray-anchor-beside-a-silence).

**All 308 are one talker's**, in `meeting-9` of `venue-1020`. The room's main talker, with neighbours 1.1 and 1.2 m away,
came to have two streams, the second founded at 4.8 s. They were never merged, and the first muted much of that voice
for the rest of the run. Its likely cause was [mended afterwards](replaced/walking.md#the-first-word), and the venue not run again. Of the ten in `venue-1800`, seven are
half a second of wrong muting at 46 s in `meeting-12`, which came again in the run with machine faults, and was not traced.

**Against the same rooms alone**, six of the 30, each on a machine of its own: 10.8 dB in the venue and 10.9 alone.
Three were within 0.3 dB, and the others differed by -1.2, -1.3 and +1.5, so room by room the aim of 1 dB is not shown.
The same room in two venue runs has differed by 2.7 dB. Alone, they missed the 1 dB promise in 3 of 30,243 frames.

**From outside.** The hosts' own meter names only the few busiest machines, over half a minute. With 1,800 nodes the two
busiest stood at 73 and 70% of their cores and the two fullest at 19 and 18% of their memory; with 1,020, at 64 and 53% of
their cores. By their own kernels the 16 machines averaged 27 to 65% busy, 63 cores in all against the 60 that the
checker adds up, and used 1.5 GB for each room.

**Judging it** is no bottleneck. On one such machine the 30 rooms are rendered again in 130 s, their 770 MB are merged in
14 s, and `check` takes two minutes.

## The bottlenecks
1. **The lab's clock ran ahead.** In the first trial 235 frames arrived over 2 ms before they were emitted. Machines set
   their clocks by the middle of a round trip, and corrected only what was surely an error. But a question waits longer
   at a busy machine 0 than its answer does, and drift then carries a clock to the edge of that band. They now follow
   the latest time that machine 0 has surely reached (9636842), and no such case has been seen since.
2. **A babble needs a machine to itself.** Beside a meeting on a slow machine, 75 to 80% busy, its heads began to rest:
   31% of its frames were degraded, and it gained 3.4 dB against 11.6 alone. That is the 1,800 row with 4% degraded. Dealing rooms
   in turn knows nothing of their cost, so the later runs name each room's machine with `--rooms-on`. Rooms are now
   [dealt by cost](../docs/reference/lab-machines.md#what-goes-where), and the babbles averaged 0.5% degraded. The dealer's figures date from then: it
   expects 1.7, 2.4 and 3.6 cores of a meeting, a lively room and a babble, which now take 1.8, 2.2 and 2.8 to 3.1.
3. **Delivery stalls.** There was none at ae4dfb5. Each count of `order_emitted_at` above is one stall of 0.3 to 1.3 s between a few gateways and the
   door: frames that were emitted on time, and so not degraded, came late. Pings ran beside two of these.
   In one they stopped at the same moment for three of the four machines, so that was the network. In the other (0.6 s, both
   rooms of one machine, at 60 s, as heads were killed and the lab measured memory) they did not, and **its cause is not known**.
   It did not recur on one machine: measuring memory, with five rooms running, held no frame for over 11 ms. Both gateways
   went on emitting, so neither was blocked. Two of TCP's timeouts in a row come to 0.6 s, so a loss too brief for the pings would fit.
   A gateway cannot know of a stall until it has sent the frame, and may not change it afterwards.
4. **The archive's elections.** When a server is killed, the rooms whose logs it led wait 4 to 10 s for `saved`, against
   0.5 s otherwise. Live frames do not wait.
5. **A gap that nobody recorded.** After a whole room was paused, the gateway had to hear "I never recorded it" from all 60
   nodes, six slots at a time. That took 5 s, and if a node died meanwhile the room waited for its return. A node now
   tells a whole gap at once (c48c33f): on virtual time a lively room was live again 2.8 s after a pause of 10 s, where it had
   taken 5.4. A node that is dead when asked is still waited for, since it may only be cut off. The same trial showed
   that the last frame before a pause was called `lost` for want of its look-ahead, although it had been recorded (b655d59).

## Machines that fail, at full load
One run of 1,800 nodes, with the scenario's faults as well, and these three declared to `merge --fault`. **No frame that had
been called saved was lost or changed**, no stream had a gap or a repeat, and no process crashed. But three promises were
broken: 32 `never_worse` in 92,206, 2,547 `order_emitted_at` and one `saved_changed`.

| Fault | What it cost | Broken |
|---|---|---|
| At 36 s, loss of power with unsynced writes dropped: an archive server, half a room and two whole rooms. Started again at 44 s, and rejoined at 50. | The split room recovered in 0.6 s, and gained 8.9 dB (10.0 without). The whole rooms were silent for 17 s, and found their talkers anew under new stream ids. Their last 14 frames were heard live and never saved. | **One frame was saved in another version than was heard.** |
| 60 to 70 s, a machine with two rooms cut off | Everything arrived after the healing, filtered and in order. | 2,547 `order_emitted_at`: every frame of those 10 s left on time and came late, unmarked. |
| 94 to 104 s, a machine with two rooms paused | 8 s of each stream are `lost`. The rooms were live again 2.5 and 4.0 s after. | Nothing. |

**The frame with two versions** was announced to the keepers, synced, taken back, and published
as a degraded one just before the power went. The keepers had echoed that second version and not yet synced it, so
the next gateway found the first, and saved it. A gateway and all its keepers failing together is outside
[the fault model](../docs/internals/saving.md#the-fault-model), as are the 14 unsaved frames, but a power cut does just that.
Publishing a frame that replaces another only once it is synced would close it, and make those frames later. That has not been built.
New stream ids follow from the design too: what is known of the talkers lives only in the nodes' memory.

The `never_worse` came before these faults or in other rooms; 21 were one spell of wrong muting at 14 s. The 23 other rooms gained 9.5 dB (9.7
without these faults), were as seldom late, and saved every frame. They did notice the archive: `saved` took 4.3 s at the
99th percentile in the average room, against 2.9.

## What the clocks allow
Hosts' clocks have been up to 130 ms apart, so none is used but machine 0's. The others knew its time to within 3 ms at
the median and 7 ms at worst, and err on the late side. So delays here read too long by up to 7 ms, and a frame that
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

Against rooms there are only three points, and they are flat. At ae4dfb5 the six rooms took 2.3 cores each alone, and 2.2
among 30; over whole venues a room took 2.1 among 17, and 2.0 among 30. What rooms share grows in proportion:

| | 17 rooms | 30 rooms |
|---|---|---|
| Front door | 0.07 cores, 16 MB | 0.09 cores, 16 MB |
| Each archive server | 0.14 cores, 390 to 450 MB | 0.23 cores, 630 to 780 MB |
| Into an archive server (69e4916) | 10 Mbit/s | 17 Mbit/s |
| Machine 0's launcher | 0.19 cores | 0.22 cores |

## What would break first at 300 rooms
This is extrapolation. Rooms share no radio, clock, plan or gateway, so their 600 cores and 450 GB are only a bill: about
160 such machines. What they do share would give way in this order.

1. **The lab, at about 60 machines.** Each asks machine 0 for the archive's faults 20 times a second, and one Python thread
   answers. As it fills, the clocks that it also serves go vague. A request that waits for news would cure it. Then
   `merge` renders every room on one machine, and that and the checker need five core-hours. None of this is the product.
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
