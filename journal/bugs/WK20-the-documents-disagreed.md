# WK20: The documents disagreed with each other, or left things out

State: fixed

Found by: a reading of the documents, at 7da82d50

Also: WK27, WK57, WK59, WK61

**How it showed.** The audit's list said that a closed meeting's captions are forgotten (WK20). The promise that outputs never clip had gone (WK27). The known issues claimed a test for every open bug (WK57). The README did not say that nodes exchange filtered signals only with `--danse` (WK59). The internals overlooked the units' `Nice=-10` (WK61).

**Cause.** They were not updated with the code, or were cut.

**Fix.** Each is mended. The figures of WK27 were of older code, and stay in the journal.

**Cost.** None.

**Test.** `python -m tests.bug_pages` names any open bug that lacks an expected failure or a known issue. `tests/outputs/test_mixer.py` has the clipping.
