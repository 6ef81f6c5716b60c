# N190: A node that had been off for over a minute was taken for a microphone that drops out

State: fixed

Found by: a tester of N134's fix, with real processes.

**How it showed.** It took over 40 s to become its talker's reference again. No sound was lost.

**Cause.** An absent node's noise floor goes on rising. Its fall at the node's return looked like a dropout, so the floor was held far too high for 30 s.

**Fix.** A fall counts only from a floor that the node had while it was heard.

**Test.** `tests/dsp/test_levels.py::test_a_node_that_was_not_heard_for_a_while_has_its_true_floor_when_it_is_back`

**Cost.** None.
