# O240: A faint click between two plain frames cost a very clean microphone its 1 dB

State: partly fixed

Found by: tracing the misses that [N293](N293-the-codec-spoils-a-very-clean-microphone.md)'s fix left.

**How it showed.** In three rooms with `snr_db` of 46 and 52, 9 of 921 checked frames missed, by 1.1 to 1.8 dB. In eight of them the error lay at an edge of the frame.

**Cause.** A head takes the rumble out of each frame by that frame's own two blocks. Two such estimates differ where they meet, and the step is 55 to 75 dB under a voice.

**Fix.** The rumble is taken out by one FIR filter of 1,025 taps, which reaches exactly to the ends of the head's two blocks. It is the same for every frame, so no step is left,
and its error on a deep voice is under -71 dB. It replaced an earlier fix, which bent each frame's estimate to meet the last, and had taken those rooms to 4 misses.
It was a wrong guess that an exact filter needs sound that has not yet been recorded. A degraded frame keeps the old estimate, since stored frames must decode as they did.

**Open:** the exact filter did not lower the misses, so the rumble is no longer their cause. Five rooms of 8 nodes and 30 s, with `snr_db` of 46 to 52, on virtual time:

| | Misses | `snr_checked` | Degraded, mean % |
|---|--:|--:|--:|
| 419c8d74 | 7 | 1,471 | 12.0 |
| The FIR filter | 8 | 1,472 | 11.9 |
| And a passthrough is degraded from about 51 dB above the floor (11403372) | 4 | 921 | 38.7 |

Marking took 37% of the frames out of the promise, and the rest still missed 1 in 230, against 1 in 184. So it was taken back.
Of the eight misses, three follow a filtered frame whose error is 30 dB greater and rings into them, and two follow silence. Three lie among other passthroughs, and were not traced. They miss by up to 6 dB more than the promise allows.

**Test.** `tests/dsp/test_separator.py::test_a_passthrough_of_a_deep_voice_has_no_click_between_its_frames`, and the one after it.
The expected failure is `tests/dsp/test_guard.py::test_a_very_clean_passthrough_keeps_its_1_db_after_a_filtered_frame`.

**Cost.** The filter lets more of 30 to 50 Hz through: it is 17 dB down at 40 Hz. No figure changed for that.

**Later,** a passthrough was marked as degraded if the frame before it, filtered or silent, has a foretold error of over 25 dB above its microphone's floor. That test now passes.
Three rooms with `snr_db` of 46 and 52 had 12% of degraded frames, from 9%, at the same gain. They had one miss with that and without, so they show only its cost.
An error that the net does not foretell still rings, which is that test's second case, an expected failure.

**Later still, the misses among other passthroughs were traced, and the rumble was their cause after all.** They were 22 of 24 in six rooms (seeds 8701 to 8706, `snr_db` of 46 and 52). In the 20 that were examined, the excess lay mostly under 190 Hz.
What a voice has at 50 to 70 Hz is taken out with the rumble, and the checker's band still counts that at -45 dB. A head now measures what it took out, and marks the frame if so much of that matters beside the microphone's noise.
It also reckons ringing from all that the filter took out of the frame before, so that test's second case passes.

Those rooms went from 24 misses in 1,834 frames to 3 in 1,664, and from 14% of degraded frames to 20%, with no loss of gain. They were the rooms that showed the cause.
The test is `tests/dsp/test_separator.py::test_a_very_clean_passthrough_is_marked_if_it_has_lost_a_plosives_thump`. Two of the three lie beside a fallback, which no head knows of.
That is the expected failure `tests/dsp/test_guard.py::test_a_very_clean_passthrough_keeps_its_1_db_before_a_fallback`, and nothing was tried for it.
