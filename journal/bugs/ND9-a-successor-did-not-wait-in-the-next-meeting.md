# ND9: A restarted gateway did not wait for the microphones in the next meeting

State: fixed

Found by: a tester of the wait for microphones.

**How it showed.** The Wi-Fi failed across a close, a restart of the gateway, and all of the next meeting. The microphones had missed the close, and so recorded that meeting too.
Its `room.flac` was made from an unused wired desk, lacked all 18 s of speech, and the export was `whole`.

**Cause.** A meeting's microphones were those whose last sketches had sound, and a new gateway has had none.

**Fix.** A microphone of a meeting that is still unsaved also counts for the open one, until this gateway has heard it.

**Test.** `tests/gateway/test_later_meetings.py::test_a_successor_waits_for_them_in_a_meeting_that_opens_while_they_are_still_cut_off`.

**Cost.** A restart no longer ends [the next meeting's wait](ND10-microphones-that-are-collected-before-the-close.md).
