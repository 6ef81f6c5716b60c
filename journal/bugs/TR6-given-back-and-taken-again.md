# TR6: A line that was given back was taken out again

State: fixed

Found by: a tester of transcripts, at 7da82d50

**How it showed.** Staff gave back the rest of a line that an erasure had cut. Transcribe again emptied it.

**Cause.** An undoing held for one id only.

**Fix.** [Corrections belong to the sound](../corrections.md). An undoing is one too, and frees only its own moments.

**Cost.** None.

**Test.** `tests/proxy/test_readings.py::test_what_was_given_back_stays_back_in_a_new_reading_and_no_more_than_that`

**Rerun.** The tester's script no longer showed it, on real processes.
