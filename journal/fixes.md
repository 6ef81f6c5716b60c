*Current.*

# What the fixes did to the sound

[The bugs of 0b20f5c](bugs/README.md) were mended for correctness, and some fixes touch the guard, the tracker, the clocks and the captions.
So 40 rooms of a real day were played on virtual time, once at each commit, with the readers that nothing is trained on:

    micmesh day --first-seed 6100 --rooms 40 --real --speech DIR --noises DIR --out days/after --against days/before

| | 0b20f5c | 5e66417 | 28767a6 | Mean change in a room, to 28767a6 |
|---|--:|--:|--:|--:|
| `gain_db` | 9.3 | 9.3 | 8.8 | 0.0 ± 0.3 |
| The same, in five rooms with a roving microphone | 1.7 | 1.5 | 1.3 | -1.4 ± 1.5 |
| `overlap_gain_db` | 9.6 | 9.3 | 8.8 | -0.6 ± 0.3 |
| `leak_db` | -24 | -22 | -23 | +0.3 ± 1.1 |
| `wer`, % | 31.9 | 29.7 | 31.3 | +1.0 ± 2.5 |
| `gated_wer`, % | 27.9 | 27.4 | 27.9 | +0.4 ± 1.8 |
| `caption_wer`, % | 20.0 | 19.8 | 18.8 | -0.8 ± 1.0 |
| Misses of the 1 dB promise, in all | 294 | 293 | 372 | +1.9 ± 2.3 |
| Of checked frames, in all | 128,711 | 127,504 | 128,283 | |
| Ghost streams, mean | 0.55 | 0.50 | 0.50 | -0.05 ± 0.14 |
| Wrong links, in all | 0 | 3 | 2 | |
| `degraded_share`, mean, % | 0.99 | 1.07 | 1.12 | +0.13 ± 0.11 |
| `delay_p99_ms` | 191 | 192 | 192 | +0.4 ± 1.3 |
| `kbps_mean` | 2,619 | 2,632 | 2,626 | +1 ± 4 |
| `kbps_peak` | 3,154 | 3,189 | 3,165 | +46 ± 22 |

Figures are medians over rooms unless they say otherwise, and ± is a standard error.

**The fixes did not lower the misses of the 1 dB promise in calm rooms.** The total rose, though by less than its error, since a few rooms decide it: one went from 0 to 56.
Three quarters are by identity. Gain and word errors did not change by more than their errors. Gain in overlaps and peak airtime are each worse by two errors, and that has not been traced.

## A wrong guess

At 5e66417, [F2's fix](bugs/F2-a-head-in-doubt-muted.md) capped the risk of every resting stream, and held a doubt for 1 s. Panels lost 1.4 ± 0.6 dB, and rooms with a roving microphone had 29 ± 11 points more word errors.
So the guard's decisions were replayed on ten other rooms with loudspeakers, with training voices (ten seeds between 6200 and 6251).

| The guard | Misses | Leak, dB |
|---|--:|--:|
| 0b20f5c | 45 | -19.8 |
| Every head capped, and doubts held for 16 frames | 38 | -16.9 |
| Only new heads capped | 36 | -17.9 |
| The same, with doubts held for 4 frames | 36 | -18.9 |

28767a6 caps only new heads, and holds a doubt for 6 frames. Its run is on the seeds that showed the fault, so it is not wholly fresh.

## The second batch

[A7](bugs/A7-the-1-db-promise-is-missed.md) has the causes that were traced, in rooms of other seeds and other readers. The same 40 rooms were then played at 1ac415f, which also has that day's other fixes.

| | 0b20f5c | 28767a6 | 1ac415f | Mean change in a room, from 0b20f5c |
|---|--:|--:|--:|--:|
| Misses, in all | 294 | 372 | 191 | -2.6 ± 2.1 |
| By identity | 195 | 284 | 112 | -2.1 ± 1.8 |
| `snr_checked`, in all | 128,711 | 128,283 | 128,868 | +4 ± 17 |
| Ghost streams, in all | 22 | 20 | 16 | -0.15 ± 0.13 |
| Unlinked changes, in all | 9 | 10 | 8 | -0.03 ± 0.13 |
| Wrong links, in all | 0 | 2 | 1 | +0.03 ± 0.02 |
| `degraded_share`, mean, % | 0.99 | 1.12 | 1.13 | +0.14 ± 0.08 |
| `gain_db` | 9.3 | 8.8 | 9.7 | +0.4 ± 0.2 |
| `leak_db` | -23.6 | -23.1 | -22.6 | +1.9 ± 1.0 |
| `wer`, % | 31.9 | 31.3 | 29.9 | -1.4 ± 2.0 |
| `gated_wer`, % | 27.9 | 27.9 | 26.6 | -2.4 ± 1.3 |
| `kbps_mean` | 2,619 | 2,626 | 2,633 | +28 ± 6 |

**The misses fell to 65% of 0b20f5c's, and not to the half that was wanted.** That is 1 frame in 670, and the fall from 0b20f5c is hardly more than its error. From 28767a6 it is about three errors.
Two rooms hold 75 of them and were not traced: panel 6136, whose presenter has a double, and workshop 6138, which misses 26 at every commit. The median gains in dB are: keynotes 8.0, panels 2.9, boards 10.1, workshops 9.8, receptions 10.3.
Panels still have more word errors than each talker's best microphone muted by the truth: 89% against 56%.

Under faults there is no clear gain. Five of the audit's rooms on virtual time missed 125 of 13,511 frames at d13e6eb, and 117 of 13,407 with these fixes (178 and 167 by the rule before F1's).
One went from 80 to 0, and another from 44 to 115.

