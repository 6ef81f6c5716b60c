# TP6: With a date that was ahead, an export lacked every corrected line

State: fixed

Found by: a tester of the operator's tools, at 92963b18

**How it showed.** It had all the sound, and was whole.

**Cause.** Sound expires by the earlier of the reader's and the servers' dates. Texts went by the reader's alone.

**Fix.** Both go by the same date.

**Cost.** One more question to the servers for each reading.

**Test.** `tests/proxy/test_crossing_transcripts.py`

**Rerun.** The tester's script no longer showed it, once.
