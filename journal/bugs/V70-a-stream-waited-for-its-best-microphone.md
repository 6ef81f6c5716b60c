# V70: A stream waited for its best microphone without end

State: partly fixed

Found by: [an independent attack](../attacks.md#fallbacks-and-load) on X4's fix.

**How it showed.** After the fix of [X4](X4-the-best-microphone-coordinates.md), in stubbed rooms of 10 nodes. (1) In a jam of 500 kbps for 20 s, frames came up to 17 s late, though other nodes' signals were at hand.
Before that fix they had come 3 to 8 s late at worst. (2) A reference that sent only one slot in 16 put its stream 7.5 s behind within 20 s, against 0.5 s before.

**Cause.** (1) In a jam the best node's answers come slower than its talker speaks, and every frame waited for one. (2) A node that had answered anything lately got 32 tries for each slot.

**Fix.** (1) Once a jam has lasted 6 s, a stream goes on with what has been heard. (2) A node gets 32 tries only while the round trip shows a queue, and for 4 s after. The first rooms are now 5.5 to 6.4 s late at worst, and the second 0.6 s.

**Open:** in those first 6 s a late frame is still withheld for a better microphone. A wait of 1 or 2 s was tried. In a jam of 400 kbps for 6 s, frames were then at most 2.5 to 4.7 s late, and not 6 s,
but up to 17% of fallbacks were over 6 dB down, and not 2%. Those are saved for good, so the longer wait was kept.

A wait of 1 s was tried again after the cuts below (commit 6c6f9075, reverted), and so was none. These are stubbed rooms of 10 nodes and 3 talkers in a jam of 6 s, with seeds 1 to 3.
Each cell has the worst delay, and the share of fallbacks that were over 6 dB down.

| Channel, kbps | Wait 6 s, as shipped | 1 s | None |
|--:|--:|--:|--:|
| 500 | 2.2 to 5.3 s; 0% | 1.3 to 1.8 s; 21 to 25% | 1.1 to 1.3 s; 17 to 22% |
| 400 | 5.6 to 6.3 s; 0% | 1.0 to 2.7 s; 19 to 29% | 1.1 to 3.7 s; 19 to 28% |
| 250 | 6.2 to 6.5 s; 0 to 1% | 4.9 to 6.3 s; 2 to 9% | 5.6 to 6.4 s; 2 to 5% |

Even with no wait, no room came under 1 s, so frames stay late, and the expected failure asks for 0.5 s. A shorter wait buys about 2 to 4 s in a middling jam, and pays with a quarter of that time saved from a far microphone.

Less else is now sent in a jam. A queue made every node unsure of its time, so the time master sent dense beacons, 145 kbps of them, though none could tell the time. It now sends 41 kbps while its last four round trips have all met a full queue.
These are the worst delays in a jam of 6 s, with seeds 1 and 2. The stubbed heads were made to send no frames at the last congestion level, as real ones do. At most 1% of fallbacks were over 6 dB down in any of them.

| Channel, kbps | Before | Now | With fewer heartbeats too |
|--:|--:|--:|--:|
| 500 | 2.5 and 2.4 s | 1.1 and 1.2 s | 0.8 and 1.2 s |
| 400 | 5.3 and 6.0 s | 5.5 and 3.5 s | 1.4 and 1.0 s |
| 300 | 6.6 and 6.5 s | 6.3 and 6.6 s | 4.9 and 5.1 s |

Those fewer heartbeats, ten a second and not 37 once the last level has stood for a second, were then tried with seeds 1 to 5, and did not mend it. The mean worst delay went from 1.7 to 1.6 s at 500 kbps,
from 4.5 to 3.6 s at 400, from 6.8 to 6.4 s at 300, and from 6.8 to 6.7 s at 200. No room came under 0.7 s. No coordinator was replaced in those 20 rooms, but only a heartbeat can end a jam's level, so they were not kept.
Having no wait was tried once more, now that speech from a far microphone is [owed](../owed-speech.md), in two rooms with real speech and 400 kbps for 6 s. The worst delay went from 3.5 and 4.3 s to 1.5 and 2.0,
and the late frames from 496 to 277. Nothing was fetched again from a better microphone, and the limit was still missed, so the wait stays.
Where the references' signals do not fit at all, no fix is possible: a frame is either late or from another microphone.

**Test.** In `tests/gateway/test_best_microphone.py`: `test_a_long_jam_does_not_hold_a_stream_back_for_its_best_microphone`, `test_a_node_that_answers_only_now_and_then_does_not_hold_its_stream_back`,
`test_beacons_leave_a_jammed_channel_to_the_references`, and the expected failure `test_a_short_jam_does_not_hold_a_stream_back_for_its_best_microphone`.

**Cost.** In the long jam 3 to 29% of fallbacks are over 6 dB down, against 6 to 27% before X4's fix. With the endless wait none was.
