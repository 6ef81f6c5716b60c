# KU29: Plain PCM skipped frames, and a frame that nobody published was archived

State: open

Found by: developers of 0.5

**How it showed.** In [one run](../breaking-the-mirror.md) with an erasure at a takeover, plain PCM skipped one or two frames, three times. And in seed 3358 of the explorer, the archive had a frame that no client had been sent.

**Cause.** The first was not traced: those frames may have been the erased ones. In [the second](../false-takeovers.md), a successor rescued the frame, and died between storing and publishing it. It has one content.
Seed 411195 at 6c43d320 is another way to the second. A leader woke without its radio, and made six late frames. They waited for a copy, so it stored them, and the archive's answer told it that it had been replaced.
They lie past the takeover's `from_seq`, and the successors have the same sound. Whatever is stored before it is published can be left so, and to publish first would risk frames that are never saved.

**Left to try.** Play the first again, and hold each skipped frame against the erasure. For the second, decide whether history may have such a frame.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_history_has_no_frame_that_a_leader_only_stored` is an expected failure, for the second. The first has none.
