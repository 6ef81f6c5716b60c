# TR1: A search called itself whole, and lacked meetings

State: fixed

Found by: a tester of transcripts, at 7da82d50

**How it showed.** During Transcribe again, after an undoing, and after a restart, a search missed words and said `whole`.

**Cause.** Only the process that had begun a transcript knew that it was unfinished.

**Fix.** A note in the ledger says for which edition a meeting's stored lines are whole. A search is not whole while a closed meeting of its rooms lacks that, or one that it found is in doubt. It sets about completing them.

**Cost.** One more note for each meeting that has a transcript.

**Test.** `tests/proxy/test_readings.py::test_a_search_is_not_whole_while_sound_is_owed_and_has_that_read`

**Rerun.** The tester's script was not run again, and the test was not seen to fail without the fix.
