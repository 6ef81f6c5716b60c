# G7: A frame that was sent ahead could end in a click

State: fixed

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** One frame in 6,193 matched its microphone by only 11.5 dB, and ended in a step of 4% of full scale.

**Cause.** A frame's high-pass looks half a block ahead. For a copy that is sent as soon as it is recorded, that sound was made up by mirroring. Such
copies were asked for when a stream opened, and kept when the whole one came.

**Fix.** The sequel is now predicted (Burg's method), which makes the worst hundredth of frames 5 to 15 dB truer, by the voice. And such a copy is
used only as a last resort. No prediction foresees an onset, so a copy is still not exact.

**Test.** `tests/node/test_capture_gaps.py::test_a_frame_that_is_sent_before_its_sequel_is_recorded_ends_in_no_click`,
`tests/gateway/test_old_sound.py::test_a_frame_that_was_sent_before_its_sequel_was_recorded_is_only_a_last_resort`

**Cost.** A stream opens up to 64 ms later. An early copy takes its node about 1.3 ms more, once a slot while one or two talkers speak.
