# CL4: A search passed over meetings that had no transcript yet, and was whole

State: fixed

Found by: a tester of the clients and connectors, at 92963b18

**How it showed.** A word was found only after somebody had opened its meeting.

**Cause.** Only a transcript that had been begun was owed.

**Fix.** Every closed meeting that has a talker owes one.

**Cost.** Each search sets about four of those, until none is left.

**Test.** `tests/proxy/test_crossing_transcripts.py`

**Rerun.** The tester's script no longer showed it, once.
