# TO1: `archive delete` read 09.30 as 0.3 s after nine

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** `--start "2023-11-15 00.05"` destroyed 420 frames, where 120 were meant.

**Cause.** The command took whatever `datetime.fromisoformat` does.

**Fix.** It takes only the usual forms, and refuses a local time that a change of the clocks skips or repeats.

**Cost.** None.

**Test.** `tests/archive/test_deleting_blind.py::test_a_time_that_may_mean_another_moment_is_refused`
