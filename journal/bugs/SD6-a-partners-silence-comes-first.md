# SD6: A partner's silence can take the place of its head's sound

State: open

Found by: tracing the misses of [stalled rooms](../covering-stalls.md#the-misses).

**How it showed.** In seven stalled rooms, 9 of 141 misses of the 1 dB promise were silent frames from the partner, where the stream's own head had chosen its microphone. Two more were filtered by the partner. All were in panel 710006, in streams whose talker was in doubt.
At acfed589 that room had 3 such misses among 24, and 2 more where the partner had filtered.

**Cause.** In a starved room both heads send each frame, and the gateway takes the first. Their windows differ, so their guards can choose differently.
A partner keeps back a degraded version, and sends a silent one at once. So its doubtful silence can replace a head's degraded frame, while its degraded frame never replaces a head's doubtful silence.

**Open.** A partner could keep back a silence whose risk is near the limit, or the gateway could wait a moment for the other version. Both cost frames that are on time, and neither was measured.

**Test.** `tests/gateway/test_open_bugs_of_pairs.py::test_a_frame_is_not_silent_if_one_head_has_found_that_too_risky` is an expected failure. It scripts the gateway's side, so a fix in the partner needs another test.
