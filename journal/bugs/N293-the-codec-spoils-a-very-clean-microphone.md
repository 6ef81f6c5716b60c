# N293: The codec spoils the plain frames of a very clean microphone

State: open

Found by: a tester of [O142](O142-a-noise-gate-degraded-most-frames.md)'s fix, with real processes. It is older than that fix.

**How it showed.** In a calm room with `snr_db = 52`, and noise of -86 to -89 dBFS, 58 of 209 checked frames missed the 1 dB promise, by up to 6.5 dB. On virtual time it was 102 of 295. At `snr_db = 40` there was no miss.

**Cause.** It is the system's, and not the checker's. The error of those frames is white, and about 57 dB under the frame at any level. The codec's largest size class holds a band whose rms is 1,024 steps, and for a louder one `encode` takes a coarser step than it was asked for.
A member notices that, and does not call its signal fine. A head does not look at the step of the frame that it has coded.

**Fix.** None yet. A fix is left to try, and a trial of it worked: the head marks a plain frame `coarse` if its step is over 1.25 times the reference's floor. That left 4 misses of the 102, and 37% of the frames were degraded where 4% had been, at the same gain.
The floor must be the one that the reference's node knows, which for another node shows in the step of its signals. By the guard's floor alone, 54 misses were left.
The rule marked none of 1,839 plain frames in four short real-day rooms. It has not been tried on a whole day, or under faults, where a dropout or a node that has just booted can make the floor seem too low.
More size classes would spare the degraded frames, as far as a datagram allows, and would change the protocol.

**Test.** `tests/node/test_head.py::test_a_plain_frame_is_marked_if_coding_has_cost_it_a_decibel` (an expected failure at 60 dB; it passes at 40).

**Cost.** None.
