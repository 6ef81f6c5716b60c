*Current.*

# An attempt to break the fixes of the testers' finds

A tester who wrote none of them read the fixes of [QO2 to QC3](testers-0.5.1.md) and of US6, and ran the unchanged programs as separate processes. Two fixes had caused a bug each: [QO9](bugs/QO9-a-child-could-not-use-the-kept-pair.md) and [QL9](bugs/QL9-rooms-that-were-off-cost-a-token-sound.md).

## What held

Each was run once.

| Fixes | What was done | What came of it |
|---|---|---|
| QO2, QO7 | A span was deleted in a live meeting, and another with a server dead. A meeting was deleted and a talker erased. The store was put back to before those two, and then to nothing. The venue was then restored from it. | `verify` and `scrub` always gave 0. All 591 frames were there, and none came back. Just after `verify`, one server's alarm of a lost object still stood. |
| QO6 | Eight renewals, each followed by a kill of the children: a shorter pair, no key yet, no file, junk, an expired pair, CRLF | The right certificate each time, but for QO9 |
| QO4, QO5 | A proxy restarted beside 30 rooms with no gateway, with the archive up, dead and frozen | An older token was admitted at once, in 1.3 s and in 9.8 s. `archive_down` cleared within 9 s. |
| QC1, QC3 | Three rooms were added in mid-meeting, and the proxy was paused for 15 s | A listener got all of the export's frames, but for QL9's. |
| QL4 | Searches after silent and spoken meetings | Whole within 3 s of the saving |
| QL6 | `micmesh host` with a plain recogniser elsewhere | It exits, with [advice that it cannot take](bugs/QL6-a-recogniser-without-tls.md). |

QC2, QO3, QO8, QL1, QL3, QL5, QL7, QL8 and US6 were only read. No cable was cut.

## The stubbed audit's lacking frames

`benchmarks.stubbed_audit` said `saved_not_archived` in rooms 3, 7 and 15. It read the archive as a client does, which leaves out sound in doubt. It now reads it as a real run's copy is read.
These are the counts of that breach, once for each reader. No frame was lost by a fault, and nothing is new since ec6774fb.

| Room | At ec6774fb: as a client, and with doubts | Now, with doubts | What is left |
|---|---|---|---|
| 3 | 3,918; not read | 0, from 3,658 | Nothing |
| 7 | 9,947 and 583 | 244 | An erasure took them, by its order. 14 frames are the erased talker's own, which no client got. 32 are another's, from 65.3 to 67.3 s, where the search found the erased voice. The script has that talker speak until 71.9 s, but no client got their frames of then, so the judge cannot know. |
| 15 | 156 and 0 | 0 | `erased_but_kept` of three frames, in both versions. They are withheld, under a doubt about a missed mute. |

Rooms 7 and 15 also have `order_gap`, in both versions, for gaps that are nearly all `unsure`. Those were not traced.
**A lead:** one of room 15's three frames is the erased talker's own, under an earlier listening's label. Whether **Keep** would serve it was not tried.
