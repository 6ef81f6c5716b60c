# N271: A node that came back while its talker spoke was taken for a microphone that drops out

State: fixed

Found by: a tester of N190's fix, with real processes.

**How it showed.** In a quiet room, a node that had been away for 90 s took 20 to 25 s to become its talker's reference again, not 3 s. No sound was lost.

**Cause.** Its noise floor had gone on rising, so at its return the floor became its talker's level. The fall at their first pause looked like a dropout, and that level was held for 30 s.

**Fix.** A node that is unheard for over 2 s is away. Its floor stands still. Like a new node, it must then be heard for 5 s before a fall counts as a dropout.
In that case the floor is now true throughout. The node is the reference after 14 or 15 s, of which its talker speaks for about 5: the tracker needs some hearings to rank it first again.

**Test.** `tests/dsp/test_levels.py::test_a_node_that_comes_back_while_its_talker_speaks_has_its_true_floor_at_their_first_pause`

**Cost.** A true dropout in those 5 s is undone in about 10 s, not at once, as in a node's first seconds ([N134](N134-a-dropout-lowers-the-floor.md)).
