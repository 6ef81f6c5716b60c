# O142: Behind noise gates most frames were degraded

State: open

Found by: a tester of U52's fix, on virtual time.

**How it showed.** With a gate on every microphone, 89% of the frames were degraded. In another room it was 62% with gates of 30 dB, and 30% with gates that close to silence, against 3% with none. The gain was the same.
A microphone that was faint for one second had the same effect on its own frames, for minutes.

**Cause.** A closed gate takes the noise floor under -92 dBFS. Every unfiltered frame is then judged too faint to bear rounding to 16 bits, though its gate is open and its noise as usual.

**Fix.** An attempt failed, and was undone. It asked that the frame's own noise, as the filter estimates it, be that faint too, and those rooms had 12% and 10% degraded.
But a room that really is faint then broke the 1 dB promise in most of its plain frames ([N292](N292-faint-frames-went-out-undegraded.md)). A needless `degraded` is the lesser harm.
A fix is left to try: tell a gate by the step with which it closes, and take the floor from just before that.

**Test.** `tests/dsp/test_guard.py::test_a_plain_frame_with_noise_of_its_own_is_not_faint_because_a_gate_was_closed_before` (an expected failure).

**Cost.** None.
