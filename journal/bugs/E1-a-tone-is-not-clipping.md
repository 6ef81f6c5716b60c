# E1: A tone of 3 s turned the room's filtering off for five minutes

State: partly fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** After an alarm or a howl, all 12 nodes were called faulty, and most stayed so for 315 s.

**Cause.** A steady tone is flat-topped and has one peak, which is how clipping is known.

**Fix.** A block with 97% of its power in two neighbouring bands is a tone, and does not count. Nor does a moment at which most nodes are flat-topped,
as when an alarm does clip them all.

**Open:** an alarm that truly clips only a few nodes still sets those aside, for up to five minutes. A fix is left to try: count no clipping while the other nodes hear a
tone.

**Test.** `tests/node/test_places.py::test_an_alarm_breaks_no_microphone_that_it_reaches`
The expected failure is that test's last case.

**Cost.** A room in which most nodes always clip together gets no alarm.
