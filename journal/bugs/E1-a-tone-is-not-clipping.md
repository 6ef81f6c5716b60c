# E1: A tone of 3 s turned the room's filtering off for five minutes

State: partly fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** After an alarm or a howl, all 12 nodes were called faulty, and most stayed so for 315 s.

**Cause.** A steady tone is flat-topped and has one peak, which is how clipping is known.

**Fix.** A block with 97% of its power in two neighbouring bands is a tone, and does not count. Nor does a moment at which most nodes are flat-topped,
as when an alarm does clip them all.

**Open:** an alarm that clips a few nodes, and that most others do not hear, still sets those few aside for up to five minutes. An attempt failed: counting no clipping while most nodes hear a tone changed nothing,
since a tone that they hear is flat-topped, and so counts as the room's already.

**Test.** `tests/node/test_places.py::test_an_alarm_breaks_no_microphone_that_it_reaches`
The expected failure is that test's last case. An alarm that all hear has `::test_an_alarm_that_all_hear_breaks_none_of_the_few_microphones_that_it_clips`.

**Cost.** A room in which most nodes always clip together gets no alarm.
