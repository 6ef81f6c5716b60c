# E12: A node that was paused for over 5 s could exit when it resumed

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** It struck 1 of 9 paused nodes.

**Cause.** The node read before the thread that listens had run, and took the pause for the end of the sound.

**Fix.** Time in which the node did not read does not count.

**Test.** `tests/devices/test_live_sound.py::test_a_node_that_was_paused_does_not_take_its_sound_to_have_ended`

**Cost.** None.
