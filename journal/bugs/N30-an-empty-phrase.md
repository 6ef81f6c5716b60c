# N30: Transcripts called a plugged-in recogniser with no samples

State: fixed

Found by: a tester of the clients and connectors, with real processes.

**How it showed.** After an outage, a recogniser that levels its input raised an error, so the meeting had no transcript and no export. Another made lines of no length.

**Cause.** A phrase that copies another stream's is given no samples. Live captions skipped it, and transcripts did not.

**Fix.** They skip it too.

**Test.** `tests/client/test_unjudged_sound.py::test_a_transcript_gives_its_recogniser_no_empty_phrase_in_place_of_a_copy`

**Cost.** None.
