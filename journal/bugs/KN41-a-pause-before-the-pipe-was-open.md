# KN41: A node that was paused before it had opened its pipe exited

State: fixed

Found by: the developer of [O141](O141-a-backlog-in-the-pipe.md).

**How it showed.** After a pause of 95 s, on virtual time, it exited with "the sound comes too fast". It was not run as a real process.

**Cause.** It counted the sound that was due from when it began to read.

**Fix.** If its process is over 5 s old by then, it counts from the start of that.

**Test.** `tests/devices/test_live_sound.py::test_a_node_that_was_frozen_before_it_had_opened_its_pipe_waits_too`

**Cost.** A node that starts slowly takes longer to refuse sound of too high a rate.
