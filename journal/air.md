*Current.*

# The air: who speaks when, and what is worth asking for again

## The problem
With the whole mesh first running, 1 to 3% of frames were late or degraded on a healthy channel. Such a frame has tens
of times the error of a good one, so this cost more gain than the codec and the clocks together: one lively room gained
9.9 dB, and 10.9 on a perfect radio. An account of every datagram in that room, on virtual time, showed why.

| Traffic | kbps | ms of each 64 | Sent, in ms of the slot | Mean wait in the queue, ms |
|---|---|---|---|---|
| Signals, and their repairs | 1,680 | 27 | all at 0; repairs at 48-56 | 13 |
| Sketches | 590 | 9.5 | 40-56, but 4 ms of them at 0 | 7 |
| Frames | 245 | 4 | 32-48 | 1 |
| Choices and their echoes | 230 | 3.6 | 40-64 | 4 |
| Beacons | 140 | 2.2 | 29-64 | 1 |

For 29 ms of every slot the queue was shut, just when the last slot's repairs were due. And a sender put its sketches
in front of the others' signals, because it was awake anyway.

## How it was measured
A late frame comes from a long spell of loss, which is rare, so a whole room of 50 s says little about it. Most figures
below are from a throwaway rig: the real nodes, gateway and channel on virtual time, with stand-ins for all that deals
in sound. It had 60 nodes and 8 talkers, 3 of them audible at 350 to 750 bytes a frame, and the default radio. Two runs
of one design still differ by about 0.1 in a percentage of late or degraded frames, so smaller differences mean nothing.

## What there is
- **Turns** (`mesh/timetable.py`). Signals are 320 bytes (`codec.md`) and go 0.75 ms apart, references first. That
  takes no longer than all at once, but an echo can get in between.
- **Looking once** (`mesh/filtering/arrivals.py`). A head learns when each signal usually comes, and sleeps until then.
- **Asking little** (`mesh/filtering/gathering.py`). A deaf head asks for one signal until it hears something. Then it asks for
  the references and its own group, and does without the rest. Every ask comes out of a ration.
- **Thrift** (`mesh/thrift.py`). The coordinator reads the queue from how late the later turns come, and steps the room
  through six rations, down to references alone.

## Waiting and asking
Two runs of 240 s each, with no time for computing, while a frame still looked a whole block ahead. "Thin" windows
lacked three or more of their 16 channels.

| | p50, ms | p99, ms | Late, % | Degraded, % | Thin, % |
|---|---|---|---|---|---|
| **In turn, with repairs** | 175 | 228, 229 | 0.20, 0.20 | 0.39, 0.42 | 1.4 |
| All at once | 174 | 236 | 0.19, 0.24 | 0.64, 0.69 | 1.4 |
| No repairs | 174 | 205, 216 | 0.06, 0.15 | 0.10, 0.29 | 5.3 |
| Giving up 23 ms sooner | 175 | 213, 221 | 0.03, 0.12 | 0.20, 0.42 | 2.0 |
| Waiting for every lost signal | 176 | 230 | 0.15, 0.18 | 0.31, 0.32 | 0.6 |

Three runs of 200 s each, with the shorter look-ahead, 24 channels, and about 14 ms for the filter:

| | p50, ms | p99, ms | Late, % | Degraded, % | kbps |
|---|---|---|---|---|---|
| **Choices 2 ms apart** | 166 | 215 | 0.12 | 0.16 | 2,680 |
| 5 ms apart (d4b433b) | 167 | 216 | 0.16 | 0.18 | 2,620 |
| 8 ms apart | 169 | 218 | 0.20 | 0.22 | 2,580 |
| 5 ms, and every lost signal asked for (before 18d5622) | 169 | 224 | 0.19 | 0.27 | 2,720 |
| 5 ms, giving up 16 ms sooner | 168 | 212 | 0.10 | 0.13 | 2,620 |
| 5 ms, giving up 16 ms later | 167 | 216 | 0.13 | 0.19 | 2,620 |

Going ahead without one or two stragglers from other groups (66321e1) took 2 to 3 ms off the median in four whole
rooms, and changed their gain by -0.1 to +0.5 dB, which is nothing.

**Wrong guess:** that asking harder gets through loss sooner. The first design in turns (77b1ea0) asked every 8 to
11 ms, deaf or not, and 1.3% of its frames were degraded. Traces showed each one behind a queue of answers to a station
that could not hear them, or of second answers to asks whose first were still queued.

