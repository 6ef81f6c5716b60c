# U6: A language with no model was stored as silence

State: fixed

Found by: [a trial of the transcripts](../breaking-the-transcripts.md).

**How it showed.** With only Moonshine, as when the hub cannot be reached, a German meeting's transcript was empty and whole. It stayed so once the models were there.

**Cause.** The recogniser gave no words, and sound with no words is stored as read.

**Fix.** A recogniser says whether it knows any of the meeting's languages. If not, nothing is stored as read, the transcript is `lacking`, the export's `MISSING.txt` names the cause, and `separate --transcript` refuses before it begins.

**Test.** `tests/proxy/test_second_thoughts.py::test_a_language_that_has_no_model_is_not_taken_for_silence`.

**Cost.** At such a proxy a transcript is `lacking` even if the sound that captioners left unread has no speech.
