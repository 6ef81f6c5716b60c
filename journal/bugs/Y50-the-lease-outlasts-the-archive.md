# Y50: Frames that are published as the archive fails may have one copy

State: fixed

Found by: not recorded; it showed after C7's fix, and was mended in [the attack on that fix](../attacks.md#frames-that-are-stored-early-and-the-archives-lease).

**How it showed.** A gateway had one node, and so published on the archive's lease. Two servers were paused, and 1.1 s later it was wiped. The frames of the 0.8 s after the
pause never reached the archive. Five of them had left over 1 s before the wipe, so no checker excuses them. None had been called saved.

**Cause.** [C7](C7-A6-frames-wait-for-the-lease.md)'s fix. A lease lasts for up to a second after the last answer, whoever gave it. Before, all the frames of such a fault were withheld.

**Fix.** While only the archive renews the lease, each frame is stored before it leaves, and neither a frontier nor an `end` passes one that waits. Only [the loss of all those disks](Y72-frames-with-no-keeper-go-with-every-disk.md) can then take it.
The first attempt held plain frames too. The explorer showed that one then leaves late and not degraded if the archive stalls, and it cannot be changed once it may be stored. So those frames are all fallbacks.

Keepers are polled 0.4 s before their lease ends. Polling only afterwards degraded frames every second while none was sent to them, as in an erased span.

**Test.** `tests/gateway/test_lease.py::test_frames_that_an_unheard_gateway_publishes_as_the_archive_fails_outlive_its_disk` and
`::test_a_frame_that_waits_for_a_slow_archive_is_degraded_and_comes_before_its_streams_end`.

**Cost.** From a second after two keepers last heard the gateway, its frames are degraded, as they were before C7's fix, but on time. In six stubbed rooms whose gateway was unheard for 6 s, with 2% loss,
993 of 1,126 frames were degraded, where 298 had been. 364 were late, where 282 had been, all behind lost slots. With one node left, 42 were late, and 47 before.
Each frame waits for the archive, whose answer takes 5 ms there. With real servers, 86 of 86 were on time. An answer that takes over 60 ms makes them late.
