# US2: The next meeting's first speaker is late, and under "Someone"

State: open

Found by: a tester of a venue's day, on real processes

**How it showed.** A meeting opened 2 to 4 s after the last one's close. Its first speaker reached live clients up to 8 s late, and their first sentence was under "Someone" in the transcript. That was 9 meetings of 9. With 8 s between meetings it did not show.

**Cause.** After a close the coordinator holds the old groups as orphans. `Blindness.step` counts that as blind time, and sets `_pause_until_slot`. The opening leaves that pause, so `birth` dates the first voice back to the opening.

**Left to try.** Time in which the room does not listen is never blind, and an opening clears all of `Blindness`. A prototype that ended that pause at an opening held in 4 meetings of 4.

**Test.** `tests/gateway/test_open_bugs_of_the_record.py::test_the_next_meetings_first_speaker_gets_no_frames_from_long_before_their_turn` is an expected failure. It passed with the prototype.
