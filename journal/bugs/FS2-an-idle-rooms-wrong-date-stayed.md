# FS2: A date that was ahead in an idle room outlasted its mending

State: fixed

Found by: a tester of the fixes of dates and saving, with real processes.

**How it showed.** A gateway that was a day ahead led an idle room for 20 s. After its clock was mended and everything restarted, all speech was still dated a day ahead. In 0.4 it was right.

**Cause.** [SA3](SA3-new-speech-was-dated-over-old.md)'s fix took every reading in the orders as a floor.

**Fix.** Only the readings of a leader that has published sound count.

**Cost.** None. A room that listens is not idle, even if nobody speaks: its sound is recorded under that date.

**Test.** `tests/gateway/test_power_cuts.py::test_a_date_that_was_ahead_while_nothing_was_recorded_is_mended_by_a_power_cycle`.
