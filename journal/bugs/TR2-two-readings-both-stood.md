# TR2: A correction by an old id brought back words that were taken out

State: fixed

Found by: a tester of transcripts, at 7da82d50

**How it showed.** After Transcribe again, one editor took a line out, and another changed its talker by the id from before. The words came back. Two corrections of the words gave the sentence twice.

**Cause.** A correction belonged to a line's id, and every corrected line stood.

**Fix.** [Corrections belong to the sound](../corrections.md). Of one talker's moment one line stands, and each field has the latest correction of any reading.

**Cost.** If two readings were cut differently and the words of both were corrected, the earlier correction gives way as a whole. The rest of its sound is empty until staff give it back.

**Test.** `tests/proxy/test_readings.py::test_each_field_has_the_latest_correction_of_any_reading`

**Rerun.** The tester's script no longer showed it, on real processes.
