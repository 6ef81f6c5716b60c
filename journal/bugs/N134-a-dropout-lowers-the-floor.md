# N134: One microphone that was faint for a second took away the gain of all talkers

State: partly fixed

Found by: a tester of U52's fix, with the library.

**How it showed.** One of five microphones was 50 dB fainter for 1 s, as with a mute switch or a loose plug. In the next 8 s, the two talkers of `Pipeline` had an SNR of 0.9 and 0.0 dB, in place of 12.2 and 14.0. They had not recovered 50 s later.

**Cause.** A node's noise floor falls at once, and rises by 0.4 dB a second. The detection net is told each node's level above its floor, so it took that node for much the clearest. The coordinator runs the same code.

**Fix.** A floor that falls by 25 dB more than the room's, within 2 s, shows a dropout. The net is given the old floor for up to 30 s, and the floor is put back once the node has been as loud as before for 2 s.
That case now has 11.6 and 13.4 dB. In a second room, `separate` had 9.3 dB for one talker, against 17.3 with no dropout and -2.3 at the best microphone; what costs that is not known. It was not measured on real nodes.

A dropout that is shallower, or in a node's first 5 s, is mended later: a floor is raised once its node has stayed 10 dB above it for 8 s, beyond the room's own rise.
In 12 rooms with a dropout at 2 s, the talkers' SNR from 20 s on was 2.3 dB, and is now 17.6, against 18.6 with none. One of the 24 talkers still had only 4 dB.
With no dropout this rule never acted, in those 12 rooms or in 21 real ones of a minute, 5 of them with a desk.

**Open:** after such a dropout the floor is wrong for 8 s, and after one of over 30 s for 2 s. An attempt at a shorter wait failed: sound microphones stayed up to 21 dB above their floors for 2 s, and 16 dB for 4 s or 6 s.
No rule on levels can act at once, since a near talker who goes on after a first pause has the same levels. The shipped net has not been trained on dropouts.

**Training on dropouts helps, but those weights are not shipped** (5b544c5d, reverted). The detection net was fine-tuned for 600 steps on 24 plain rooms of 5 to 12 nodes, each also with dropouts in its sketches.
A control had the same steps and rooms with no dropouts. The figures are the talkers' mean SNR in `Pipeline` from 8 to 16 s, in dB, in fresh rooms on LibriSpeech. A talker who is not found counts as 0.

| Rooms | Shipped | Tuned on dropouts | Control |
|---|--:|--:|--:|
| 12 plain ones (26 talkers), no dropout | 17.4 | 17.8 | 17.8 |
| The same, one node 50 dB down from 2 to 3 s | 5.9 | 16.4 | 15.0 |
| The same, 20 dB down from 7 to 8 s | 17.2 | 17.6 | 17.2 |
| 7 of 24 nodes (14 talkers), with clatter, and loudspeakers or music; no dropout | 15.7 | 14.6 | not run |

In the last row one talker lost 15.7 dB and another 6.5, so the net may have forgotten what the plain rooms lack. The control gained most of what the dropouts did, and why is not known.
The next step is to add dropouts to the rooms of `micmesh train tracker`, train both nets again in full, and compare them over a real day.

**Test.** `tests/offline/test_library.py::test_a_microphone_that_is_faint_for_a_second_takes_no_gain_from_the_talkers_afterwards`, and `tests/dsp/test_levels.py`.
The expected failure is `tests/dsp/test_levels.py::test_a_node_has_its_old_floor_at_once_after_any_dropout`.

**Cost.** A microphone whose gain is turned down by over 25 dB counts for little in the tracker for 30 s.
