*Current.*

# Where the time goes

## The questions
Before choosing what to speed up, we wanted the whole venue measured: `venue-1800`, 30 rooms and 1,800 nodes, with its faults.
The development machine cannot run that while anything else does, and cannot give it enough cores at all. So:

1. On one machine of 32 cores with nothing else to do, what do the cores do, and what do the processes wait for?
2. With cores to spare, on ten machines of 8, what is left of a frame's delay, and why are the last rooms last?

## Method
[The rig](../benchmarks/time_spent/__init__.py) reads the kernel's counters for the machine and for every process each 4 s, and takes each frame's times from the recording.
Shares count from 15 s to the end of the sound. "In the kernel" stands for sending, though it also has scheduling and page faults. A stream's first 40 frames are left out, since they are fetched from before it was found.
These tables count resting streams' frames too. The checker's `late_share` counts only those in turns, so it differs.

All are AMD virtual machines, with LibriSpeech's voices and real processes. **Each column is one run.** The large machine is a Zen 4, and the small ones are Zen 3.
Ten of those had three rooms each, and an eleventh had the proxy, the archive and the client. Their clocks make a delay read up to 11 ms too long.

## The table, at e3442674

| | The limit | Eleven machines | One machine, f19b7a90 | One machine | One machine, again |
|---|--:|--:|--:|--:|--:|
| **Gain, dB** | | **8.7** | **-0.7** | not checked | **-18.0** |
| Late; degraded, by the checker | | 2.5%; 7.3% | 16%; 29% | | 100%; 100% |
| Misses of 1 dB; ghosts | | 2 of 85,259; 9 | 675 of 64,829; 25 | | none could be checked; 14 |
| Frames that got their `saved` | | all | all | all | 0.7% |
| **Cores for a room** | 0.2 | **1.55** | 0.80, all shedding | 0.90, collapsed | 0.71, collapsed |
| **A frame, ms: typical; slowest 1%** | | | | | |
| From capture to the client | 130 | **186; 303** | 202; 6,163 | 106,198; 172,900 | 30,943; 77,942 |
| Of that, until the gateway sends it | 126 | 180; 246 | 197; 305 | 11,263; 96,013 | 16,543; 77,244 |
| Of that, through the proxy | 4 | 6; 49 | 5; 5,891 | 47,310; 170,972 | 2,908; 50,961 |
| From the client to its `saved` | about 20 | 535; 907 | 571; 1,097 | 493; 74,353 | |
| **A phase, s: half of the rooms; 90%; the last** | | | | | |
| From the start to a first frame | about 1.5 | 3.0; 3.5; 4.4 | 13.1; 13.6; 14.5 | 128; 131; 133 | 90; 123; 156 |
| From the end to the last frame | 0.13 | 0.0; 0.1; 1.2 | 0.1; 0.5; 2.0 | 50; 73; 82 | 36; 37; 37 |
| From the end to the last `saved` | 0.15 | 0.4; 0.6; 1.9 | 0.5; 0.7; 2.4 | 50; 73; 82 | |
| **The rooms' machines' time** | | | | | |
| Computing | | 44 to 56% | 66% | 76% | 53% |
| In the kernel | | 8 to 11% | 10% | 10% | 9% |
| Waiting for a disk | | 1 to 2% | 2% | 4% | 2% |
| Taken by the host | | 0 to 11% | 1% | 11% | 37% |
| Idle, waiting for the next block of sound | | 27 to 45% | 20% | 0 | 0 |

**How the limits were counted.** A frame's last block is recorded 96 ms after its first sample. A hop to the head and one to the gateway take 6 ms each, the filter 18 and the way to a client 4 (`protocol/timing.py`).
A `saved` needs one round trip to two keepers and a sync. A talker is found after about 1.5 s of speech.
The 0.2 cores are of a Zen 5: the sum of each role's floor, which is a process that only wakes, does its arithmetic, seals and sends (`benchmarks/floors.py`), and of [the filter's roofline](fused-filter.md). A Zen 3 is slower, by a factor that we did not measure.

## What the cores do

