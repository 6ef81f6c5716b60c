# H9: `micmesh listen` stopped at a plain link, and exited with 0

State: fixed

Found by: the review of 0b20f5c, in its part on talkers.

**How it showed.** After a takeover in doubt, a hole or a split, the talker went on and `listen` had ended.

**Cause.** It took the `end` of a stream for the talker's.

**Fix.** `OneTalker` follows the plan id through its streams, in order of time. `listen` stops when a plan no longer has the talker, or 15 s after their
last stream has ended. If sound came too late for its place, it says so and exits with an error.

**Test.** `tests/client/test_takeovers.py::test_listen_goes_on_after_a_takeover_whose_frontier_was_in_doubt`, and the four after it.

**Cost.** After a mute, or while the archive is away, `listen` exits 15 s later than it did.
