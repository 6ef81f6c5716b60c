# F3: A double that no head had reported on stayed for ever

State: fixed

Found by: the review of 0b20f5c, in its part on the 1 dB promise.

**How it showed.** A talker spoke from a new place during a fault, and went home. The second stream was then silent through all their speech.

**Cause.** It had no voiceprint, so nothing could link or end it.

**Fix.** A stream with no voiceprint ends after 3 s of silence.

**Test.** `tests/dsp/test_talkers.py::test_a_double_that_no_head_reported_on_does_not_stay_for_ever`

**Cost.** If a fault loses every voiceprint, silent talkers change streams. On virtual time that showed when nodes rebooted one after another, and when the
coordinator came back at once with no gateway. The new streams were linked to the old.