| For one room | Eleven machines: cores | Wakes a second, each | Work; wait for a core, ms a wake | Collapsed: cores | Wakes | Work; wait |
|---|--:|--:|--:|--:|--:|--:|
| Heads | 0.48 | 145 | 2.1; 0.5 | 0.02 | 30 | 0.6; 15 |
| Members (21; collapsed, 3) | 0.28 | 30 | 0.4; 0.5 | 0.06 | 29 | 0.6; 16 |
| Gateway | 0.21 | 345 | 0.6; 0.2 | 0.13 | 92 | 1.4; 9 |
| Spares (32; collapsed, 52) | 0.19 | 10 | 0.6; 1.0 | **0.58** | 19 | 0.6; 17 |
| Coordinator | 0.15 | 75 | 2.0; 0.5 | 0.07 | 53 | 1.2; 15 |
| Keepers | 0.13 | 91 | 0.4; 0.4 | 0.03 | 19 | 0.6; 17 |
| The lab's radio | 0.04 | 497 | 0.1; 0.1 | 0.02 | 347 | 0.1; 0.8 |
| Its share of archive, proxy and client | 0.08 | | | 0.01 | | |

No role was seen waiting for a disk in over 1% of the readings.

## Why the last were last
On eleven machines, the median room had 0.9% of its frames late, the 90th percentile 3.2%, and the worst 4.3%.

- **A slower machine.** Of the twelve worst rooms, seven were on the three machines whose hosts took 4 to 11% of their time. The two machines that lost nothing had 0.1 to 1.3% late.
- **More work.** Three of the other five were the rooms of six talkers at once, at 2.6 to 3.5%.
- **The start.** The first 15 s have 5% of the frames and 34% of the late ones.
- **Not the faults, and little waiting for others.** The 8 s after a fault had no more than their share. Two thirds of the late frames were late when they left the gateway.

On one machine no room is last: all go down together.

## What follows
1. **The machines are busy, so each needs less to do.** A room wakes about 2,500 times a second. Outside the heads and the coordinator a wake takes 0.4 to 0.6 ms whatever it does, and those wakes are over half of the room. Sending and disks are not the limit.
2. **One machine has two stable states.** In the bad one, nodes that do nothing for the sound take two thirds of the time, and heads 2%. They took 22 cores before any meeting was open.
   The lab started the proxy after all the nodes, which starved its forks: the proxy came 10 s late in the first of these runs, and 67 and 81 s late in the others.
3. **Shedding gives up too much.** At f19b7a90 every room ran one head with half of its members, while a fifth of the machine was idle.
4. **The delay is within twice its limit, but has no slack.** The typical frame leaves 64 ms, and a busy host takes that.

**What this does not show:** whether e3442674 collapses sooner than f19b7a90. Its two runs had hosts that took 11 and 37% of the time, against 1%.
The first attempt to read these tables also blamed no fault at all, since one machine's folder knows only its own faults. Merge the folders first.

## After the ladder, the mirror and filtered signals
Each of those changes what a room does, and the development machine still cannot give 30 rooms enough cores. So question 2 is asked again, on as many machines.
These were Zen 4, with far busier hosts. 866ca0e9 ran first and e3442674 right after it, once each. 866ca0e9 still had [an earlier look for frames](delay.patch), which was then taken back, and the first form of [the ladder](one-ladder.md), in which spares gave way. No room had a twin.

| | e3442674 | 866ca0e9 |
|---|--:|--:|
| **Gain, dB** | 4.9 | 7.7 |
| Late; degraded, by the checker | 8.0%; 15.7% | 2.5%; 6.1% |
| Misses of 1 dB; ghosts; other breaches | 536 of 78,220; 7; none | 12 of 86,680; 1; `order_emitted_at` 5 times |
| Frames that got their `saved` | all | all |
| Cores for a room, against a limit of 0.2 | 1.35 | 1.22 |
| A frame from capture to the client, ms, against 130: typical; slowest 1% | 189; 471 | 184; 270 |
| Of that, until the gateway sends it | 182; 288 | 178; 246 |
| From the client to its `saved` | 566; 1,383 | 562; 1,000 |
| From the start to a first frame, s: half; 90%; the last | 2.7; 3.5; 4.6 | 2.5; 3.3; 4.2 |
| From the end to the last `saved` | 0.4; 0.6; 0.9 | 0.5; 0.6; 0.9 |
| Computing; in the kernel; waiting for a disk | 28 to 46%; 8 to 11%; 1 to 3% | 24 to 56%; 6 to 12%; 1 to 3% |
| Idle | 19 to 46% | 27 to 52% |
| Taken by the host: the rooms' machines; the proxy's | 3 to 40%; 20% | 1 to 37%; 8% |

