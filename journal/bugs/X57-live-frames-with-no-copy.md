# X57: A gateway that dies takes along the live frames that have no copy yet

State: partly fixed

Also: KN52, WK6, WK52

Found by: [the independent check of the promises](../promise-checks.md#seed-860001-at-57b24ba), with seed 860001.

**How it showed.** In [seed 860001](../promise-checks.md#seed-860001-at-57b24ba), 17 live frames never reached the archive (P24). Other streams have all their moments.
Six left in the last 0.02 s before a kill that kept the disk, and five in the last 0.22 s before a wipe. Six left 1.2 to 1.3 s before a wipe, in a jam, as the archive went away, and four of those also break P25.
Later frames of those streams got their `saved` after 78 to 94 s, as the room closed (P29), and with no word of the hole (P28).

It has shown since the fix, in a story with real processes on starved cores. A leader was killed and never came back. Its last 7 frames, made in its last 0.05 s of publishing, were in its journal and on no keeper.
None had been called `saved`, and the successor's streams begin before their moments.

**Cause.** (1) A frame went to the journal only after it had left, and behind the sync before it. (2) A hole waited a minute for keepers, and each takeover began that minute anew.
(3) A `gap` goes only to a client that lacks the frames. (4) [B13](B13-A3-live-frames-in-a-jam.md)'s fix stores a frame early only if the archive is there. Until then a frame that no keeper has heard has one copy.

**Fix.** (1) The gateway writes a frame to its journal before it publishes it, and a write waits for no sync. So a kill takes nothing that had left, unless the write took over 2 ms.
(2) For a client that has the frames, a hole waits only until every node has been heard for 10 s with nothing to offer. (3) The next `saved` counts the frames that it `skips`.
A `gap` would have made clients resume from before frames that they have.

In a stubbed room that was wiped three times in jams, the last such `saved` came 16 s after the last fault, where before it came as the room closed, after 49 s.

**What no system can close.** Take a frame that is due while the radio carries nothing to the keepers and the archive is away. In one history the gateway lives, and P10 demands that the frame leaves now.
In the other it is wiped a moment later, and P24 demands that the frame has not left. Nothing tells the two apart when the frame is due. The same holds for a power cut during a slow sync, and for a kill during a stuck write.
Nor can the frame be made again: its digest covers a head's output, or the gateway's choice and splice, which went with it. So it is a `gap` in history (P7) with no `saved` (P50), and its moment is fetched into a linked stream.
The `saved` behind it must then pass over it (P28), or never come (P27).

Likewise a node that is away may be dead, or cut off with the only copy. P29 wants the later `saved` within 30 s in the first case, and P28 wants them to wait in the second. They wait the minute, from the last takeover.

**Test.** `tests/gateway/test_writing_ahead.py` and `tests/gateway/test_saved_behind_a_hole.py`, where the node that never returns is an expected failure. So is
`tests/gateway/test_saving.py::test_a_gateway_that_loses_its_disk_in_a_jam_takes_no_more_along_while_the_archive_is_away`.

**Cost.** Each frame leaves 0.4 ms later, and up to 2 ms on a slow disk; that is the write alone, on a busy machine. A station that writes has one more thread. Protocol: `skips`, which older clients ignore.
If a former gateway brings such frames in its journal after the 10 s, their `saved` come out of order, and not to a client that has resumed past them.

## After 0.4

A frame now goes to the keepers before it goes to a client, and a late one [waits for a copy](../second-copy.md). A frame that is on time still does not wait.

## What the checks showed

Four checks at 92963b18 (seeds 582001 to 582004) lost 44 live frames, and 35 of them had left in the last 40 ms before a kill. Most were not due, and their channel was clear.
The cause was none of the above. A gateway that is short of processor time, or in a jam, gathered frames for 38 or 64 ms before it sent them to its keepers, and gave them to clients meanwhile.

[The rule](../second-copy.md) is now that a frame is on the air before it leaves, and that a degraded one also waits for an answer until it is due.

Seed 583001 then lost 20 more, most in the same way: the lab's radio keeps a datagram until its station rests, which was a step after the frames had left. A real radio does not.

**What is left.** A filtered frame waits for no answer and no sync. Making it wait was built, and 10 of 30 pauses of the gateway then sent a filtered frame past its deadline, against none.
So it is lost if every keeper misses it and the gateway's disk goes within the 20 ms until its repeat, or if the whole room loses power during the journal's sync. It was never `saved`.
In a jam with no archive a due frame still leaves with no copy. Waiting would keep P24 there, but it is just what the brief forbids (P10).

**KN52.** A test of repeated kills passed by its timing: the lab's virtual kills drop unsynced writes, and about 1 timing in 24 lost a frame. All 24 timings pass now.
The test of a whole room's power cut was lucky in the same way, and turned when a sync of 9.9 ms met its cut. It is now aimed at both sides of the sync's end, and the cut within the sync is an expected failure.

**Test.** `tests/gateway/test_second_copy.py`, and `tests/gateway/test_failover.py::test_a_power_cut_of_the_gateway_and_every_node_loses_no_frame_that_was_heard`.

## Three more checks

[Seeds 581003 to 581005](../promise-checks.md#seeds-581003-to-581005) lost live frames in 4 of 30 rooms. One lost a single frame, to a wipe during a fault of the radio. In the other three, the gateway's disk was gone and at least half the nodes were wiped before the archive could take them. No wait for keepers would have kept those.
Only a wait for the archive would, which ends live sound whenever that is away (P10, P48).

## Waiting without limit

Both forms were built and played, in stubbed rooms of 8 nodes and 3 talkers with 5% loss and no archive, whose gateway is then wiped. Eight rooms had a jam of 250 kbps. In four, the nodes twice stopped hearing the gateway.

| Who waits for a copy | Jam: live frames, gone, late | Unheard: live frames, gone, late | Late and not degraded |
|---|---|---|--:|
| Only late frames, as today | 150, 1, 39 | 393, 117, 0 | 0 |
| Every degraded frame | 128, 0, 78 | 319, 43, 28 | 0 |
| Every frame | 107, 0, 77 | 276, 0, 96 | 30 |

Neither was kept. The first doubles a jam's late frames and leaves the bug. The second closes it, but 30 frames then left past 250 ms with no `degraded` mark, which is a wrong label.

**Why no wait is a fix.** When a frame is due and has no copy, the gateway can send it, or not. If it does, a wipe in the next instant takes it, under any protocol, since nothing else has its bytes.
If it does not, it has withheld a frame past 250 ms, which the brief forbids in so many words. So waiting only exchanges this bug for a breach of the brief. The frame was never `saved`, and its sound is fetched again.
