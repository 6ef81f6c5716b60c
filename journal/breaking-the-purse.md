*Current.*

# Trying to break the purse

Someone who did not write [the purse](the-purse.md) read it, and ran it as real processes, also beside those of ec6774fb. The machine was busy, so lateness was not judged. Each row is one run.
Both finds come of counting a jam: [PU1](bugs/PU1-an-erasure-left-a-spent-talkers-words.md) and [PU2](bugs/PU2-a-spent-talker-has-no-stream-in-a-jam.md).

| What was tried | What came of it |
|---|---|
| Six nodes, twins and a proxy, replaced during a meeting: the proxy, the gateways, the nodes. The old client read. | No stream had a gap. All 5,664 frames were saved, and both versions exported them unchanged. |
| Nodes first, and one gateway back to the old version | The same, of 6,647 |
| Every node restarted, and one of the other version booted first; each way once, twice over | The versions shared the room. One run kept all of 4,712 frames. The other was overloaded: see the leads. |
| A new gateway that takes over from an old one | Its purses are empty. It ended two of four streams after 4 s in one run, and one after 1 s in the other. Each talker's next turn had a linked stream. |
| An erasure of a talker with a marked id | The new proxy spared the rest, and left no frame of theirs. The old one would have destroyed the rest, as the changelog warns: 3.5 s. |
| Eight nodes, a jam, a paused head and two takeovers | `micmesh check` found no breach. |
| Ten nodes, a jam of 30 s and a takeover, under the audit | The first judge found no breach. The strict one found `plain_gap`, which is PU2. Its `withheld` and `fallback_not_best` were not compared with ec6774fb. |
| `separate` in ten rooms, at cautions 0 and 1 | The same samples as at ec6774fb |
| `Pipeline` in four of them | The same gain, but for one room at caution 1, which lost 0.3 dB |

Not tried: `micmesh listen`, archive servers of the new version beside old ones, and a jam in a room of both versions.

## Leads that were not followed

- In the overloaded run, the last 0.8 s that a live client got was afterwards deleted, and four of those frames had a `saved`. By the script's waits the close came where the deletion began, so that sound was probably served after the close. Its time was not noted, and it did not recur. It was later traced: [CS1](bugs/CS1-clients-heard-on-after-a-close.md).
- A stream's id is marked only if its purse is shut when it is named. One that is named after a split, and whose first frame then shuts its purse, would leave a gap with no mark. An erasure would destroy that time.
