# TR4: Sound that no recogniser could read was stored as read

State: fixed

Found by: a tester of transcripts, at 7da82d50

Also: WK60

**How it showed.** With the recogniser's server away, German speech got an empty transcript. With only Moonshine and `en,de`, it got nonsense. Both were whole, and stayed.

**Cause.** A draft stood in for the final reading with no mark, and one known language was enough.

**Fix.** Such a reading is `provisional`. Its line is shown, but its sound is owed, also if it gave no words, and a final reading replaces it. Until then the transcript is `lacking`, and `separate --transcript` exits with an error.

**Cost.** Drafts that stood on a slow machine are read again after the close. A stored line has one more field, which older ones lack. Meetings that 0.4 stored wrongly need Transcribe again.

**Test.** `tests/proxy/test_readings.py::test_sound_is_owed_until_a_final_recogniser_that_knows_its_languages_has_read_it`, and the next there.

**Rerun.** Both forms of the tester's script no longer showed it.
