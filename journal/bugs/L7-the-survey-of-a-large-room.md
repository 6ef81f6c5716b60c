# L7: The survey of sound cards held up a large room's coordinator

State: fixed

Found by: the review of 0b20f5c, as a lead from its part on crashes.

**How it showed.** One step took 0.14 s at 60 nodes, and 3.3 s and 1 GB at 250. A coordinator that is busy for 0.9 s stands down.

**Cause.** Every pair of nodes was compared at once.

**Fix.** A room is surveyed in turns of at most 96 nodes. Rooms of up to 64 are surveyed as before.

**Test.** `tests/node/test_card_survey.py::test_the_largest_room_is_surveyed_in_turns_that_are_short_enough_for_a_coordinator`. It counts nodes; no whole room of 250 was run.

**Cost.** 250 nodes take up to seven turns, each of about 3 s of sound. Where cards are late, a node is unused until its turn.
