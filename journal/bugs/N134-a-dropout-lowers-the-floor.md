# N134: One microphone that was faint for a second took away the gain of all talkers

State: partly fixed

Found by: a tester of U52's fix, with the library.

**How it showed.** One of five microphones was 50 dB fainter for 1 s, as with a mute switch or a loose plug. In the next 8 s, the two talkers of `Pipeline` had an SNR of 0.9 and 0.0 dB, in place of 12.2 and 14.0. They had not recovered 50 s later.

**Cause.** A node's noise floor falls at once, and rises by 0.4 dB a second. The detection net is told each node's level above its floor, so it took that node for much the clearest. The coordinator runs the same code.

**Fix.** A floor that falls by 25 dB more than the room's, within 2 s, shows a dropout. The net is given the old floor for up to 30 s, and the floor is put back once the node has been as loud as before for 2 s.
That case now has 11.6 and 13.4 dB. In a second room, `separate` had 9.3 dB for one talker, against 17.3 with no dropout and -2.3 at the best microphone; what costs that is not known. It was not measured on real nodes.

**Open:** a dropout of under 25 dB still lowers the floor, and one of 20 dB took one talker's gain in one room. So does one in the first 5 s that a tracker hears of a node, and one of over 30 s does for 2 s after its end. Those cannot be told by
levels alone from a near talker's pause, or from a gain that was turned down. A fix is left to try: train the net on rooms with dropouts.

**Test.** `tests/offline/test_library.py::test_a_microphone_that_is_faint_for_a_second_takes_no_gain_from_the_talkers_afterwards`, and `tests/dsp/test_levels.py`.
The expected failure is `tests/dsp/test_levels.py::test_a_node_has_its_old_floor_at_once_after_any_dropout`.

**Cost.** A microphone whose gain is turned down by over 25 dB counts for little in the tracker for 30 s.
