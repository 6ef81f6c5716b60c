# O348: Nodes erased unsaved sound of a meeting whose opening had reached nobody

State: open

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** No gateway ran, and the nodes went on listening for an earlier meeting. A proxy with an old folder and no archive opened another, and answered 503.
When it had the archive again, the earlier meeting was unmuted. The next gateway had the nodes erase 31 s, which were said during the second meeting. None of it had been saved.

**Cause.** Most likely, the gateway leaves out an order to listen whose rank is too low. So it took the time from the earlier meeting's stop to its unmute for a pause.

**Fix.** None has been tried. A pause should end at the floor of any order to listen that was left out.

**Test.** The expected failure is `tests/life/test_life.py::test_nodes_keep_what_was_said_after_an_opening_that_reached_nobody`.
