# GF1: Two `groups` events could go out with no frame between them

State: fixed

Found by: a test on virtual time, after other changes had moved its timing

**How it showed.** With the archive's servers paused and heads dying, a client got `groups` twice in 90 ms and then a frame. A client that resumes by frames alone could not have been told which of the two it had seen.

**Cause.** The publisher forgot that a frame had gone out only in a step in which a `groups` event was still being stored. The archive answered in 4 ms, before any such step.

**Fix.** It also forgets when it hands the event over.

**Test.** `test_a_frame_goes_out_between_any_two_groups_events_also_while_frames_or_the_archive_are_held_up` in `tests/gateway/test_saving.py`.
