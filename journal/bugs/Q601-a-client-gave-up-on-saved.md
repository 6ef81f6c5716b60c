# Q601: A client gave up on the `saved` of frames that were rescued late

State: fixed

Found by: [the audit with seed 460001](../promise-checks.md#seed-460001-with-sound-moving-to-the-store).

**How it showed.** A client never got the `saved` of the last 1,243 frames of five streams, which began in an outage of the archive.

**Cause.** A resuming client named at most 64 finished streams. When it dropped one that still lacked `saved`, it asked for those only if most other streams lacked theirs too. Otherwise it guessed that the frames were gone.
That seed wipes the gateway 35 s after the outage, pauses half the nodes for 274 s at the same moment, and goes on killing gateways. So frames can turn up after dozens of later streams. They were saved, and the client was not told.

**How sure that is.** The run's record is gone. Its faults did not bring the breach back, either on virtual time or as real processes, where the room had only 65 streams.
A smaller story does: every keeper is paused in an outage, the gateway is wiped, and 24 more gateways follow. The archive then had the `saved` of all 290 frames, and the client of none.
With four takeovers and a pause of 350 s it got them all, so the frames' age is not the cause. That story has no store. Why no client of the audit was told of the room's close is not known.

**Fix.** The client no longer guesses. It drops the streams that are saved, goes on naming up to 32 older ones that are not, and asks for any further ones with `unsaved=`. In that story it gets all 290.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_gets_the_saved_of_frames_that_are_rescued_after_many_later_streams`.