## The third batch

[A7](bugs/A7-the-1-db-promise-is-missed.md) has the causes. At aa78d87, 12 rooms of a real day with the development voices (seeds 7200 to 7213, less two receptions) missed 24 of 27,662 frames. Panel 6136 missed 4, and workshop 6138 missed 12, all at a change of seats.

| Change | Measured in | Before | After |
|---|---|--:|--:|
| A doubt adds 10% to the risk | A replay of the guard on two runs of workshop 6138: misses | 33 | 16 |
| | A replay of 19 rooms: gain in dB, with a passthrough's error as foretold | 13.73 | 13.72 |
| A new head opens at 1.2% | A replay of 14 calm rooms: leak in dB | -18.4 | -18.3 |
| No leap on one hearing | The tracker alone, in 24 rooms of 20 to 26 nodes that lose half and then two thirds: leaps | 11 | 7 |
| | The same: doubles, and changes of track | 20, 32 | 20, 32 |
| The last two, and a first form of the first | The whole mesh, in four such rooms with the audit's faults (7500 to 7502, 7506): misses | 40 | 16 |

The causes were found in these same rooms, and misses come in runs: one of the four went from 7 to 12, and a panel with a roving microphone (7211) from 1 to 20, by a double.
Afterwards 17 fresh rooms were played at aa78d87 and at e5e6756, which has other fixes too (seeds 7900 to 7916: 16 nodes, 50 s, and two of four talkers swap seats). They missed 127 of 20,704 frames, and then 105 of 20,624: 1.3 ± 0.6 fewer in a room.
Gain changed by 0.0 ± 0.2 dB, and `degraded_share` by 0.1 points. `leak_db` rose by 10 ± 3 dB, from a mean of -39, though all the sound that leaked rose by only 5%. Most of that was in doubts, and why was not traced.

The scripts were not committed. The 40 rooms of the first table were then played once more, without words, just after N175's fix.

| | 0b20f5c | 1ac415f | With the third batch |
|---|--:|--:|--:|
| Misses, in all | 294 | 191 | 189 |
| By identity | 195 | 112 | 84 |
| `snr_checked`, in all | 128,711 | 128,868 | 128,773 |
| Ghost streams, in all | 22 | 16 | 17 |
| Unlinked changes, in all | 9 | 8 | 5 |
| Wrong links, in all | 0 | 1 | 0 |
| `degraded_share`, mean, % | 0.99 | 1.13 | 1.02 |
| `gain_db` | 9.3 | 9.7 | 9.7 |
| `leak_db` | -23.6 | -22.6 | -21.7 |
| `kbps_mean` | 2,619 | 2,633 | 2,576 |

**The third batch did not lower the total, which is 64% of 0b20f5c's, and 1 frame in 680.** Two of these rooms had been used in tracing, and only totals could be compared. Leak rose by a further 0.9 dB.
No other promise was broken. The five rooms with a roving microphone gained 6.4, 2.5, 2.4, 1.0 and **-5.7 dB** (panel 6116, not traced), and hold 46 of the misses.

## The fourth batch

**Rooms with a roving microphone** ([O130](bugs/O130-a-new-head-let-in-every-amplified-voice.md)). Each cell is one run of a real-day panel, without words: gain in dB, ghosts, and misses.

| Room | The guard before the third batch | With the third batch | With O130's fix |
|---|---|---|---|
| 6116 | 2.1, 1, 1 | -5.7, 3, 7 | 2.0, 1, 19 |
| 6121 | | 2.5, 1, 3 | 2.7, 0, 7 |
| 6126 | | -0.9, 2, 10 | -0.9, 2, 10 |
| 6131 | -5.1, 2, 1 | 1.0, 2, 26 | -5.4, 3, 33 |

