# A check-up of a real room

**Problem.** An access point as sold breaks a room in ways that look alike from outside: frames are degraded or late. Nothing said which setting was wrong, and no level could be seen until a meeting recorded.

| Option | Outcome |
|---|---|
| Ask each node's driver, with `iw` | Not built. It cannot see the access point's multicast rate or its snooping, and the lab could not test it. |
| Hold a real meeting, and discard it | Not built. Sound would leave the nodes of a closed room, and an empty room makes no load. |
| **Probes, and a load of zeros** | Chosen. The gateway learns only from stamps and counts, so one code runs in the lab and outside it. |

| Figure | Method |
|---|---|
| Multicast rate | Probes come in threes, and the last is 1,200 bytes longer. Set to 24, 12 and 1 Mbps, it read 22.7 to 25.8, 11.9 and 1.0. |
| Link rate | Replies are small and large in turn. |
| Delay | Against a line through each node's quickest replies, so it needs no room time. |
| Wander | The median over nodes takes the channel out. The covariance of neighbouring readings then has the wander without the jitter. What a quartic explains is a crystal's. |
| Querier | A gateway that hears nobody leaves its groups and joins again. A network forgets only after 260 s, so an earlier check says that it cannot tell. |

**Limits.** They lie between the room that must pass, `scenarios/cheap-boards-on-wifi.toml`, and rooms that lose gain. That room loses 0.5 to 0.9% upwards and 7 to 11% downwards, with 16 ms upwards at 99%.
The first proposals, 0.5% and 10%, would have failed it. The wander's limit is 35 µs since a set 100 µs reads as about 65, and 50 µs is where a room loses 0.4 dB.

**Levels in a closed room.** A sound check that saves nothing must work with no meeting, so the meter sits ahead of the listening gate. A node gives three whole numbers for at least 8 s, and none if a meeting was muted. It enforces both itself. They do show whether somebody was talking, so a check-up is in the access log.

## Measured
`benchmarks/doctor.py`: 60 nodes on virtual time, five good rooms and twenty faults.

| Seed | Cases | Right |
|---|--:|--:|
| 1, on which the limits were set | 21 | 20 |
| 2 | 25 | 25 |
| 3, cut short after the good rooms and power saving | 6 | 6 |

The tests' room of nine nodes named each of their twelve faults of the network, clocks and processors, and passed a good room, on five seeds of five.
As real processes, two rooms of ten nodes were checked at once. One passed. In the other it named power saving, 6 Mbps, a dead microphone and a humming one, and nothing else.

## What failed
- At full load, links of 6.5 Mbps beside a neighbour filled the channel, and were called loss and delay. That is seed 1's miss. The first quarter now has half the load.
- A driver that holds datagrams for 20 ms made the rate's estimate noise, which was read as conversion to unicast. A rate is now given only if its standard error is small.
- A lower quantile did not help on a full channel, and was taken out again.

It does not measure the neighbours' share of the air, or which rooms hear each other. Late sound cards show only during a meeting, since finding them needs sound. Speech with no pauses passes for noise, and then clipping is not judged; the report says so.
