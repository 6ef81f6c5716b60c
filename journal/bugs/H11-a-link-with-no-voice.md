# H11: Two streams were linked with no voice heard

State: fixed

Found by: the review of 0b20f5c, in its part on talkers.

**How it showed.** A new coordinator linked two neighbours as soon as the tracker joined their tracks.

**Cause.** An inherited stream counted as 5 s heard, even with no voiceprint.

**Fix.** An inherited talker is linked only once 2 s of their voice are known.

**Test.** `tests/dsp/test_talkers.py::test_two_inherited_streams_are_not_linked_before_any_voice_is_known`

**Cost.** Such a link comes 2 s of speech later.
