# TP8: On a machine whose date is behind, an export that lacks unsaved sound is called whole

State: fixed

Found by: a tester of the operator's tools

**How it showed.** With real processes, the gateway was killed in mid-meeting, and `archive export` was asked for a span that ended in the outage. With the command's date an hour behind, it exited with 0 and called the export whole.
With the right date it exited with 1, and said `NOT YET SAVED` (P157, P164). From the code, `archive delete` loses one of its two checks in the same way (P132).

**Cause.** `_may_yet_be_saved`, in `commands/archive.py`, takes saving to have kept up if the newest frame is within 2 s of this machine's date, or after it.

**Fix.** It takes the later of this machine's date and the servers'. A newest frame that is well after both shows only that the dates are wrong, and excuses nothing.

**Test.** `tests/archive/test_slow_dates.py::test_an_open_meetings_span_is_not_whole_while_saving_has_stopped`
