# SP6: A head's partner was never asked for a frame

State: fixed

Found by: a seeded test, after other changes had shifted its room's timing.

**How it showed.** A head skipped six frames that its partner had made, on a channel with no loss. Two came degraded.

**Cause.** After each request the gateway waits for a sign that no answer is queued: 5 ms of silence, or a keeper's answer to something later.
Light but steady traffic gave neither, until the frame was given up. The rule is older than the failure.

**Fix.** Just before the deadline, if the head has not answered and the stream's next frame has come, the gateway asks the partner without that sign.

**Cost.** At most one more request, and its answer, for a frame that was about to be degraded. It was not measured in real rooms.

**Test.** `tests/node/test_pair.py::test_the_gateway_asks_the_partner_for_a_frame_that_its_head_has_not_made`. Its room now has no degraded frame.

**Left.** For one of the two, the partner had been asked once, before it had made the frame. A real head remembers such a request, and the stubbed one does not. Mending that would shift many seeded rooms.
