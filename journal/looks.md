*Current. It replaces the earlier look of [delay.md](delay.md).*

# When a gateway looks for frames, and when it gives one up

## The problem
Nothing routine wakes a steady gateway. A calm one looked when its slowest stream was about to be overdue, and a starved one at fixed ages: 192 ms first, then 210, 237 and 240.
So frames that came at 145 ms left at 163 or at 192 ([SD2](bugs/SD2-a-starved-gateway-holds-finished-frames.md)). The wait also made frames late. A gateway that stalls for a fifth of the time, in spells of 25 ms, sleeps from 192 ms to the deadline in 2% of slots, and from 160 in 0.6%.
In six such rooms, 3.3% of talking frames were late, and 2.7% were frames that had come in time.

## The rule
`gateway/looks.py` keeps the ages at which the last 256 frames came. One that was given up counts as infinitely old.

- It looks when 60, 90 and 97% have usually come, then every 12 ms, and just as a frame is to be given up.
- A slot's frames wait for each other until the third look, if that is before 180 ms. Otherwise stragglers are common, and they wait for at most 8 ms.
- Two differences are left. From 180 ms a calm gateway also serves its streams' requests every 4 ms. A starved one that is not steady, whose every step is costly, steps every 16 ms.

A replay of recorded arrivals chose the shares. It is flat: a first look at 40, 60 or 80% gave a calm median of 149, 151 and 152 ms for 2.8, 2.3 and 1.8 looks a slot. With stalls it gave 178, 182 and 189 ms.

## What the looks gain by themselves
Virtual time, against 8fe20517: eight lively rooms and three meetings of 60 nodes (seeds 7001 to 7011, 40 s, synthetic readers), with two heads that take 10 ms. A difference has its standard error.

| Before, after | Gain, dB | Late, % | Degraded, % | Misses in all | Median, ms | kbps | Steps; publications a second |
|---|--:|--:|--:|--:|--:|--:|--:|
| Calm | 13.21, +0.09 ± 0.05 | 0.10, 0.07 | 2.6, 2.3 | 3, 4 | 165, **154** | 2,648, 2,663 | 126, 145; 20, 26 |
| Held on the thrifty step* | 11.48, -0.02 ± 0.22 | 1.33, 1.13 | 4.9, 5.3 | 71, 78 | 193, **160** | 2,318, 2,328 | 39, 71; 17, 28 |
| And 20% of stalls, six rooms, heads that wait as before* | 5.98, +0.02 ± 0.57 | 5.0, 5.1 | 14.6, 14.5 | 1, 108 | 193, 191 | 2,387, 2,403 | 48, 64; 21, 27 |

\* With an earlier form, whose frames always waited for 9 ms at most. Misses come by the dozen when a stream carries the wrong person, and the 108 were not traced. The rooms below had none such.

As real processes: three rooms of 60 with standbys on four busy Zen 5 cores, for 40 s, in turn. That is more crowded than `venue-1020` on 32, and half of so short a run is its start.

| | Median, ms; from 10 s on | Late, % | Degraded, % | Gain, dB | Misses | Six gateways' cores |
|---|--:|--:|--:|--:|--:|--:|
| a9fe78a5 | 211; 210 | 8.3 | 20.2 | 1.9 | 0 | 0.875 |
| With the looks | 187; 176 | 4.4 | 13.2 | 4.6 | 0 | 0.856 |
| a9fe78a5 | 211; 209 | 10.1 | 28.3 | -1.1 | 0 | 0.888 |
| With the looks | 184; 169 | 4.0 | 14.5 | 5.4 | 7 | 0.811 |

## The prototype's 0.8 dB was chance
A prototype that looked earlier had lost 0.8 dB in six draws of one thrifty room. In the eleven rooms above it gained 0.32 ± 0.75 dB. Without one room, which rose by 7.6 dB, it lost 0.41 ± 0.18, which looked real.
So we ran a control that changes nothing that matters: the old schedule, with its look at 194 ms and not 192. **That lost 0.37 ± 0.31 dB.** A starved room's gain moves by a dB with any change of timing, and the baseline had been lucky.
Calm rooms vary far less, and there the new rule loses nothing. The prototype also had no more degraded or late frames, and its frames came no later.

**Wrong guesses:** that an early choice lacked the signals of a fallback (they come before the frame), and that the keepers' acks delayed the next slot's signals (frames came at 144 ms either way).

## Waiting or falling back
`benchmarks.stalled_rooms`, seeds 700000 to 700007, 50 s, with 20% of stalls and [heads that cover them](covering-stalls.md). The third and fourth rows each add one change to the second.

| | Gain, dB | Late, % | Degraded, % | Misses | Ghosts | Median, ms |
|---|--:|--:|--:|--:|--:|--:|
| a9fe78a5 | 3.20 | 2.58 | 10.8 | 1 | 3 | 193 |
| The looks | 4.19 (+1.0 ± 0.7) | 2.00 | 9.9 | 0 | 3 | 176 |
| No margin for oversleeping | 4.55 (+0.35 ± 0.34) | 2.10 | 10.2 | 1 | 1 | 176 |
| Asking the partner, in the last six rooms | +0.25 ± 0.14 | 2.01, from 2.34 | 9.9, from 10.4 | 0 | 1, from 2 | 177 |
| Asking the partner, and the measured margin | 4.66 (+0.46 ± 0.23) | 1.99 | 9.9 | 3 | 1 | 177 |

**The margin.** A gateway gave frames up sooner by its worst recent oversleep, so one stall cost 14 ms for seconds, and covered few stalls.
Near the deadline about 3% of the frames that are still awaited come in each millisecond, and [a late frame costs three degraded ones](lateness.md). `Margin` takes the margin that costs least over the last 4 s of delays. For stalls of 25 ms that is none. For a crowded machine, where most wakes are a little late, it covers those.

**The partner.** A starved gateway asked the stalled head itself, at 190 ms. It now asks the partner 10 ms after its first look, or at 190 ms for a silent stream. That takes about 10 kbps. One reception's fullest second rose from 3,618 to 3,917 kbps in one run, and was 3,593 in the next.

**The last resort.** As real processes, two in three of the frames that left after 235 ms were late at the client. Most left at 241, at the look after their last resort was due. That age now has a look of its own. Its gain was not measured, and these three changes have no fair run as real processes. Two were tried while other programs filled the cores. In one, three rooms got 1.5 cores and published next to nothing. In the other, one room had a median of 204 ms.

## What stands in the way
- **The gateway's own stalls.** With stalls of 25 ms, a frame that comes at 160, 180 or 200 ms is late in 0.6, 1.3 or 2.9% of cases, whenever the gateway looks. The replay gave 2.1% with the most looks that it tried, and 2.6% with the fewest. So 1% needs earlier frames, or giving them up at about 190 ms, which would degrade a further sixth of them.
- **The start.** In the last real run with the looks alone, the median was 155 to 166 ms from 20 to 36 s, with 0.1% late. In its first 16 s it was 197 to 234.
- **The air and the heads.** Frames come at 144 ms in a calm room, and leave 7 ms later.
