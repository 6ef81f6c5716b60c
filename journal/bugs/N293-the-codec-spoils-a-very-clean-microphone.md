# N293: The codec spoils the plain frames of a very clean microphone

State: fixed

Found by: a tester of [O142](O142-a-noise-gate-degraded-most-frames.md)'s fix, with real processes. It is older than that fix.

**How it showed.** In a calm room with `snr_db = 52`, and noise of -86 to -89 dBFS, 58 of 209 checked frames missed the 1 dB promise, by up to 6.5 dB. On virtual time it was 102 of 295. At `snr_db = 40` there was no miss.

**Cause.** The codec's largest size class holds a band whose rms is 1,024 steps, and for a louder one `encode` took a coarser step than it was asked for. A head did not look at the step of the frame that it had coded.
And it judged a faint room by its guard's floor alone, which was 16 to 24 dB too high for the first 10 s of a stream that began in speech.

**Fix.** A block with such a band is coded in two layers, so that only the size of a datagram limits its step. A plain frame is marked `coarse` if its coding and rounding together add over 13% to the noise floor.
That floor is the lower of the guard's and the one that the reference's node knows. Rooms of 8 nodes and 30 s, on virtual time, before and after; none had a ghost:

| `snr_db`, seed | Misses | `snr_checked` | Degraded, % | Gain, dB | kbps |
|---|--:|--:|--:|--:|--:|
| 46, 8502 | 36, 2 | 331, 354 | 7.9, 2.2 | 9.8, 9.9 | 945, 968 |
| 52, 4292 (the first case) | 102, 5 | 295, 270 | 3.8, 9.6 | 13.1, 13.0 | 879, 884 |
| 52, 8501 | 105, 2 | 377, 297 | 0.9, 19.5 | 7.6, 9.1 | 896, 901 |
| 64, 4292 | 83, 0 | 143, 44 | 51, 84 | 13.1, 13.0 | 876, 897 |

A first form skipped steps when two layers did not fit, and left some blocks up to 4.5 dB coarser than before; `tests/dsp/test_codec.py::test_a_second_layer_never_leaves_a_block_coarser_than_one_alone` shows that, and the tables are of that form.
Marking alone had degraded 37% of the first case's frames. The few misses that are left are [O240](O240-a-click-between-plain-frames.md)'s.
With both fixes, the first case as real processes missed 4 of 261 frames, with 16% degraded.
And eleven ordinary rooms of 12 nodes and 40 s were played in pairs (seeds 8900 to 8915). A desk's signal now fits more often, so fewer of its frames are degraded. The ghost is the same stream in both runs, but judged nobody's, which cost that room 3.8 dB.

| Rooms | Misses | `snr_checked` | Ghosts | Degraded, mean % | Gain, dB | kbps |
|---|--:|--:|--:|--:|--:|--:|
| Three with no loudspeakers | 0, 0 | 1,567, 1,569 | 0, 0 | 2.1, 2.0 | -0.07 ± 0.06 | 1,161, 1,161 |
| Eight with a desk feed | 6, 4 | 3,765, 4,128 | 0, 1 | 14.9, 5.8 | -0.35 ± 0.52 | 1,260, 1,273 |

**Test.** `tests/node/test_head.py::test_a_loud_vowel_at_a_very_clean_microphone_is_coded_finely_enough_to_go_out_undegraded`, the two after it,
and `tests/dsp/test_codec.py::test_a_band_that_is_far_above_the_step_does_not_make_the_step_coarser`.

**Cost.** The degraded frames and the airtime of the table. A node that has once been far quieter than its room, as behind a mute switch that hisses, has loud plain frames degraded until its floor has risen again.
Version 0.3 cannot decode a block of two layers, on the radio or on a disk. Blocks that it coded are read as before.
