# KU6: A new bridge drops the backlog of a phone that shares no sound

State: open

Found by: a reader of the known bugs

**How it showed.** After a restart of the bridge, a phone's backlog is dated by the sound that it shares with the others. One that shares none is dropped.

**Cause.** What cannot be dated is thrown away, as in [YS4](YS4-a-wrong-date-shifts-a-backlog.md).

**Left to try.** Save it in doubt.

**Test.** `tests/phones/test_open_bugs.py::test_the_backlog_of_a_phone_that_shares_no_sound_with_the_others_is_saved` is an expected failure.
