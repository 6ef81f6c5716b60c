# Q17: Two stories left sound readable that an order had demanded

State: open

**How it showed.** In seed 60691 of [the stories](../life.md), 28 frames of a deleted meeting could be read from the archive. In seed 60714, a client got 3
frames of an erased talker's own stream.

**Cause.** Not traced. They may be two bugs, or mistakes of the oracle's. `python -m tests.life SEED` tells each.

**Fix.** None was tried: they were found last.

**Test.** `tests/life/test_life.py::test_a_story_that_once_left_ordered_sound_readable_keeps_every_promise`, which is expected to fail.

**Cost.** None so far.
