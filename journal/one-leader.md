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
