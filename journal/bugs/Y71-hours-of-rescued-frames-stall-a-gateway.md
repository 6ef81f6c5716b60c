# Y71: Hours of rescued frames stall a gateway that has no keepers

State: fixed

Found by: [an independent attack on the fixes](../attacks.md#frames-that-are-stored-early-and-the-archives-lease) of B13 and C7.

**How it showed.** A writer was given two hours of one talker's frames, as a successor takes them up after a room has had only one node for that long.
Each request to the archive then took 236 ms of the gateway's only thread, and one is due every 0.3 s.

**Cause.** Since [B13](B13-A3-live-frames-in-a-jam.md)'s fix nothing bounds the rescued frames, and each request asked of every one whether two keepers had it.

**Fix.** It asks that of the first 2,048, which are the ones that keepers are given first. The request takes 10 ms.

**Test.** `tests/gateway/test_safeguards.py::test_hours_of_rescued_frames_that_wait_for_keepers_do_not_hold_up_a_request`

**Cost.** None was measured. Frames that wait for keepers are still all in the gateway's memory.
