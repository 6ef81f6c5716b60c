# O141: A pipe's backlog ended a node, or passed for new sound

State: fixed

Found by: a machine that froze for 95 s in CI, and then real processes that were stopped for as long.

**How it showed.** Five nodes were paused with their pipes as they started. When the pipes made up for the pause, all exited with "the sound comes too fast".
Nodes that were already serving lived, but every 1.5 s they took a piece of the backlog for the present. On virtual time those pieces were up to 93 s old.

**Cause.** A starting node judged the rate over eight seconds, and not by how much sound was due. A serving one took any error that lasted 1.5 s for dropped samples, and numbered them anew.

**Fix.** Sound that is behind and gaining is a backlog. It causes no slip, and does not count towards the minute of doubt. Sound is too fast only once there is more of it than time has passed.

**Test.** `tests/devices/test_live_sound.py::test_a_node_that_was_frozen_with_its_pipe_waits_for_it_to_catch_up_and_gives_no_old_sound_as_new`

**Cost.** A node gives no sound until its pipe has caught up. A pause before the program has opened its pipe is not known to it, so that backlog can still end it.
