# X3: The audit blames a gateway for a frame that left while it was being killed

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seed-850001-at-3d6d4c4), with seed 850001.

**How it showed.** In [the check of seed 850001](../promise-checks.md), a frame left 2.1 ms after the time that `run.json` gives for its gateway's kill, which also
wiped the disk. The audit reported `saved_live_not_archived` and `resume_incomplete`. Its moment is in the successor's stream.

**Cause.** The lab dates a fault before it sends the signal, and `audit.damage` excuses frames only up to that date. It is a false alarm: the promise excuses the
second before the gateway died.

**Fix.** `run.json` gives each kill's `landing_s`, until its victims had exited, and both checkers end the excused second there.

**Test.** `tests/audit/test_planted_takeovers.py::test_a_frame_that_left_while_the_kill_was_on_its_way_died_with_the_gateway`, which still fails a frame from after that.

**Cost.** One more field in `run.json`. A gateway on another machine than the one that aims the fault is not timed.
