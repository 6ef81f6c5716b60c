# GW4: A correction that failed twice beat a later one

State: fixed

Found by: a tester of the fixes to words, at 7da0276c

**How it showed.** It had reached one server. The line was taken out while that server was away, and the words came back with it.

**Cause.** The fix of CL9 counted versions from those that a reading had seen.

**Fix.** A proxy notes its version among the meeting's orders before it stores the correction, and the next version is above every such note.

**Cost.** One more write of the orders for each correction.

**Test.** `tests/proxy/test_crossing_transcripts.py`

**Rerun.** The tester's script no longer showed it, once.
