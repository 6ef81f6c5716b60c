# GA5: A clip of lost sound is silence, and transcribing it again gives up its lines

State: fixed

Found by: a tester of the archive's fixes, on real processes

**How it showed.** A shared store lost one object. A clip of a line in it got 200, and was all silence.
**Transcribe again** was then accepted, and left one of eight lines. That transcript was marked `lacking`, but the lines had been all that was left of the sound.

**Cause.** `clips._answer` reads its frames with no `Missing`. And a new reading replaces the old lines whether or not it has their sound.

**Fix.** Such a clip is refused, as the tester's script then showed.

A line that is given up now stands, as a provisional one, until its sound has been read again. Of a line that lies across the edge of the loss, the new reading of its remaining sound is shown.

**Cost.** While a meeting is transcribed again, its old lines show until they are replaced.

**Test.** `tests/archive/test_absent_sound.py::test_a_clip_of_lost_sound_is_refused`,
`tests/proxy/test_crossing_transcripts.py::test_lines_that_an_earlier_run_stores_after_transcribing_again_are_given_up`
