# TR10: An outage's words that were taken out came back from another stream

State: fixed

Found by: a tester of transcripts, at 7da82d50

**How it showed.** Speech from an outage is on every stream. Its line was taken out, and Transcribe again read it from the next stream.

**Cause.** A corrected line covered one talker's streams only.

**Fix.** [Corrections belong to the sound](../corrections.md). A corrected nameless line covers its moment on every unjudged stream. A later run puts those frames into silences, and any nameless line that another run made of them is emptied.

**Cost.** A second person who spoke unjudged in that moment keeps their first reading.

**Test.** `tests/proxy/test_readings.py::test_an_outages_words_that_were_taken_out_are_not_read_from_another_stream`

**Rerun.** The tester's script no longer showed it, on real processes.