**The last rooms were last because of their hosts,** which differed between the runs. So the totals flatter the newer code, and this is the fairer reading:

| The host took | e3442674: machines | Mean gain, dB | Late | 866ca0e9: machines | Mean gain, dB | Late |
|---|--:|--:|--:|--:|--:|--:|
| Under 7% | 3 | 10.4 | 0.5% | 5 | 10.4 | 0.5% |
| 10 to 23% | 5 | 5.9 | 3.9% | 2 | 5.8 | 3.0% |
| 29 to 40% | 2 | -6.5 | 25% | 3 | 4.4 | 4.1% |

Only the worst machines are better: their rooms no longer collapse. The lower cost of a room is mostly shedding, and not cheaper code.

## What stands in the way
- **Cores: six times the limit.** A room still wakes about 2,000 times a second, at 0.4 to 0.7 ms for a wake that filters nothing. No role has a hot spot, so only fewer wakes will do. Resting streams are the largest lever that is left.
- **Stalls.** Machines that were a quarter to a third idle still had 2 to 6% of their frames late when their hosts took over a tenth of the time. Shedding cannot mend that. Only slack in the delay can, and the typical frame leaves 65 ms.

## The kept ladder on one machine
Nobody had run the whole of `venue-1800` on 32 cores since the priorities were taken back, and three rooms on three cores cannot show what 1,900 processes do to one scheduler and its caches. So:

3. At 62e13582, what do the 32 cores do, and when does the venue fall? Does a wake cost less if each room keeps to a few cores?
4. With [priorities for a crowd](crowded-machines.md), what do the whole `venue-1800` and `venue-1020` gain with LibriSpeech's voices?
5. On a machine where the venue does collapse, what do its spares spend their time on?
6. On one more machine, in turn: what do the venues gain with those priorities and without?

[crowded-machines.md](crowded-machines.md) answers 3 to 5, and has the runs that went worse. This is 6: the whole `venue-1800` on a Zen 5 of 32 cores, with LibriSpeech's voices.
**Each column is one run.** *For a crowd* is 35955056 with the changes of that page, of which the priorities are the lab launcher's. All three still had 598064fb, which was then taken back.

| | The limit | For a crowd | 35955056 | 35955056, again |
|---|--:|--:|--:|--:|
| **Gain, dB** | | **7.2** | not checked | **4.0** | |
| Late; degraded, by the checker | | 2.3%; 7.7% | | 10.7%; 13.7% | |
| Late; degraded, of all frames | | 1.6%; 6.3% | 8.7%; 11.4% | 7.1%; 10.8% | |
| Misses of 1 dB; breaches of order | | 29 of 83,876; 19 | | 59 of 77,677; 626 | |
| Frames that got their `saved` | | all | all | all | |
| **Cores for a room,** mostly with 8 senders | 0.2, with 24 | **0.78** | 0.78 | 0.79 | |
| **A frame, ms: typical; slowest 1%** | | | | |
| From capture to the client | 130 | **200; 264** | 202; 521 | 202; 1,029 | |
| Of that, until the gateway sends it | 126 | 197; 242 | 198; 358 | 198; 832 | |
| Of that, through the proxy | 4 | 3; 26 | 4; 173 | 4; 170 | |
| From the client to its `saved` | about 20 | 576; 964 | 579; 1,149 | 584; 4,113 | |
| **A phase, s: half of the rooms; 90%; the last** | | | | |
| From the start to a first frame | about 1.5 | 4.0; 5.0; 7.2 | 4.6; 6.1; 9.8 | 4.6; 6.4; 9.8 | |
| From the end to the last frame | 0.13 | 0.0; 0.5; 9.1 | 0.0; 3.5; 6.5 | 0.1; 0.9; 4.4 | |
| From the end to the last `saved` | 0.15 | 0.4; 0.7; 9.5 | 0.5; 3.9; 6.7 | 0.5; 1.1; 4.7 | |
| **The machine's time** | | | | |
| Computing; in the kernel | | 64%; 11% | 65%; 10% | 64%; 11% | |
| Waiting for a disk; taken by the host | | 1.4%; 0.9% | 2.3%; 0.8% | 2.5%; 1.0% | |
| Idle | | 22% | 22% | 21% | |

