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

## Not measured

Tidy days, processor time, real processes, whole halls, and word errors after 1ac415f.
