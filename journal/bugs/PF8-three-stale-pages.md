# PF8: A deleted meeting stayed listed, a revoked screen flickered, and namesakes looked alike

State: fixed

Found by: a review of the pages at f19b7a90, in Chromium

**How it showed.** As the title says. The namesakes were in the list of who spoke a line.

**Cause.** The list was read once. The screen announced a lost connection before each try.

**Fix.** The list is read again every few seconds, and less often if it is long. The screen keeps its refusal. Namesakes get their numbers.

**Test.** `tests/proxy/test_pages_that_stay_true.py` and `tests/proxy/test_pages_after_an_erasure.py`

**Cost.** None.
