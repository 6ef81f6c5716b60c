# N190: A node that was off for over a minute is taken for a dropout when it is back

State: open

Found by: a tester of N134's fix, with real processes.

**How it showed.** A talker's nearest node was off for 90 s. In two runs it was their reference again about 45 s after its boot, and a second such node was not yet after 55 s. Their streams went on from the next microphones.
It took about 12 s with N134's fix undone, and 9 s after an absence of 40 s.
With the library, two of five microphones gave digital silence for 156 s. A talker who then began beside them had 1.5 and 3.9 dB less than without that fix in two rooms, and 12 dB more in a third.

**Cause.** A floor rises by 0.4 dB a second even while its node is not heard. After 63 s, its fall at the node's return is over 25 dB, which [N134](N134-a-dropout-lowers-the-floor.md)'s fix takes for a dropout.
The tracker is then given the risen floor for 30 s, and so takes what that node hears for noise.

**Fix.** None has been tried. A fix is left to try: in `LevelHistory`, let no floor rise while its node is not heard, or note no dropout in a node's first windows after a gap.

**Test.** The last case of `tests/dsp/test_levels.py::test_a_node_that_was_not_heard_for_a_while_has_its_true_floor_when_it_is_back` is expected to fail.

**Cost.** None so far.
