# Y50: Frames that are published as the archive fails may have one copy

State: open

**How it showed.** A gateway had one node, and so published on the archive's lease. Two servers were paused, and 1.1 s later it was wiped. The frames of the 0.8 s after the
pause never reached the archive. Five of them had left over 1 s before the wipe, so no checker excuses them. None had been called saved.

**Cause.** [C7](C7-A6-frames-wait-for-the-lease.md)'s fix. A lease lasts for up to a second after the last answer, whoever gave it. Before, all the frames of such a fault were withheld.

**Fix.** None has been built, since it was found last. It is the archive's form of the second after a gateway loses its keepers. Left to try: while only the archive renews
the lease, publish no frame until the ones before it are stored, which would leave one slot exposed. To leave none, each frame must wait for the archive's answer.

**Test.** `tests/gateway/test_lease.py::test_frames_that_an_unheard_gateway_publishes_as_the_archive_fails_outlive_its_disk`, an expected failure.

**Cost.** None so far.
