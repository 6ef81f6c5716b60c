# D10: Voices outlived the close

State: fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** A node was cut off at the close, and sent its voiceprint when it came back. Every station kept it, and the
next meeting's stream was linked to the old talker.

**Cause.** Stations ignored voiceprints for only 3 s after a close.

**Fix.** Each snapshot names its meeting, and stations and coordinators refuse another meeting's. A station that has just
booted takes the name from the first snapshot, and forgets them all if a gateway then names another meeting.

**Test.** `tests/node/test_muting.py::test_voices_are_forgotten_though_a_node_is_cut_off_at_the_close` and
`tests/node/test_muting.py::test_a_node_that_has_just_booted_takes_no_voice_of_a_closed_meeting_into_the_next`.

**Cost.** 9 more bytes in each snapshot.