| For one room, for a crowd | Cores | Wakes a second, each | Work; wait for a core, ms a wake |
|---|--:|--:|--:|
| Head | 0.16 | 125 | 1.3; 1.1 |
| Spares (44) | 0.16 | 7 | 0.5; 3.0 |
| Gateway | 0.13 | 287 | 0.4; 0.3 |
| Keepers | 0.09 | 90 | 0.3; 0.4 |
| Members (9) | 0.08 | 29 | 0.3; 0.8 |
| Coordinator | 0.07 | 72 | 1.0; 1.5 |
| The lab's radio | 0.02 | 481 | 0.05; 0.1 |
| Its share of archive; proxy; client | 0.04; 0.015; 0.009 | | |

So the shared programs carry 30 rooms: the proxy takes under half a core, the client 0.3, and the archive's three servers 1.3 together. They fell behind only when they had to queue among the nodes.

**Why the last were last.** The median room had 1.6% of its frames late, and the worst 2.5%. The three worst were those with six talkers at once, so that is more work.
But most late frames came in a few seconds, in all rooms together: at the start, and when a fault killed or rebooted a node in each of 30 rooms at once.
The last frames, up to 9 s after the end, were fetched from the past: they were up to 122 s old.

### What stands in the way now
- **Bursts.** Between faults under 1% of frames are late. Thirty kills or reboots at once stall the whole machine for 1 to 3 s, and the rooms then go back to 8 senders. That is why a fifth of the machine is idle. What stalls was not traced.
- **The start.** Spares then cost 0.3 to 0.4 cores a room, and 0.15 later. That work has no hot spot.
- **Work that no step sheds.** Spares, gateway, keepers, coordinator, radio and the shared programs are 0.54 of the 0.78 cores. A Zen 3 whose host took 17% could not carry even the small step, and still collapsed.

## With a standby in every room
The manual sets a venue up with twins and two proxies, and that is 45 cores of work. One machine cannot show it, nor a host that really steals time. So, on ten machines for the rooms and two for the rest:

7. At 8fe20517, before any work on stalls, where does the time of `venue-1800` with twins go? How long are a real host's stalls?
8. After that work, do rooms on hosts that take under 15% gain 9 dB with 1% late, and with no needless takeover?

### Before the work on stalls, at 8fe20517
This answers 7. `venue-1800` ran for 170 s with a standby in each room and two proxies, on twelve virtual Zen 5 machines of 8 cores, with LibriSpeech's voices. **It is one run.**
Ten machines had three rooms each, and a room's standby was on the next machine. Nodes, heads and an archive server were killed, and all 30 leaders were frozen at 95 s. The rig now [leaves out only backfill](bugs/VE7-the-table-of-time-hides-takeovers.md).

It gained **6.3 dB**, with 3.6% late, 12.9% degraded, 385 misses of 118,744 and 38 ghosts. Every frame was saved. One takeover had no injected fault, and one second offered 4,548 kbps.

| | The limit | Half | 90% | 99%, or the last |
|---|--:|--:|--:|--:|
| A frame from capture to the client, ms | 130 | 187 | 221 | 401 |
| Of that, until the gateway sends it | 126 | 182 | 211 | 310 |
| Of that, through the proxy | 4 | 5 | 11 | 82 |
| From the client to its `saved` | about 20 | 552 | 806 | 2,397 |
| From the start to a room's first frame, s | about 1.5 | 2.8 | 3.4 | 4.6 |
| From the end to a room's last `saved`, s | 0.15 | 0.5 | 1.0 | 3.4 |

The rooms' machines computed for 40 to 53% of their time, were in the kernel for 10 to 14%, waited for a disk for under 1%, and were idle for 23 to 42%.
A room took 1.53 cores, against 0.2: heads 0.33, members 0.24, leader 0.23, spares 0.21, twin 0.16, keepers 0.13 and coordinator 0.11.

**The last rooms were last because of a slower machine,** their own or their other gateway's.

