# X3: The audit blames a gateway for a frame that left while it was being killed

State: open

**How it showed.** In [the check of seed 850001](../promise-checks.md), a frame left 2.1 ms after the time that `run.json` gives for its gateway's kill, which also
wiped the disk. The audit reported `saved_live_not_archived` and `resume_incomplete`. Its moment is in the successor's stream.

**Cause.** The lab dates a fault before it sends the signal, and `audit.damage` excuses frames only up to that date. It is a false alarm: the promise excuses the
second before the gateway died.

**Fix.** Nothing has been tried. Next: `run.json` also says when the victim had exited, and the checkers end the excused second there. A fixed allowance would
make them weaker.

**Test.** The expected failure `tests/audit/test_planted_takeovers.py::test_a_frame_that_left_while_the_kill_was_on_its_way_died_with_the_gateway`. Its fault will need
that new field.

**Cost.** None.
