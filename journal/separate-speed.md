# The time that `separate` takes

At 419c8d74 a minute of 8 microphones took most of a minute. The filters were 57% of that, the speaker net 15% and the tracker 11%.
With 40 microphones on their own clocks, resampling and alignment were a third more. The aim was a third of the time, and at worst a half, with the same quality.

All times are single runs on 4 cores of a busy AMD EPYC, by `benchmarks/separate_time.py`. [An hour](../docs/reference/timings.md#separating) was timed later, on one core: it takes 0.32 of the former time.

| A minute of | 419c8d74, on its one core | Now | Now, CPU time |
|---|--:|--:|--:|
| 8 microphones on one clock, by the call | 42 s | 10.4 s | 12.8 s |
| 40 files at 48 kHz on their own clocks, by the command | 65 s | 29 s | 40 s |

Most of the gain is from the kernels of the filter and of [the tracker](coordinator-cost.md). The rest, for a minute of 40 microphones with one slip:

| Change | Before | After | After, CPU time |
|---|--:|--:|--:|
| Alignment (01d5922d): the fine search is a matrix product, the wide one stays in the cache, and pairs run on threads | 16.7 s | 4.7 s | 13.6 s |
| Slips (01d5922d): a median by whole rows, sums only at lags that have evidence, transforms in fours on threads | 4.9 s | 1.2 s | 2.1 s |
| The second filter runs behind the first, and reading ahead of it, on threads (3d7dbe40) | 20.4 s | 15.4 s | 19.7 s |

The polyphase resampler was 14% of such a call. It is now a kernel, and gives scipy's result to 1e-5.
**With 8 microphones the second filter's thread gains nothing:** 10.9 s against 9.7 without it. Its kernels are then short, and the threads probably wait for the interpreter's lock.

**The floor** of this design is the first filter with the tracker and identity, which feed each other and so run in order. They are about half of the CPU time.
Cutting a recording into parts for several processes would go below that, but talkers would have to be linked across the cuts. It was not built.

## Quality
Mean gain in dB, by `benchmarks/separate.py` on LibriSpeech. Both versions found the right number of talkers in every room.

| Rooms | 419c8d74 | After the speed work | Keeping absent microphones |
|---|--:|--:|--:|
| 12 on one clock (seeds from 4410) | 11.93 | 12.04 | not run; none is absent |
| 8 with `--apart`, at 48 kHz (4430) | 11.79 | 10.58 | 11.04 |
| 6 of 40 microphones with `--apart` (4450) | 11.93 | 11.20 | not run |

**Recordings that start at different times gained less than they had.** That is older than the speed work: room 4430 has 14.2 dB at 419c8d74, 12.3 at b0bde145, and 12.4 after it.
The cause is `Programme.away`, without which that room has 14.2 again. After the rehearsal the sound starts over, the devices that began later are away, and the filter forgot what it had learned of them.
It now keeps such a microphone for 8 s, which made no room worse and gave back 0.5 of the 1.2 dB. [H101](bugs/H101-staggered-starts-spoiled-the-rehearsal.md) gave back the rest, and those rooms now gain 12.06 dB.

In one other room, of 40 microphones with a slip, three talkers got four rows, where b0bde145 gave three. That was not traced.

With `Programme.away` left out of tracking and grouping, seven rooms whose recordings start up to 2 s apart gained 12.06 dB, against 11.20 with it. It stays, since it keeps talkers' words while devices come and go.

Threads keep the most memory that they have used. With the alignment's spectra on them, the peak for 12 minutes varied from 208 to 237 MB. On the main thread it is 176 to 184. The time that this costs was not measured.

The faster speaker net moved one change of talker by a segment, in a stretch with one microphone, and so cut the last words before it. The earlier talker now keeps one more segment.
