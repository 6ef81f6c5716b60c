# FW1: `separate` sped up good files to match those with a wrong rate

State: fixed

Found by: a tester of the fixes to words, phones and files, at 810e5b2c

**How it showed.** Two of four files were recorded at 44.1 kHz, and said 48. The two good ones were sped up by 8.8%, and blamed.

**Cause.** In a tie the quicker side was believed. That came with the fix of ED9.

**Fix.** The side that would then have a common rate is the one that is changed. A track's length follows its sound.
If one side says 44.1 and the other 48, both readings give common rates, and the same bytes can come of either. Then it is still a guess, which the lines report.

**Cost.** None.

**Test.** `tests/offline/test_odd_headers.py`

**Rerun.** See [following a device](../following.md).