| The host took, of the room's machine; of the next | Rooms | Gain, dB | Late | Degraded |
|---|--:|--:|--:|--:|
| Under 3%; under 3% | 12 | 10.0 | 1.1% | 4.9% |
| Under 8%; under 8% | 6 | 8.4 | 2.0% | 6.9% |
| Under 8%; 20 or 26% | 6 | 5.4 | 6.9% | 10.3% |
| 20 or 26%; under 4% | 6 | -2.2 | 10.0% | 44.4% |

- **Rooms shed while their machines are idle.** On every machine with rooms, some were starved for 17 s or more. So were nearly all in their first 20 s, when the median was 200 ms.
- **A takeover has a second wave.** In seven of the best rooms it spoiled its first half second. Then, from 1 to 3.5 s after it, most frames were degraded, and up to a third late. On two quiet machines the nodes took 30% more cores in those seconds.
- **Real stalls are short.** Before the run, each core worked and slept in turn, for 1 ms each. Where the host took 15.6%, 7.2% of the time went in stalls of 1 to 3 ms, 2.9% in those of 3 to 10 ms, and 0.5% in longer ones, of at most 29 ms. The model's mean of 25 ms is harsher than that.

### After the work on stalls
This answers 8. The same venue ran on twelve other machines of 8 cores, of AMD's family 25 (Zen 3 or 4): first 2be60a8f, and right after it 8fe20517. **Each column is one run.**
The hosts were busier in the first. Four of its ten machines with rooms lost 8 to 22% of their time, and two of the second's lost 7 and 16%.

| | The limit | 8fe20517 | 2be60a8f |
|---|--:|--:|--:|
| **Gain, dB** | | 7.6 | **8.2** |
| Late; degraded, by the checker | | 1.9%; 6.0% | 1.8%; 5.8% |
| Misses of 1 dB, of 128,000; ghosts; wrong links | | 600; 24; 19 | 665; 27; 13 |
| Takeovers with no injected fault | 0 | 1 | 3 |
| Frames that got their `saved` | | all | all |
| The fullest second, kbps | 4,000 | 4,464 | 3,815 |
| **Cores for a room;** its leader; its twin | 0.2 | 1.60; 0.23; 0.17 | 1.55; 0.25; 0.10 |
| **A frame, ms: half; 90%; 99%** | | | |
| From capture to the client | 130 | 187; 216; 291 | **170; 212; 267** |
| Of that, until the gateway sends it | 126 | 182; 208; 253 | 164; 202; 244 |
| Of that, through the proxy | 4 | 5; 9; 38 | 6; 11; 31 |
| From the client to its `saved` | about 20 | 546; 786; 1,162 | 555; 793; 1,160 |
| **A phase, s: half of the rooms; 90%; the last** | | | |
| From the start to a first frame | about 1.5 | 2.7; 3.5; 3.9 | 2.5; 3.4; 4.1 |
| From the end to the last `saved` | 0.15 | 0.5; 0.6; 0.6 | 0.5; 0.6; 1.3 |
| **Late; degraded, in 5 s** | | | |
| From the start | | 6.2%; 42% | 7.1%; 38% |
| From the freeze of all leaders | | 22.4%; 54% | 4.4%; 7% |
| The next, as killed nodes return | | 0.4%; 7% | **10.8%; 34%** |
| **The rooms' machines' time** | | | |
| Computing; in the kernel | | 44 to 57%; 7 to 12% | 40 to 55%; 7 to 13% |
| Waiting for a disk; idle | | under 1%; 28 to 48% | under 1%; 25 to 49% |

The twelve rooms whose two machines were quiet in both runs are the fair pair. They gained 9.8 dB before and **11.6** after, with 1.0 and 0.5% late.

**The last rooms were still last because of a slower machine.** At 2be60a8f:

| The host took, of the room's machine; of the next | Rooms | Gain, dB | Late | Degraded | Takeovers with no fault |
|---|--:|--:|--:|--:|--:|
| 1% at most; 1% at most | 12 | 11.6 | 0.5% | 3.0% | 0 |
| 1% at most; 8 or 11% | 6 | 7.8 | 1.6% | 4.8% | 0 |
| 19 or 22%; under 1% | 6 | 6.4 | 1.8% | 8.2% | 0 |
| 8 or 11%; 19 or 22% | 6 | 3.5 | 5.1% | 12.7% | 3 |

