# GW5: `separate` joined short takes across a break

State: fixed

Found by: a tester of the fixes to words, at 7da0276c

**How it showed.** Three recorders were stopped and started by hand every 12 s. They came out up to 204 ms apart, with five talkers for three.

**Cause.** The fix of ED6 let one other device bear a seam out, and that one had paused for about as long.

**Fix.** Any one device that shows a pause there refutes the seam.

**Cost.** More matching. If all devices pause for the same time, to within 60 ms, that is left to the search for slips.

**Test.** `tests/offline/test_odd_recorders.py`

**Rerun.** The tester's three cases were within 4 ms, with three talkers.
