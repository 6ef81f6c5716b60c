# FO2: An unmute of a room that listens cuts a hole in its sound

State: fixed

Found by: a tester of the change to who may take an order

**How it showed.** On real processes, each of ten such unmutes ended every stream, and left 0.19 to 0.26 s between two frames of the live sound.
Every talker was then `is_guessed`, so an erasure that named no stream destroyed none of 485 frames. With no unmute, and at 7da82d50, there was no hole.

**Cause.** Since AC13, `MeetingApi._unmute` gives a `Listen` with a new label even if the meeting is open, so the nodes begin a new take.
The order that is given again after a late stop does likewise: a mute that had gone by a cut-off proxy left 0.45 s when the cut ended, in one run.

**Fix.** Such an unmute is a `Listen` of rank 0, which begins no take (`Meeting.renewals`). A stop that surely came before it withholds only up to it.
The break after a late stop remains, since every stop is obeyed at once.

**Test.** `tests/life/test_told_again.py::test_an_unmute_of_a_room_that_listens_ends_no_stream`.
