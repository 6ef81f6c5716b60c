# R90: A listener lost others' late speech while an erased talker was searched for

State: fixed

Found by: the stubbed audit, and the second reading of the tests that the orders changed. No release had it.

**How it showed.** A talker was erased while the gateway fetched an outage. Live clients got an `unsure` gap for every late frame, though the archive was up and the search took 2 s.
The stubbed audit's seed 1 had 880 such gaps over all its readers, and none at 419c8d74. History had the frames.

**Cause.** [Orders as facts](../orders.md) first made no client wait, and [N117](N117-a-late-frame-stopped-the-present.md)'s test was replaced by one that expected the gap.

**Fix.** Late frames wait for the search again, for up to 15 s and while the archive is up. Teaching the audit to excuse the gap was rejected: the documents promised the wait.

**Test.** `tests/gateway/test_door.py::test_a_listener_gets_every_late_frame_that_an_erasure_spares_and_no_other`, which got 1 of its 9 frames before the fix.
