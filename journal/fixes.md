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

## Not measured

Tidy days, processor time, real processes, and any commit after 28767a6. The later fixes are of faults, deletion and access.
