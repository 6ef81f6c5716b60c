# N292: A faint room's plain frames went out undegraded, and broke the 1 dB promise

State: fixed

Found by: a tester of [O142](O142-a-noise-gate-degraded-most-frames.md)'s fix, with real processes.

**How it showed.** With the noise at -96 to -99 dBFS and no fault, 172 of 251 checked frames missed in 30 s. Before that fix it was 38 of 73.

**Cause.** That fix trusted the filter's estimate of a frame's noise. The estimate is a share of the frame's power, and is too high where the noise is 60 dB under the speech. So a faint room looked like an open gate.

**Fix.** It is undone. Where the floor is under -92 dBFS, every plain frame is degraded again. The misses that were left went with [N293](N293-the-codec-spoils-a-very-clean-microphone.md).

**Test.** `tests/dsp/test_guard.py::test_loud_speech_in_a_faint_room_is_faint_though_the_filter_puts_its_noise_higher`

**Cost.** O142 is open again.
