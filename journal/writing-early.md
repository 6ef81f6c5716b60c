*Current.*

# When a node writes its own sound

## The problem

Until a gateway has settled it, sound is only in the nodes' memory. They wrote it once the gateway was silent for 1.5 s, or 6 s behind.
So a power cut of every node in a jam took seconds from before a close ([KN18](bugs/KN18-sound-that-no-node-had-written.md)). A stop in good order is [another matter](bugs/ND4-a-stop-in-an-open-meeting-loses-sound.md), and always writes.

## The options

`python -m benchmarks.spool_writes`, seeds 1 to 3, on stubbed rooms. The calm room has 8 nodes, and runs for 90 s with two mutes. The jam is to 150 kbps, from 3 s before a close.

| A node writes | Calm: syncs and MB an hour | Calm: time with sound on its disk | Lost to a cut 0.1 s after the close, s | 1 s after |
|---|--:|--:|--:|--:|
| From 6 s behind, as before | 0 | 0% | 3.1, 2.6, 3.0 | 3.0, 2.6, 3.0 |
| From 3.5 s behind | 75 and 0.5 in one room of three | 10% there | 0.4, 0.3, 3.0 | 0.2, 0.2, 0.2 |
| Whenever the channel is congested | 0 | 0% | 0.4, 0.3, 0.6 | 0.2, 0.1, 0.2 |
| **From 3 s behind on a congested channel, and else from 6** | 0 | 0% | 0.8, 0.4, 0.3 | 0.4, 0.4, 0.2 |
| Always: [the patch](always-writing.patch) | 3,370 and 23 | 100% | 0.6, 0.5, 0.4 | 0.2, 0.5, 0.2 |

Processor time was measured as real processes: 32 nodes and 2 talkers for 30 s, on three cores that a test shared.

| | The median node, cores | All nodes |
|---|--:|--:|
| The chosen rule, one run | 0.009 | 0.65 |
| Always, two runs | 0.018, 0.019 | 0.91, 1.04 |

A node that writes has to code its sound, and cannot leave its steps to [the native routine](native-routine.md).

## The choice

Writing always doubles what a spare node costs. It wears each card with a sync a second, and it ends the promise that only keepers and gateways have sound on their disks while saving keeps up (P134).
In a jam it saves no more than the chosen rule does. Writing in any congestion would break that promise for good in a room whose channel is always narrow.

Writing always would still win where the gateway is behind on a clear channel, or in a starved room. There a power cut of every node can take up to 6 to 8 s, as before.

## A wrong guess

A lower threshold for all looked enough, since it passed the test. But a calm room's gateway is 2 s behind at the median, and 3 to 5 s at the worst of 22 s, as its nodes see it. With 10% of loss it passes 6 s.
