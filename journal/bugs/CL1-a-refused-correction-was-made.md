# CL1: A correction that was refused as not saved was made

State: fixed

Found by: a tester of the clients and connectors, at 92963b18

**How it showed.** Two stores took no writes. An undoing got "not saved", and a guest then read the words again.

**Cause.** One server had it, and each reading gives a server what it lacks.

**Fix.** Once a write has been tried, a failure has `may_stand`, and every proxy reads the transcript again.

**Cost.** None.

**Test.** `tests/proxy/test_crossing_transcripts.py`

**Rerun.** The tester's script still exits with 1, since it takes any failure for a refusal. The guest, the export and the search then agreed.
