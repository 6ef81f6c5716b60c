# SP4: A radio dropout muted a known talker's remark

State: fixed

Also: WK14

Found by: a tester of speech, who played scripted remarks into a real venue. WK14 was found by a reader of the promises.

**How it showed.** With the radio cut for 1 s, a remark of 0.7 s was in history and not in the export, 6 times of 6. WK14: a frame that was lost in a rest went out as silence, not degraded.

**Cause.** The `active` of frames that no head had judged crept from the last judged value towards 0.5. From a rest it took 1.5 s to open the gate.

**Fix.** Such a frame has at least 0.5 at once, and is always a microphone. The rule for one silent frame is gone.

**Test.** `tests/gateway/test_rests.py::test_a_frame_that_is_lost_in_a_rest_is_a_microphone_and_passes_the_gate`. The find's script muted 0 of 4 votes with each of the seeds 7, 41 and 42.

**Cost.** Whatever is said in a dropout is in every talker's file, and so several times in the mix. One lost frame lets 64 ms of other voices into a resting stream.
