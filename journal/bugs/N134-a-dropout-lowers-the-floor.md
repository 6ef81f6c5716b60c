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

**A second training, on the whole mix of rooms, is not shipped either** (e002823f, reverted). `micmesh train tracker` now puts dropouts into 30% of its rooms.
Its full run is 1,200 rooms of 80 s, some 50 core-hours, and was not made. What was tried is under 2% of that sound, in 15 minutes on 4 cores (`benchmarks/dropout_tuning.py`):

- 68 of its rooms, of 24 s each (seeds from 135000), each whole and twice with fewer nodes, and each of those with and without dropouts: 30,587 windows and 101,366 detections.
- 5,000 steps of 80 windows at a rate of 0.0004, from the shipped weights. Only the detection net was trained. A run at 0.0015 ended at the same loss, and was not compared.
- Its targets were the shipped net's own answers, given each node's true floor. That holds it to what it knew where there is no dropout.

The rooms are fresh, and the measure is the same. The change is the mean over talkers, in pairs, with its standard error.

| Rooms | Shipped | Tuned | Change |
|---|--:|--:|--:|
| 12 plain ones (26 talkers), no dropout | 16.7 | 16.7 | 0.00 ± 0.01 |
| The same, one node 50 dB down from 2 to 3 s | 10.1 | 15.0 | +4.9 ± 1.3 |
| The same, 20 dB down from 7 to 8 s | 15.7 | 16.4 | +0.7 ± 0.5 |
| 72 of 24 nodes (139 talkers), with clatter, and loudspeakers or music; no dropout | 16.5 | 16.3 | -0.25 ± 0.15 |
| The first 24 of those (44 talkers), one node 50 dB down from 2 to 3 s | 12.2 | 15.4 | +3.2 ± 1.1 |

With no dropout, the first 24 hard rooms changed by -0.37 ± 0.29 dB, so 48 more were added. The median talker did not change, but three lost 17.0, 10.4 and 5.6 dB, and none gained more than 3.1.
Those three were not traced, and may be chance. Rooms with no dropout are the usual ones, so the shipped weights stay.
What is left to try is the full training of both nets, compared over a real day.

**Test.** `tests/offline/test_library.py::test_a_microphone_that_is_faint_for_a_second_takes_no_gain_from_the_talkers_afterwards`, and `tests/dsp/test_levels.py`.
The expected failure is the last case of `tests/dsp/test_levels.py::test_a_node_has_its_old_floor_at_once_after_any_dropout`.

**Cost.** A microphone whose gain is turned down by over 25 dB counts for little in the tracker for 30 s.

**A later attempt to ship e002823f's weights failed.** With them, the talker of `tests/node/test_places.py::test_a_talker_who_walks_keeps_the_stream_and_the_ranking_follows` gets a second stream. That is a wrong answer, where this bug costs only gain. It was not traced.

**A rule on levels can act at once after all.** Every node hears a near talker pause, and only one has a dropout. So a fall of 15 dB now counts, even in a node's first 5 s, if the room's floor fell by under 3 dB.
And a node that is as loud as before has its old floor, however long it was faint. The measure is as above, with the voices for development (seeds from 8900 and 138900).

| Before, and after | No dropout | 50 dB down from 2 to 3 s | 20 dB down from 7 to 8 s |
|---|--:|--:|--:|
| 12 plain rooms (28 talkers) | 18.8, 18.8 | 10.6, 16.6 | 17.9, 18.7 |
| 10 hard ones (23 talkers) | 15.7, 15.7 | 13.5, 16.2 | 16.3, 15.6 |

With no dropout, no talker's figure changed at all. In the hard rooms one talker lost 10 dB after the early dropout, and one 19 dB after the shallow one. Neither was traced.
Still open are a fall of under 15 dB, and a node that begins in a dropout, or has one as it returns.
