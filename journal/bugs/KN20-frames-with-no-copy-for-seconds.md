# KN20: Frames that left in a jam had no copy seconds later

State: fixed

Found by: [the independent check of the promises](../promise-checks.md), with seeds 910001 and 910002.

**How it showed.** 27 frames that no keeper had synced left 1.8 to 4 s before their gateway was wiped, in jams, once with an archive server down (P25).

**Cause.** The records are gone, so this is by reading. At that time a frame left however late it was, and went to the archive only after 0.35 s and the request before. A request can wait seconds for a silent server, or on a starved machine.
In two aimed rooms of jams and wipes at 92963b18, no lost frame was over 0.3 s old.

**Fix.** A late frame leaves only with a copy, for as long as keepers can take one. In a jam every frame goes to the archive at once.
A frame that is on time in a jam, while the archive takes nothing, is [X57](X57-live-frames-with-no-copy.md).

**Cost.** Up to 20 small writes a second to the archive, in a jam.

**Test.** `tests/gateway/test_second_copy.py::test_in_a_jam_the_archive_takes_each_frame_at_once`.
