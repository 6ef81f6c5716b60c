*Current.*

# Which side of a split goes on

## The problem

A gateway cannot tell a dead partner from one that leads the other half of the room. If both go on, a stream runs past its takeover, and epochs can fall ([T11](bugs/T11-a-stream-goes-on-after-its-takeover.md), [I9](bugs/I9-back-to-a-lower-term.md)).

## The options

| A gateway without most of the nodes may lead | Both go on if | Nobody goes on if |
|---|---|---|
| With a proxy or the archive in reach, as before | The other side lacks that same witness | Most nodes, the proxy and the archive are away |
| With the archive, and a standby waits for the archive whenever its leader used it | The larger side has the leader and no archive | The leader and the archive fail together, which is one machine |
| Never | Never | Half the nodes are off |
| **With evidence that the other does not lead** | Never | Most nodes and the other gateway's machine fall silent |

The last was built. The evidence is either of two things. A standby says ten times a second, on the air, which leader it hears; it stands only after a longer silence than its word holds.
Or a proxy's connections to the other gateway are refused, so that its machine is up and nothing runs there. A timeout is no evidence. Nor is a death that comes after a doubt, since the dead one may have led meanwhile.

Every wait must end, so after ten minutes silent nodes count no more. A standby that has just started counts those from the archive's last sound, so a room that was idle starts at once.

## What went wrong first

The old leader stopped in time, and then published 14 frames in the instant in which the split healed: it had its majority back before any node had told it of its successor. It now waits 0.6 s after such a doubt.

## The cost

Half a room that loses power together with one gateway's machine silences the rest for ten minutes, where it took 10 s. Its sound is fetched afterwards. A gateway that is started without `--standby` takes over at once.
A firewall that rejects the proxy's connections, and does not drop them, passes for a dead gateway. The standby's word takes about 6 kbps. A takeover in `lively` took 1.7 to 3.0 s at 7da82d50, and 1.8 to 2.5 s now, nine times each.

## What all the fixes cost a full machine
`venue-1020`, cut to 100 s, was played in turn at 7da82d50 and at 2a28449d, on 32 cores with nothing else running. Every run lacked processor time, and saved every frame. A third run of the newer code did not fit.

| Run | Gain, dB | Late, % | Misses of 1 dB |
|---|--:|--:|--:|
| Old, with the host busy | 5.3 | 2.7 | 23 |
| New, with the host busy | 5.4 | 4.5 | 486 |
| Old | 8.9 | 0.5 | 12 |
| New | 8.5 | 2.1 | 13 |
| Old | 8.9 | 0.8 | 21 |

The newer code had more late frames in both pairs. Neither that nor the 486 misses were traced.

## What all the fixes cost one room
`lively` was played as real processes with the default heads, in turn at 7da82d50 and at 008a974c, three times each, on 32 quiet cores of an AMD EPYC. The voices are those of the reported figures.
Each turn was `micmesh run` and `micmesh check` of 60 s without faults, and then of 30 s with `standby_gateway = true` and the gateway killed at 20 s.
Times to `saved` and takeovers are from `python -m benchmarks.saving_times`, and the rest from each commit's own checker. Cells have every run, in order.

| 60 s without faults | 7da82d50 | 008a974c |
|---|---|---|
| Gain, dB | 12.2, 12.4, 12.2 | 12.6, 11.8, 11.7 |
| Median delay, ms | 170, 169, 170 | 170, 170, 171 |
| Delay at 99%, ms | 236, 224, 238 | 222, 230, 238 |
| Median from a frame to its `saved`, ms | 431, 438, 428 | 480, 487, 476 |
| The same at 99%, ms | 784, 761, 759 | 828, 854, 807 |
| Degraded, % | 1.9, 1.6, 1.9 | 1.2, 1.8, 2.7 |
| Late, % | 0.27, 0.04, 0 | 0.16, 0.08, 0.04 |
| Misses of 1 dB, in about 2,160 frames | 0, 1, 0 | 0, 1, 1 |
| Cores | 2.7, 2.5, 2.4 | 2.5, 2.4, 2.6 |

| 30 s with a takeover | 7da82d50 | 008a974c |
|---|---|---|
| From the kill to a frame on time, s | 1.83, 1.83, 1.68 | 1.83, 2.07, 1.87 |
| Gain, dB | -0.3, 1.4, -0.9 | 1.4, 0.4, -1.7 |
| Median delay, ms | 178, 181, 178 | 183, 184, 178 |
| Delay at 99%, ms | 1985, 2007, 1817 | 2081, 2089, 2250 |
| Median from a frame to its `saved`, ms | 443, 404, 429 | 471, 523, 531 |
| The same at 99%, ms | 6820, 4407, 4031 | 6451, 3936, 6107 |
| Degraded, % | 15.4, 15.4, 16.0 | 20.1, 29.2, 16.4 |
| Late, % | 8.5, 8.3, 10.2 | 10.5, 9.9, 12.6 |
| Misses of 1 dB, in 690 to 857 frames | 0, 0, 2 | 0, 5, 0 |
| Cores | 2.9, 2.5, 2.6 | 2.6, 2.9, 2.4 |

Every run saved every frame, and the checkers found no breach but those misses. Gain counts late audio as silence, and a takeover fills much of so short a run.

The clear cost is that `saved` comes about 50 ms later. Without faults, the ranges of delay, gain and cores overlap, though two new runs gained about 0.5 dB less than the old ones.
With a takeover, every new run had more degraded frames and a longer delay at 99% than any old one. That was not traced, and three runs are few. `venue-1020` was not played again, for lack of time.
