*Current.*

# Outside the lab: real sockets, real sound, other people's files

All figures are from simulated rooms with LibriSpeech voices, on a 32-core machine at a load of 15 to 45. No real
microphone or Wi-Fi was used.

## Multicast: a socket for each topic
A socket may join 20 groups, and a head wants about 30. Pools of sockets would have to move a topic from a lazy socket to
an urgent one, which loses or doubles what arrives meanwhile. With a socket for each topic, urgency is only membership of
an epoll set. The pools were not built. Arrivals carry the kernel's stamps, so a lazy one is timed as well as any.

## The sample clock
The host cannot read the card's clock; it sees only when pieces of sound arrive. Through a pipe here they came 0.2 ms late
at the median, 3 ms at the 90th percentile and 14 ms at the 99th, and the filter wants rates right to 1 ppm.

First guess: this is the beacons' problem again, so reuse their edge filter (commit 5e6c1b5). But that expects a sharp
edge, and under load the edge sags by 200 µs for seconds at a time. Four fits were replayed on the same recorded arrivals
of 16 nodes. The figures are the rms rate error between nodes, over 5 s spans, in ppm:

| Fit | 3 to 10 s | 10 to 30 s | 30 to 85 s |
|---|---|---|---|
| The beacons' edge filter | 10.7 | 2.9 | 1.2 |
| Convex hull of each quarter second's quickest | 6.7 | 3.2 | 2.1 |
| Their 75% regression quantile | 5.3 | 1.9 | 0.5 |
| Their 90% regression quantile | 4.1 | 1.4 | 0.5 |
| The last as built, with 4 rounds a refit where the trial had 25 (4ab8d00) | 6.0 | 1.7 | 0.5 |

The hull rests on two lucky points. Dropped samples renumber what follows, and never step the clock.

## Sixteen nodes as separate hosts
One room (seed 31, 4 talkers, 2 at once, 90 s) was piped at ±100 ppm into 16 nodes, with a gateway and three archive
servers, each in its own network namespace (`tests/field/venue.py`). Every run that was scored:

| Run | `gain_db` | In the lab, same code | Delay p50, p99 | Degraded | Streams | 1 dB misses |
|---|---|---|---|---|---|---|
| Edge filter; all pipes written at the same instant | -1.2 | | 172, 221 ms | 0.4% | 8 | 78 |
| Edge filter; pipes staggered | 6.7 | | 175, 217 | 0.3% | 4 | 0 |
| Quantile fit | 6.3 | 8.5 | 163, 189 | 0 | 4 | 2 |
| At e1642ea, when the guard had yet to be trained for a new window | 2.1 | 5.7 | 137, 157 | 0 | 5 | 1 |
| The same; gateway dead for 3 s, then a head and an archive server killed | -0.2 | | 134, 4086 | 5.9% | 5 | 0 |

Order and labels held in all but the first, which had one jump. Saving could not be checked, since that takes the lab's
disks; over 99.6% of frames were acknowledged. A spare node cost 5% of a core, a member 10% and a head 30%.

The first row was probably the player's fault: its writes queued behind each other in an order that changed as the clocks
drifted, and no fit can tell that from drift. The better fit did not show in `gain_db`, one run each. **Outside the lab
this room is 2 to 3.5 dB worse.** Nodes miss its first 5 s, and room time is off by 4 to 8 ppm at first and 1 to 2 ppm
for most of a minute, where the lab has 1. In both late runs a talker changed stream; where we looked, the survey had
dropped it at 27 s and found it again 1.5 s later. The lab does not do that on the same sound, and the cause is not
known. The card's own timestamps (ALSA's `htstamp`) are the next thing to try.

## `micmesh separate`
Files were cut from a scene up to 10 s apart, at four rates, ±100 ppm and gains 29 dB apart. Gain is over the best of the
microphones given, from when the last device starts, and unlike `gain_db` it includes each talker's first words.

| 12 devices, 4 talkers, 70 s, a fresh seed (73) | Gain, dB | In a talker's first 5 s | Files |
|---|---|---|---|
| As shipped | 16.8 | 15.3 | 4 |
| Given the true starts and drifts | 16.8 | 15.2 | 4 |
| Drift not removed | -10.1 | -7.1 | 11 |
| No rehearsal: one playing, as if live | -3.7 | -14.9 | 6 |
| With the guard (`--caution 1`, its weights then out of date) | 5.4 | 2.9 | 4 |

So the mesh first rehearses on up to 90 s that all devices have, and only the second playing is kept. A talker who first
speaks later than that still loses some seconds. The guard is off, since no promise is made; with weights that fitted it cost
4.4 dB in another room. Six two-microphone devices gained 13.0 dB. This takes about 1.5 s of one core for each second.

**Drift** was found to 0.15 to 0.39 ppm rms from 50 to 80 s in common (7 rooms, 6 to 60 devices), and to 0.5 to 0.9 from
30 s, which misses the aim of 0.3.

**Starts** mattered far more than we guessed. Ten milliseconds is nothing to a 128 ms window, but the survey takes a voice
that reaches far nodes before near ones for an echo. With two tables 10 ms out, seed 71 lost a talker and gained 4.8 dB,
against 12.1 with the truth. The error of the starts, in ms rms, as a mean over 7 rooms, using all pairs:

| The mean delay, weighted by power squared (f323475 had it, on neighbours only) | by power | Middle of the delays over 7% of the peak | Middle of the range of each 2 s's strongest |
|---|---|---|---|
| 4.4 | 3.0 | 2.5 | **1.4** |

A mean is pulled by whoever talks most, while the range is fixed by geometry. With the last, seed 71 gained 12.8 dB.

## Recordings at any level
The 16-node room, 45 s, as a `recording`, scored against its scene on virtual time:

| Files | `gain_db` | 1 dB misses |
|---|---|---|
| As rendered: peak 0.42, 16-bit | 9.5 | 1 |
| Peak 0.9, 24-bit | 9.5 | 1 |
| Each file's own peak 0.9, the channel doubled, an offset of 0.02 | 10.1 | not comparable |
| Peak 0.02, 16-bit | 9.3 | 1 |
| Peak 0.005, float, with the lab's microphone rounding to 16 bits | 9.1 | 281 |
| The same, not rounding (0d4fabd) | 9.3 | 172 |

The gain does not depend on the level. **The 1 dB promise does**: at a peak of 0.005 this room's noise is a third of a
16-bit step, so the rounding of the frames themselves makes a plain microphone about 2 dB worse. Only wider frames would
cure that. [docs/manual/equipment.md](../docs/manual/equipment.md) gives the least level. Such frames now go out degraded
([seams.md](seams.md#rounding)).
