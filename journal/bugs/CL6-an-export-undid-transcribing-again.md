# CL6: An export undid Transcribe again

State: fixed

Found by: a tester of the clients and connectors, at 92963b18

**How it showed.** An export was reading in the wrong language. Staff set the right one and transcribed again, and the wrong lines stood.

**Cause.** The order gave up only the lines that were stored by then, and the older run wins.

**Fix.** A line carries how often its meeting had been transcribed again when its run began. One of an earlier generation is given up.

**Cost.** A stored line has one more field, and a meeting one more note. Older ones count as 0.

**Test.** `tests/proxy/test_crossing_transcripts.py`

**Rerun.** The tester's script no longer showed it, once.