**Whole runs cannot tell these guards apart.** One changed frame changes what the radio loses, and so who gets which stream. A stream that is under a third its talker's counts as nobody's, which costs such a room about 3 dB, and several are near that bound.
So the guards were also replayed on what the heads had seen, which is an exact pair. The first row has seven runs with the third batch (those four, 6111, 6136 and 6138), and the second has the five other runs of the table.

| Against the third batch | Undone: misses, and frames opened at rest | O130's fix: the same |
|---|---|---|
| Seven runs, on four of which the fix was chosen | +9, -1,042 | 0, -914 |
| Five more | +29, -1,254 | +20, -1,060 |
| Three fresh panels, with the development voices (7211, 7236, 7251) | 0, -350 | 0, -325 |

The fix added 21 misses, and saved one. All 21 are in one stream of 6131, which the check gives to a neighbour because 86% of its sound is an opened rest. In 6116, the fix takes 56% of the energy out of the stream that was nobody's, all of it at rest.

**Muted misses under faults.** The nine small rooms of [seed 870002](promise-checks.md#seed-870002-at-001c350) were played on virtual time, less the archive's faults. They missed 69 of 18,560 frames, and 60 of those were in two streams.
In both, and in the two longest runs of seed 880001's large room (50 of its 62), the stream is a successor whose head never finds its talker speaking. [A7](bugs/A7-the-1-db-promise-is-missed.md) says why those count.

## The release of 0.3

**The real day** is in the README: seeds 900100 to 900199, played once, at 0e2a5134. It is not paired with 0b20f5c. It missed the 1 dB promise in 451 of 344,991 frames, or 1 in 765, where other seeds at ec3dfbd missed 1 in 730.
So **the misses have not been halved**. Of them 274 are by identity, 113 muted and 64 by the filter, in 69 rooms. The leak was -25 dB, 0.89% of frames were degraded, and 22 rooms had a ghost or an unlinked change. One room had an `order_jump` ([O101](bugs/O101-a-jump-in-a-calm-room.md)).
**The tidy day** is of the same seeds, played once, at 6650279b. It was stopped after 32 rooms and resumed. It missed the promise in 257 of 348,751 frames, or 1 in 1,357, and 127 of those are in one panel. 0.50% of frames were degraded, and 9 rooms had a ghost or an unlinked change.
The fixes between those two commits are meant to act only under faults. Two short rooms were compared for some of them, and were the same bit for bit.

**Real processes**, with the two commits in turn. Four scenarios ran at once, on 8 cores each of a virtual machine whose host was shared:

    micmesh run scenarios/NAME.toml --out RUN --speech DIR && micmesh check RUN --words

| Scenario | Commit, run | Gain, dB | Word errors, % | Delay at 99%, ms | Late, % | Degraded, % | Misses | kbps, mean and peak | Cores a room |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| meeting | 0b20f5c, 1 | 11.67 | 15.9 | 230 | 0.00 | 1.88 | 2 of 2766 | 2420, 2824 | 2.70 |
| meeting | 0b20f5c, 2 | 10.85 | 17.1 | 218 | 0.00 | 1.01 | 1 of 2758 | 2430, 3031 | 3.56 |
| meeting | 0b20f5c, 3 | 12.66 | 16.8 | 211 | 0.00 | 0.41 | 0 of 2827 | 2487, 2980 | 4.14 |
| meeting | 0e2a5134, 1 | 11.59 | 15.4 | 218 | 0.03 | 0.73 | 1 of 2817 | 2489, 3000 | 3.59 |
| meeting | 0e2a5134, 2 | 12.41 | 19.4 | 234 | 0.03 | 1.52 | 2 of 2799 | 2433, 2932 | 3.48 |
| meeting | 0e2a5134, 3 | 11.41 | 18.0 | 229 | 0.03 | 1.37 | 0 of 2797 | 2366, 3125 | 3.80 |
| lively | 0b20f5c, 1 | 9.88 | 21.5 | 236 | 0.09 | 2.99 | 0 of 4425 | 2402, 3600 | 3.06 |
| lively | 0b20f5c, 2 | 11.03 | 19.0 | 233 | 0.07 | 1.89 | 0 of 4455 | 2797, 3328 | 3.08 |
| lively | 0b20f5c, 3 | 10.97 | 27.5 | 235 | 0.02 | 2.28 | 2 of 4453 | 2405, 3830 | 3.61 |
| lively | 0e2a5134, 1 | 10.63 | 19.6 | 237 | 0.11 | 1.80 | 0 of 4461 | 2415, 3720 | 4.09 |
| lively | 0e2a5134, 2 | 9.54 | 20.1 | 237 | 0.15 | 3.26 | 0 of 4399 | 2554, 3606 | 3.44 |
| lively | 0e2a5134, 3 | 10.09 | 23.2 | 238 | 0.15 | 6.76 | 0 of 4213 | 2372, 3758 | 3.51 |
| babble | 0b20f5c, 1 | 10.82 | 25.8 | 235 | 0.11 | 4.33 | 2 of 9316 | 2579, 3808 | 3.33 |
| babble | 0b20f5c, 2 | 11.80 | 25.8 | 236 | 0.23 | 2.40 | 0 of 9507 | 2677, 4150 | 3.50 |
| babble | 0b20f5c, 3 | 11.71 | 23.2 | 233 | 0.04 | 5.61 | 0 of 9181 | 2481, 3540 | 3.86 |
| babble | 0e2a5134, 1 | 11.49 | 22.5 | 235 | 0.13 | 4.20 | 1 of 9307 | 2546, 3832 | 4.27 |
| babble | 0e2a5134, 2 | 11.02 | 24.0 | 237 | 0.12 | 5.02 | 0 of 9217 | 2515, 3555 | 3.91 |
| babble | 0e2a5134, 3 | 11.15 | 23.4 | 236 | 0.22 | 4.33 | 1 of 9251 | 2554, 3746 | 3.87 |
| seminar | 0b20f5c, 1 | 5.29 | 25.1 | 243 | 0.66 | 12.09 | 2 of 5081 | 1505, 2783 | 1.67 |
| seminar | 0b20f5c, 2 | 5.80 | 16.6 | 238 | 0.42 | 7.56 | 2 of 5335 | 1796, 2461 | 1.77 |
| seminar | 0b20f5c, 3 | 5.48 | 21.6 | 239 | 0.41 | 7.00 | 5 of 5381 | 1873, 2524 | 1.83 |
| seminar | 0e2a5134, 1 | 5.26 | 25.3 | 249 | 0.96 | 10.80 | 1 of 5143 | 1765, 2485 | 1.87 |
| seminar | 0e2a5134, 2 | 3.20 | 39.6 | 259 | 1.36 | 18.20 | 1 of 4718 | 1484, 2496 | 1.85 |
| seminar | 0e2a5134, 3 | 3.03 | 36.5 | 266 | 1.58 | 20.23 | 2 of 4607 | 1512, 2397 | 1.88 |

- **Cores rose**: by their medians, 1% in meeting, 6% in seminar, 12% in babble and 14% in lively. Runs of one commit differ by more.
- **Seminar lost 2.3 dB**, and its word errors rose from 22% to 37%. Its four rooms nearly fill their 8 cores, so the extra work is the likely cause, but that was not shown.
- Lively lost 0.9 dB and babble 0.6, within the spread of their runs. Delay at 99% rose by 1 to 11 ms, and by 20 in seminar. Airtime did not change by more than its spread.
- Every frame was saved. The only other breach was one `order_degraded`, in seminar's first run at 0b20f5c.

A second set ran on a busier host, above all in its first round. Twelve of its 24 runs took too long to check, and have no figures: all of `partitions`, four of `lively` with `restless = 1`, and two of `crashes`. Its seminars are a check of the first set's.

| Scenario | Commit, run | Gain, dB | Word errors, % | Delay at 99%, ms | Late, % | Degraded, % | Misses | kbps, mean and peak | Cores a room |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| restless | 0b20f5c, 2 | 4.48 | 35.3 | 236 | 0.15 | 4.88 | 9 of 4258 | 2646, 3602 | 3.51 |
| restless | 0b20f5c, 3 | 4.40 | 54.6 | 234 | 0.00 | 3.19 | 17 of 4485 | 2847, 3469 | 3.26 |
| crashes | 0b20f5c, 2 | 6.54 |  | 240 | 0.28 | 7.84 | 10 of 6237 | 2616, 3730 | 3.69 |
| crashes | 0b20f5c, 3 | 7.68 |  | 237 | 0.01 | 5.66 | 4 of 6424 | 2726, 3646 | 3.42 |
| crashes | 0e2a5134, 2 | 8.08 |  | 239 | 0.30 | 6.06 | 0 of 6394 | 2654, 3443 | 4.01 |
| crashes | 0e2a5134, 3 | 7.55 |  | 238 | 0.11 | 6.41 | 5 of 6385 | 2653, 3618 | 4.01 |
| seminar | 0b20f5c, 1 | -7.13 | 164.7 | 516 | 15.24 | 93.16 | 0 of 389 | 1305, 2513 | 1.55 |
| seminar | 0b20f5c, 2 | 0.27 | 111.6 | 277 | 2.26 | 52.63 | 1 of 2644 | 1415, 2389 | 1.70 |
| seminar | 0b20f5c, 3 | 5.52 | 22.6 | 239 | 0.30 | 6.76 | 3 of 5382 | 1752, 2595 | 1.72 |
| seminar | 0e2a5134, 1 | -6.11 | 136.3 | 398 | 13.17 | 76.44 | 1 of 1321 | 1370, 2466 | 1.75 |
| seminar | 0e2a5134, 2 | -1.35 | 62.1 | 312 | 4.05 | 33.73 | 2 of 3864 | 1502, 2732 | 1.84 |
| seminar | 0e2a5134, 3 | -0.01 | 52.5 | 303 | 3.52 | 27.11 | 1 of 4188 | 1461, 2507 | 1.86 |

## The fifth batch

These are the attempts on [F4](bugs/F4-one-voice-becomes-two-people.md), [W70](bugs/W70-alike-voices-became-one-person.md), [H2](bugs/H2-A12-a-link-was-never-told.md) and [A7](bugs/A7-the-1-db-promise-is-missed.md). None was kept, and the scripts were not committed.

**Identity.** `benchmarks.identity` recorded 21 rooms (seeds 8000 to 8018, 8022 and 8031) with readers whom the speaker net was not fitted to. A replay has no radio, so it has no `snr_checked` or degraded frames. Figures are totals.
A changed net needs its scores calibrated again, which was done on these same rooms, and so flatters it. Compare those rows with the second.

| | Misses | Wrong talker, mean % | Intrusion, s | Ghosts | Unlinked | Wrong links | Talkers not found |
|---|--:|--:|--:|--:|--:|--:|--:|
| As it is | 109 | 0.9 | 71 | 3 | 4 | 1 | 1 |
| Only calibrated again | 58 | 1.1 | 80 | 3 | 4 | 0 | 2 |
| And windows of 3 s | 58 | 1.3 | 81 | 4 | 5 | 0 | 2 |
| And a last layer whitened on other rooms' filtered sound | 58 | 1.1 | 78 | 3 | 4 | 0 | 2 |
| And one whitened between 484 readers | 57 | 1.3 | 84 | 4 | 6 | 1 | 2 |
| Tracks whose filters speak in turn are never joined | 109 | 0.9 | 71 | 3 | 4 | 1 | 1 |
| A voiceprint of 0.3 s may doubt | 109 | 0.9 | 72 | 3 | 4 | 1 | 1 |
| The same, at odds that are e^1.5 shorter | 87 | 1.0 | 82 | 3 | 4 | 1 | 1 |
| 15 of the rooms, with two neighbours' embeddings moved three quarters of the way together | 290 | 10.6 | 297 | 6 | 11 | 11 | 4 |
| The same, and tracks whose filters speak in turn are never joined | 324 | 5.9 | 203 | 7 | 9 | 6 | 3 |

Each fall in misses among the first eight rows is all but wholly one stream of room 8022. Three packages of other speaker nets were looked at, and none holds its weights.

Six real-day rooms were also played whole, to trace their runs of misses (seeds 8700 to 8707). They had none: 2 single misses in 11,780 checked frames, with one ghost and 1.3% degraded. One panel's gain was -2.9 dB (8706, not traced).

**The association net.** Of 43 rooms with loudspeakers or at most 16 nodes (seeds from 8100), 32 gave cases. The net was trained further on two thirds of those. Its loss on the other third rose at each of three rates, and at the slowest, a fourth, it did not change.
The tracker alone was then replayed on the last 11 rooms, before and after: 37 and 31 doubles, 10 and 11 ghosts, 4 and 2 mixed streams, 84% and 82% of speech covered, and 3.5 and 3.2 dB.

**Notes of speech beside the spool.** Six rooms of 8 nodes and 75 s (seeds 8800 to 8805) lost the gateway from 3 s to 41 s, and every node at 35 s. Each was played on virtual time with and without the notes.

| | Unlinked changes | `wrong_same_talker` | Misses | `snr_checked` | Ghosts | Degraded, mean % |
|---|--:|--:|--:|--:|--:|--:|
| Without | 21 | 4 | 2 | 3,191 | 5 | 48 |
| With | 11 | 8 | 2 | 3,170 | 5 | 48 |

## Not measured

The tidy day of the release's seeds, days paired with 0b20f5c on 100 rooms, and whole halls.
