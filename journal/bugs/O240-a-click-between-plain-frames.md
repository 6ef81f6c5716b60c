# O240: A faint click between two plain frames cost a very clean microphone its 1 dB

State: partly fixed

Found by: tracing the misses that [N293](N293-the-codec-spoils-a-very-clean-microphone.md)'s fix left.

**How it showed.** In three rooms with `snr_db` of 46 and 52, 9 of 921 checked frames missed, by 1.1 to 1.8 dB. In eight of them the error lay at an edge of the frame.

**Cause.** A head takes the rumble out of each frame by that frame's own two blocks. Two such estimates differ where they meet, and the step is 55 to 75 dB under a voice.

**Fix.** Each frame's estimate starts where the last one ended, and settles in 16 ms. Those rooms now miss 4 of the same 921 frames, with the same gain and degraded frames, and no ghost.

**Open:** those four, whose microphones had 46 to 59 dB of SNR, miss by up to 1.8 dB. At 55 dB under a voice, several small errors count: what is left of this one, the resampler's at the top of the band,
which stood out in three of them, and the ringing of a degraded neighbour. No one cause was found.
An attempt failed: fading the two blocks out at their ends, in place of mirroring them,
took the frames with a harmful error from 25 to 6 at one microphone, and from 2 to 25 at another. An exact estimate of the rumble needs sound that has not yet been recorded.

**Test.** `tests/dsp/test_separator.py::test_a_passthrough_of_a_deep_voice_has_no_click_between_its_frames`.
The expected failure is `tests/dsp/test_separator.py::test_a_passthrough_of_a_deep_voice_is_exact_enough_for_any_microphone`.

**Cost.** None that was measured.
