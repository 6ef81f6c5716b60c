# O142: Behind noise gates most frames were degraded

State: fixed

Found by: a tester of U52's fix, on virtual time.

**How it showed.** With a gate on every microphone, 89% of the frames were degraded. In another room it was 62% with gates of 30 dB, and 30% with gates that close to silence, against 3% with none. The gain was the same.
A microphone that was faint for one second had the same effect on its own frames, for minutes.

**Cause.** A closed gate takes the noise floor under -92 dBFS. Every unfiltered frame was then judged too faint to bear rounding to 16 bits, though its gate was open and its noise as usual.

**Fix.** The frame's own noise, as the filter estimates it, must be that faint too. Those rooms now have 12% and 10% degraded. The rest is not traced: frames in which a gate closes are still faint, or lack their reference.
In four rooms whose microphones really were too faint, at most 3 more frames in 100 went out undegraded, and none broke the promise of 1 dB.

**Test.** `tests/dsp/test_guard.py::test_a_plain_frame_with_noise_of_its_own_is_not_faint_because_a_gate_was_closed_before`

**Cost.** In such a faint room, the promise of those frames rests on the filter's estimate of their noise.
