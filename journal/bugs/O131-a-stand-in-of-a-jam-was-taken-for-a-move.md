# O131: A reference that stood in during a jam was taken for the best

State: fixed

Found by: [X4](X4-the-best-microphone-coordinates.md)'s test of a jam, once an announcement had grown by a few bytes.

**How it showed.** After a jam of 400 kbps, 18 late frames in a row came from a node over 6 dB below the best, though that had answered for some of them.

**Cause.** The jam drowned the reference, so the coordinator named another. The gateway knows such a stand-in by a ranking from within 0.6 s of the plan, and the jam had dropped the rankings.

**Fix.** While the room sends no sketches, nobody can be seen to move. So a ranking then holds for 5 s.

**Test.** `tests/gateway/test_best_microphone.py::test_in_a_jam_the_best_microphone_is_waited_for`. Of 20 such rooms, with other seeds and at 250 kbps too, three had fewer poor fallbacks and none had more. The worst went from 5.6% to 2.5%.

**Cost.** If a gateway misses a talker's move and a jam begins, all within 5 s, their late sound may come from their old place's node.
