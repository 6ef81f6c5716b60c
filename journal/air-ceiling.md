*Current. A room that has just split, or whose host stalls, can still pass 4,000 kbps for a second. The cost in gain is known only roughly.*

# A ceiling on the air

## The problem
[KU21](bugs/KU21-a-room-offers-over-4-mbps.md): crowded rooms passed 4,000 kbps with no fault. `benchmarks/air_peaks.py` breaks a room's fullest second down.
All rooms here ran on virtual time with development voices: receptions 8100 to 8107, babble 8000 and workshop 8100. Every fullest second with no fault began in the first 11 s.

| kbps in reception 8105, at 8fe20517 | Mean of 40 s | Fullest second |
|---|--:|--:|
| Signals, plain and fine | 1,050 | 946 |
| Sketches | 596 | 588 |
| Frames | 385 | 524 |
| Replication | 207 | 854 |
| Its acks | 115 | 441 |
| Backfill | 28 | 129 |
| Repeated signals | 38 | 189 |
| All | 2,860 | 4,232 |

Live traffic is 3,000 to 3,400 kbps while a crowd's references send finely. A new talker's first words come on top, and cost several times their backfill.
The queue then makes heads ask again and frames late, and each fallback went to the keepers whole. Rate control saw only the queue, and the repairs' budget was half a second behind and never under 400 kbps.

## The choice
The gateway hears most of the air, so it counts it. [The internals](../docs/internals/air.md) have the rule. It acts through what was there: the repairs' budget and the congestion level.
A plan that fits at its worst, with eight fine references and eight passthroughs, was not built. It would need fewer senders all the time, in rooms whose mean is under 3,000.

## Each step
Eight rooms of 40 s, once each. A ± is the standard error of the paired change.

| | Peak, mean and worst | Gain, dB | Late, % | Degraded, % | Misses | Ghosts |
|---|--:|--:|--:|--:|--:|--:|
| 8fe20517 | 4,007, 4,320 | 9.94 | 0.17 | 2.9 | 9 | 1 |
| The meter, over 512 ms | 3,604, 3,743 | +0.01 ± 0.21 | 0.05 | 2.8 | 12 | 1 |
| Over 768 ms, with higher limits and fewer acks while full | 3,778, 4,047 | +0.25 ± 0.21 | 0.27 | 2.9 | 8 | 0 |
| Over 512 ms, limits 50 higher, and keepers that recode | 3,644, 3,855 | -0.19 ± 0.35 | 0.23 | 3.2 | 17 | 3 |

7b4a8cad against its parent, in ten crowded rooms: -0.27 dB, 12 misses to 15, and the worst peak from 4,183 to 3,797. A board and a keynote never changed their level, and gained +0.03 and -0.18 dB.

That looked done, and was not. Other draws of the radio passed 4,000 again. These are the first 8.5 s of the ten rooms, in two draws each.
In the first two rows, one draw has 20% of stalls. The last two rows share their draws, which have none.

| | Peak, mean and worst | Over 3,800 | Late frames a room |
|---|--:|--:|--:|
| 7b4a8cad, with the silent nodes counted | 3,683, 4,291 | 5 | 276 |
| **And past frames wait for air on their way to the keepers** | 3,616, 3,954 | 3 | 278 |
| The same, in two other draws with no stalls | 3,676, 3,967 | 3 | 232 |
| And a [steep rise](air-ceiling-steep-rise.patch) counts early | 3,673, 4,005 | 4 | 243 |
| **Instead, 3,800 in 256 ms is taken for a saturated radio** | 3,580, 3,961 | 1 | 232 |

**Wrong guess:** that the gateway hears what is offered. It hears what the radio has carried, which is never over 4,000. The meter read 3,620 when 4,080 were offered, so a rule that waited for a steep rise seldom fired.
The queue also delays the gateway's word and the heartbeat: 260 ms in the worst room, a babble of 60 nodes and eight heads. That is what stands between it and 3,800.

**Wrong guess:** that a level may simply lapse. A room that fits only at level 3 then jumped to 0 and overshot. It now falls one level at a time.

With all the rules (f69be22b), the eight receptions and the babble peaked at 3,388 to 3,796 kbps in 40 s. Against the parent of 7b4a8cad the receptions gained +0.30 ± 0.20 dB, with 11 misses for 5. Other changes lie between the two.

## Faults
These are from before the last two rules above. Four crowded rooms had a standby, and a head and the leader were killed.

| | Peaks, kbps |
|---|--:|
| The coordinator is killed too | 3,641, 3,726, 3,799, 3,774 |
| 20% of the time is stolen | 3,831, 3,733, 3,581, 3,665 |
| The same, once both heads send each frame | 3,873, 3,441, 3,661, 3,599 |
| Two rooms with no standby, and two heads | 3,633, 3,797 |
| Babble is cut in half for 12 s | 4,289; with the silent nodes counted, 4,026 and 4,116 |

## What is open
- Reception 710009 of `benchmarks.stalled_rooms` has offered 4,045 kbps with all the rules. [KU21](bugs/KU21-a-room-offers-over-4-mbps.md) has what that second carries.
- A split ([L12](bugs/L12-over-4-mbps-for-a-second.md)). The far side hears no gateway, and goes on at full rates for 1.7 s.
- No room ran as real processes. The meter takes about 1.5 ms of a gateway's second, in a loop on a busy machine.
- `RepairBudget` still estimates live traffic from the nodes' reports, to set its rate. The meter could replace that.
- Bytes that might go: acks take 300 to 450 kbps while first words go out, and dense beacons 110 for a room's first 22 s.