**Not built:** sending half of each block early, or each frame twice. The first adds a 68-byte header and a wake-up for
every sender in every slot. As for the second, spells of 20 ms
mean that a copy sent 20 ms later is lost with the first a third of the time.

## Thrift
| Level | Senders a group | Bytes | Also |
|---|---|---|---|
| 0 | all | 320 | |
| 1 | 2 | 280 | also chosen when loss is heavy |
| 2 | 2 | 200 | |
| 3 | 1 | 200 | also chosen by nodes that have lost the gateway |
| 4 | 1 | 200 | no sketches; also chosen at a jam, and while the gateway catches up |
| 5 | 1 | 200 | no sketches and no frames: every frame is degraded, but on time |

**Wrong guess:** that loss is no reason for thrift, since it takes no air. At 10% loss, level 1 cut degraded frames from
6.1% to 2.8%, because the signals were over sooner and left room for repairs.

**Wrong guess:** that half of the sketches would find talkers half as fast (77b1ea0, removed in a33e855). In three rooms
they found nobody in 50 s. So sketches are whole or absent, and go last.

**Wrong guess:** that it is cheap to try the next level and see. At 2,500 kbps each failed try made most of a second
late, 10% of all frames. Now a failure is remembered for each level, and the next try waits 6, 24 and then 96 s, unless
the queue has become much shorter.

## As real processes
One room on one 8-core virtual machine, 120 s of LibriSpeech, seeds never tuned on, at a502941. The aims were at most
0.1% late and 0.3% degraded, 175 ms at the median, 240 ms at p99, and 3,400 kbps at the peak.

| Room | p50, ms | p99, ms | Late, % | Degraded, % | kbps, mean and peak |
|---|---|---|---|---|---|
| Meeting, seed 41 | 157 | 211 | 0.13 | 0.54 | 2,104, 2,769 |
| Meeting, seed 42 | 154 | 209 | 0.27 | 0.72 | 2,146, 2,812 |
| Lively, seed 41 | 164 | 217 | 0.20 | 0.39 | 2,531, 2,953 |
| Babble, seed 41 | 167 | 213 | 0.01 | 0.17 | 2,744, 3,131 |

Delay and air meet their aims; of these, only babble meets those for late and degraded frames. The shorter look-ahead
accounts for 32 ms of the delay's fall, and the work here for about 10. Each stream's first frame is degraded on
purpose, which in a meeting is about 0.35%. Most of the rest come together, two or three slots at a time, as when the
gateway hears nothing for 80 ms or a plan changes.

In `scenarios/partitions.toml`, seed 41: at 25% loss, 11% of frames were late, and the mesh offered 3,700 kbps in the
first second and 2,600 to 3,100 after it. At 1,500 kbps the first second was all late, and 7% of the next nine; but for
seven of those nine it stayed at level 5, so nearly every frame was degraded. Both times full rates were back within
2 s. The run's peak was 4,970 kbps, just after the room was cut in half.

## Other radios
The rig with about 14 ms for the filter, one run of 135 s each, with choices 5 ms apart.

| Radio | p50, ms | Late, % | Degraded, % | Mean level |
|---|---|---|---|---|
| 8,000 kbps | 161 | 0.06 | 0.09 | 0 |
| 3,000 kbps | 170 | 0.7 | 1.0 | 0.8 |
| 2,500 kbps | 176 | 3.3 | 4.2 | 1.4 |
| 2,000 kbps | 173 | 3.7 | 4.5 | 3.0 |
| 10% loss | 166 | 1.2 | 1.4 | 1.0 |
| Delay 10 ms, jitter 8 ms | 233 | 4.6 | 20 | |
| 120 nodes (3,290 kbps, 3,640 at the peak) | 172 | 0.19 | 0.26 | 0 |

## Still open
- Below about 1,800 kbps there is no room for sketches, so no new talker is found until the channel widens.
- Thrift sees only the queue, so on a narrow channel it settles too near to full. Measuring the channel's rate would
  let it leave room, and would end the failed tries.
- Four hops of 18 ms, with long tails, leave almost no time for anything else.
- Signals of 280 bytes, with the sketches 8 ms later, took 3 ms off the rig's median and cut its degraded frames from
  0.25% to 0.10% in two runs. That may be worth the 0.1 dB of coding, but the guard was trained at 320.
