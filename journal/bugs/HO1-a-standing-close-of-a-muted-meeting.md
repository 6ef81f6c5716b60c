# HO1: A close that stood did not close a muted meeting

State: fixed

Found by: a tester of the fixes of orders and stores, on real processes

**How it showed.** A cut-off proxy had missed an opening and a mute. Its close of `current` got 503 with `stands`. After the cut the meeting was only muted, and could be unmuted.

**Cause.** A stop was carried to no order that had ended, and a mute ends one.

**Fix.** For a close of `current`, only an earlier close counts as an end.

**Cost.** At first it also closed a meeting that had been unmuted since ([YO3](YO3-a-close-ended-a-meeting-unmuted-since.md)).

**Test.** `tests/life/test_told_again.py::test_a_close_that_stands_closes_a_muted_meeting_and_spares_a_later_one`
