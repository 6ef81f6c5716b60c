# ST3: A plan that had two dates came again after the next one

State: fixed

Found by: the independent check of the promises, with seed 583001.

**How it showed.** In a starved room, a client that resumed with `from=` alone got a `groups` with a lower epoch than its last (P2).

**Cause.** The archive dates a plan by its storing, and memory by its telling, which was 0.3 s later. One connection went by the first date, and sent the next plan too soon. The resume went by the second.

**Fix.** The next plan waits for the later date.

**Cost.** None.

**Test.** `tests/gateway/test_resuming_by_frames.py::test_a_plan_that_was_told_long_after_it_was_stored_does_not_come_again_after_the_next`.
