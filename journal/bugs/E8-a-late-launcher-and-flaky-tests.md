# E8: A launcher that rejoined late hung, and four tests failed on a busy machine

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** Beside busy loops, four tests failed now and then. One hung, since its second launcher started after the run was over.

**Cause.** `_learn_start` waited for ever for a machine that had left. A launcher that got in at the last moment wrote a new manifest over its own. One test waited for the wrong log line, and `Client` gave a clip 5 s though it reads the archive. The fourth was [L2](L2-late-senders-taken-for-a-queue.md).

**Fix.** A launcher that rejoins waits only until the run's end, exits with an error, and keeps its part. The split room's test has 50 s of sound, the other waits for the proxy's own URL, and a clip has no limit, like an export.

**Test.** `tests/lab/test_machines.py::test_a_machine_that_is_too_slow_to_rejoin_says_so_and_keeps_its_part`

**Cost.** One test takes 30 s longer.
