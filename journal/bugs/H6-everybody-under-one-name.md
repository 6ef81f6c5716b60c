# H6: A room that could not be separated went under one person's name

State: fixed

Found by: the review of 0b20f5c, in its part on talkers.

**How it showed.** A new coordinator linked the one stream of an inseparable room to an earlier talker.

**Cause.** It recalled the old talkers, and picked one of them to stand for everybody.

**Fix.** While a room is inseparable, nobody is recalled or broadcast.

**Test.** `tests/dsp/test_talkers.py::test_a_room_that_cannot_be_separated_does_not_go_under_one_persons_name`

**Cost.** None.
