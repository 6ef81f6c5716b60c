# YO3: A close that stood ended a meeting that had been unmuted since

State: fixed

Found by: a tester of the last fixes of orders, on real processes

**How it showed.** A cut-off proxy had missed an opening and a mute, and a close of `current` stood there. 5 s later the meeting was unmuted at the other proxy. At the heal it was closed, its last 0.2 s were in doubt, and its export got 409, in 2 of 2 runs.

**Cause.** [HO1](HO1-a-standing-close-of-a-muted-meeting.md)'s fix carried the close to the muted order, with no look at later ones.

**Fix.** It closes only if that is still the meeting's last order to listen. Otherwise it counts as a late mute.
The first try changed only whether a muted order counts as ended. It passed its test and failed on real processes, probably since the archive's age of the mute was behind.

**Cost.** The later unmute overrules that close, which is then never carried out.

**Test.** `tests/life/test_told_again.py::test_a_close_that_stands_leaves_a_muted_meeting_that_has_been_unmuted_since`
