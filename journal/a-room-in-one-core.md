*Current.*

# A room in one core

## The problem
A lively room took about five cores, and 1,020 nodes on 32 cores collapsed. The aim is a quarter of that. Each part has its own page, with its roofline and each change's gain:
[the filter](fused-filter.md), [two heads](two-heads.md), [the coordinator](coordinator-cost.md), [the other nodes](node-cost.md), [the gateway and the relay](gateway-cost.md), [the proxy](copier.md) and [`separate`](separate-speed.md).
The venues on this page ran with priorities that only root may set. [Those have since gone](venues-without-root.md), and that page says why a room still takes over a core.

## The second step: a native routine, a slower beat and priorities
This adds [the native routine](native-routine.md), [the gateway's slower beat](gateway-cost.md), bytes for AVX2, and [shedding by load](roles.md).
The method is that of the first step, below, but `lively` lasted 60 s, `venue-1020` 120 s and `venue-1800` 90 s. The cores waited for their host for 72, 55 and 604 s in the new commit's rounds, and for 377, 0 and 0 s in the old one's.
The lab ran as root, and now gives priority to senders, heads, the proxy and the recorder. So the venues' gains are not the product's alone: in one small pair of runs, priorities gave 2.6 dB.

| | 419c8d74 | 993b1689 | Needed; aim |
|---|---|---|---|
| `lively`, two heads: cores | 6.08, 5.29, 5.02 | 1.30, 1.57, 1.62 (30%) | a third; a quarter |
| `lively`, a head for each group: cores | the same runs | 2.55, 2.52, 2.75 (48%) | 55%; 40% |
| `lively`: gain, dB | 9.4, 12.5, 11.9 | 13.1, 12.9, 12.9 with two; 11.7, 12.8, 13.1 with each | |
| `venue-1020`: gain, dB | -17.9 (one run) | 10.5, 10.5, 8.5 | 9: **missed** in the third |
| late | 99.6% | 0.13, 0.11, 0.499% | 0.5%; 0.1% |
| delay at 99% | 115 s | 237, 236, 243 ms | 250; 220 ms |
| misses of 1 dB | | 291, 35 and 22 of about 52,000 | a room's rate: **missed** in the first |
| `venue-1800`: gain, dB | not run | 4.7, 5.6, 3.6 | 3; 9 |
| late | | 2.5, 3.5, 7.7% | 3%: **missed** in two |
| delay at 99% | | 0.3, 2.8, 7.0 s | |
| misses of 1 dB | | 44, 229 and 130 of about 57,000 | |

Every frame of the new commit was saved, and nothing crashed. The third `venue-1800` broke `order_emitted_at` 8 times. The 291 misses were not traced.

| Cores of one room, in one run each | Heads | Members | Spares | Gateway | Coordinator | Keepers | The rest | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `lively`, two heads, from 15 s of the cheapest run | 0.47 | 0.15 | 0.10 | 0.11 | 0.11 | 0.09 | 0.09 | 1.10 |
| `venue-1020`, third run | 0.34 | 0.18 | 0.18 | 0.17 | 0.15 | 0.12 | 0.12 | 1.26 |
| `venue-1800`, second run | 0.23 | 0.10 | 0.17 | 0.13 | 0.10 | 0.10 | 0.08 | 0.90 |

### The venues again, at c8caeeb5
This commit has the final rule for shedding, and some fixes. It took turns with a short `lively` of 419c8d74. There was no time for a third `venue-1800`.

| Round | Waiting for the host, s | `venue-1020`: dB; late; ms at 99%; misses | `venue-1800`: the same |
|---|--:|---|---|
| 1 | 255 | 8.99; 0.45%; 240; 402 | 3.7; 7.7%; 7,541; 144 |
| 2 | 533 | 6.1; 1.7%; 264; 12 | 1.8; 7.8%; 4,932; 992, and two rooms lacked talkers |
| 3 | 13 | 10.2; 0.40%; 239; 14 | |

Every frame was saved, and nothing crashed. Over both commits, `venue-1020` met its limits of gain and delay in the three rounds that waited under 75 s for the host, and missed them in the three that waited over 250 s.
At a like wait this commit did worse than 993b1689, so the later shedding may have cost something. One room, meeting-2, had 352 of the 402 misses. That was not traced.

### A fresh day
These are the 49 rooms behind [the captions' figures](../docs/figures.md), all from before the fix of H103. The mean gain was 8.7 dB, against 8.8 at 419c8d74.
They missed 1 dB in 1,786 of 162,699 frames, against 2,121. So the 1 in 550 of the 40 rooms below was luck: the count is made by a few rooms, and not by the same ones.

| Room | 940010 | 940030 | 940015 | 940012 | 940008 | 940043 | 940023 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Kind | keynote | keynote | keynote | board | workshop | workshop | workshop |
| Misses at 419c8d74 | 968 | 541 | 0 | 399 | 2 | 1 | 1 |
| Misses now | 0 | 642 | 473 | 8 | 177 | 162 | 71 |

940008 is [H103](bugs/H103-a-leavers-stream-waited-as-their-successors.md), and the other four that miss now were [traced later](silent-doubles.md). In 940010, two fifths fewer frames were checked.

## The first step: old against new
These are real processes on LibriSpeech, on a virtual machine of 32 AMD cores with no AVX-512, which ran nothing else. The commits took turns, three runs each.
Its host was not quiet: in one round the cores waited for it for 7 to 314 s in all. `lively` lasted 45 s, `venue-1020` 100 s and `venue-1800` 85 s.

| | 419c8d74 | 8d0780c9 | Needed |
|---|---|---|---|
| `lively`, two heads: cores | 4.76, 4.86, 5.06 | 1.66, 1.71, 1.72 (35%) | a third: **missed** |
| `lively`, a head for each group: cores | the same runs | 2.88, 2.82, 3.12 (59%) | 55%: **missed** |
| `lively`: gain, dB | 11.8, 12.0, 12.3 | 12.9, 11.4, 12.4 with two; 12.0, 11.5, 11.4 with each | |
| `lively`: largest node, MB | 78 to 80 | 115 to 128 | |
| `venue-1020`: gain, dB | -17.5, -17.7, -17.6 | 8.95, 8.78, 6.66 | 9: **missed** |
| late | 95, 96, 95% | 0.23, 0.67, 0.96% | 0.5%: **missed** in two |
| delay at 99% | 93, 86, 89 s | 240, 242, 249 ms | 250 ms |
| saved | 95, 70, 90% | all | all |
| misses of 1 dB | few frames could be checked | 15, 34 and 10 of about 41,000 | |
| `venue-1800`, one run | not run | -4.2 dB, 27% late, 16 s at 99%, all saved | 3 dB, 3%: **missed** |
| Through a proxy, 100 rooms, ms at 99% (f4cd814e) | 116, 95, 118 | 1.9, 1.0, 1.2 | 5 |
| The same, 300 rooms | not run | 5.3, 3.2, 2.9 | |
| `micmesh.separate`, a minute, s (f4cd814e) | 72, 51, 54 | 21, 17, 17 | half |

An hour of `separate` was not timed. `venue-1800` also broke the promises of order (1,380 frames) and of finding talkers (one room).
**One node crashed in each of two runs of `venue-1020`** ([Q730](bugs/Q730-a-node-crashed-in-a-full-venue.md)).

The first version, c0660e7, took turns with 419c8d74 on another such machine, for 80 s of `lively`. It took 5.33, 5.64 and 5.44 cores and gained -0.7, -0.8 and -0.3 dB.
419c8d74 took 5.35, 5.34 and 4.95, and gained 12.2, 12.1 and 13.2.

## Where the cores go
By `benchmarks/roles.py`, for one room, in one run each.

| | Heads | Members | Spares | Gateway | Coordinator | Keepers | The rest | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `lively`, two heads | 0.63 | 0.28 | 0.17 | 0.19 | 0.13 | 0.12 | 0.14 | 1.66 |
| `venue-1020` | 0.34 | 0.25 | 0.20 | 0.22 | 0.14 | 0.12 | 0.13 | 1.40 |
| `venue-1800` | 0.14 | 0.08 | 0.24 | 0.19 | 0.09 | 0.10 | 0.10 | 0.93 |

`venue-1020` uses only 24 of the 32 cores, and still sheds its second head, so it sheds too soon. In `venue-1800` the roles that filter nothing take 0.79 of a room's one core.
A starved spare wakes 12 times a second, against 5 in a room alone, and why is not known. The native loop had not been built yet.

## What it cost in sound
These are 40 rooms of a real day (seeds 920000 to 920039, LibriSpeech, no words) on virtual time, each played once. A change is the mean over paired rooms, with its standard error.

| | Median gain, dB | Change | Misses of 1 dB | Ghosts | Degraded | CPU seconds of a run |
|---|--:|--:|--:|--:|--:|--:|
| b0bde145, before this work | 8.8 | | 335 of 137,675 | 14 | 1.0% | 344 |
| 9f3ca145, a head for each group | 8.9 | -0.2 ± 0.3 | 226 of 137,388 | 6 | 1.0% | 135 |
| 9f3ca145, two heads | 9.4 | -0.1 ± 0.3 | 254 of 136,146 | 13 | 1.8% | 89 |

One keynote, 920025, accounts for the loss. With either design its worst talker gains -15 dB, where the worst had 6. That stays so without the fix of [P60](bugs/P60-a-talker-who-broke-in-was-muted.md). It was later traced and fixed as [H100](bugs/H100-a-questioner-took-the-presenters-track.md).
[One room of 12 talkers with dying heads](breaking-the-fast-room.md) also did worse, which was [mostly noise](bugs/H102-a-stand-in-head-made-a-stranger.md).

**One test passed by luck.** A change in the last bit of the lab's microphones gave `tests/audit/test_echoing_room.py` a fourth stream at once, with AVX-512 but not with AVX2. That is [X5](bugs/X5-too-many-streams-in-an-echoing-room.md).
The microphones have their former rounding again, which mends nothing. The test now judges many hearings, and is [weaker on the whole mesh](changed-checks.md).

## The release, 3e3b9c53
[Its figures](../docs/figures.md) come from three rounds, taking turns with `lively` of 419c8d74. No priority was raised. The cores waited for their host for 1,233, 33 and 2,941 s in the new commit's rounds, and under 3 s in the old one's.
`venue-1800` missed its limits in the quiet round too, which [two half venues](venues-without-root.md) had mostly met. So one proxy and recorder for 30 rooms may need the priority that they have lost. That was not traced.
In the third round it had 38,669 `saved_never_said`: archived frames whose `saved` had not come by the run's end.

The release's day was played once, in three parts. Its worst rooms were not traced: 900241 (563 misses), 900266 (463), 900240 (351), 900217 (129), 900207 (99) and 900231 (75). 419c8d74 was not played on those seeds.