So the 18 rooms with both hosts under 15% gained 10.3 dB, with 0.9% late. But five of them gained under 9 dB, and six had over 1% late. Counting by a room's own host alone, 24 rooms gained 8.6 dB with 1.9% late, which misses both bars.
Rooms on hosts that took a fifth gained 6.4 dB. In the earlier run, on other machines, such rooms lost 2.2. All three takeovers had the cause `late`.
Three rooms have 633 of the 665 misses. The 400 of the worst were mistakes about who spoke, which began 3 s after the takeover. In the other run, four rooms have 582 of the 600.

### The same work on one machine, and in the model
**`venue-1020-twins`** ran by `benchmarks.venue` on 32 cores of family 25, with a new seed and LibriSpeech's voices. The versions took turns. The old one has the source of 8fe20517, and the new one is 9bee1986.

| | Needed | Old | New |
|---|--:|--:|--:|
| Gain, dB | | 3.4, 7.8, 7.9 | 8.9, 8.6, 8.2 |
| Median delay, ms | 185 | 206, 204, 205 | **179, 179, 177** |
| Late, % | 1.5 | 7.5, 2.2, 2.5 | **0.8, 1.2, 1.3** |
| Late in the first 10 s, of all live frames, % | 10 | 20.7, 8.6, 7.6 | **2.3, 3.4, 5.1** |
| Degraded, % | | 15.0, 8.4, 9.6 | 7.0, 6.8, 7.6 |
| Misses of 1 dB | | 7, 9, 4 | 6, 32, 3 |
| Ghosts | | 4, 1, 0 | 1, 1, 0 |
| A twin's cores against its leader's, % | 50 | 74, 79, 76 | **40, 41, 41** |
| The fullest second, kbps | 4,000 | 3,593, 3,991, 4,139 | **3,751, 3,433, 3,472** |
| Takeovers, all with no fault | 0 | 0, 0, 0 | 0, 1, 0 |
| Cores for a room | | 1.28, 1.32, 1.35 | 1.34, 1.33, 1.35 |
| Taken by the host, % | | 3.8, 0.8, 0.7 | 0.0, 0.1, 0.1 |

Every frame was saved. **The host took more in each old run than in any new one,** so some of the gap in gain and lateness may be its doing. The first old run is no fair partner.

**Fresh rooms on virtual time,** with LibriSpeech's voices, once each. The new code is 4ddd81a7.

| | Ten stalled rooms: 8fe20517 | New | Forty calm rooms: 8fe20517 | New |
|---|--:|--:|--:|--:|
| Mean gain, dB | 2.35 | 5.62 | 8.22 | 8.27 |
| The paired difference | | **3.3 ± 0.7** | | 0.05 ± 0.07 |
| Late | 4.8% | **1.6%** | 0.05% | 0.03% |
| Degraded | 16.3% | 10.0% | 2.2% | 2.1% |
| Misses of 1 dB | 89 | **116** | 219 | 199 |
| The same, without the worst room | 7 | 25 | 143 | 122 |
| Ghosts | 3 | 6 | 55 | 40 |
| The fullest second, kbps | 4,285 | 3,624 | | |

Those are `benchmarks.stalled_rooms --stolen 0.2` with seeds 960000 to 960009, and `benchmarks/misses.py` with 950100 to 950139. The calm rooms had 139,000 checked frames, and 13 and 16 wrong links.
One calm room went from 44 misses to 1. Without it, misses rose from 175 to 198.

### What stands in the way of the rest
- **A gateway that stalls.** Its late frames are silence, and [43% of a stalled room's error](covering-stalls.md#what-stands-in-the-way). Quiet rooms whose other gateway lost 8 or 11% gained 3.8 dB less than those with two quiet hosts. The freeze probably left them with the slower one, which is not slow enough for [the judge](who-leads.md) to replace.
- **Cores: still over seven times the limit.** A room's cost is level: what the twin saves, the leader's looks and the second head spend. [Resting streams are about a tenth, and no other part that was found is over 1.5%](resting-streams.md).
- **The delay is 1.3 times its limit.** Signals queue on the air for 25 ms, which the limit leaves out. The quietest rooms had 160 ms.
- **A takeover's second wave has moved,** to when a silent node returns ([TV5](bugs/TV5-a-return-after-a-takeover-makes-all-nodes-write.md)).
- **Misses come in bursts,** from mistakes about who speaks, and stalled rooms now have more. None of these levers touches that.
