# GA5: A clip of lost sound is silence, and transcribing it again gives up its lines

State: partly fixed

Found by: a tester of the archive's fixes, on real processes

**How it showed.** A shared store lost one object. A clip of a line in it got 200, and was all silence.
**Transcribe again** was then accepted, and left one of eight lines. That transcript was marked `lacking`, but the lines had been all that was left of the sound.

**Cause.** `clips._answer` reads its frames with no `Missing`. And a new reading replaces the old lines whether or not it has their sound.

**Fix.** Such a clip is refused, as the tester's script then showed.

**The fix to try** for the rest: keep the old lines of sound that the new reading lacks.

**Test.** `tests/archive/test_absent_sound.py::test_a_clip_of_lost_sound_is_refused`. The lines have none yet.
