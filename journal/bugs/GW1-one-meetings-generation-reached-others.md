# GW1: Transcribing one meeting again gave up the other meetings' lines

State: fixed

Found by: a tester of the fixes to words, at 7da0276c

**How it showed.** `archive export --transcript` of a whole day read them all anew.

**Cause.** The fix of CL6 compared the generations of all the lines in a span.

**Fix.** They are compared within each take. A run that knows no meeting has none.

**Cost.** None.

**Test.** `tests/proxy/test_crossing_transcripts.py`

**Rerun.** The tester's script no longer showed it, once.
