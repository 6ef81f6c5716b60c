# U51: A reference whose card had stopped kept its place

State: fixed

Found by: not recorded.

**How it showed.** In a room of 14, a reference's card stopped in mid-speech. Its talker's frames were degraded from then on, and the room's gain fell from 11.1 dB to 4.0.
A real node exits after 5 s with no sound, but one that withholds doubtful samples stays for a minute.

**Cause.** Even an empty batch of sketches shows that a node lives, and the groups were made of all that live.

**Fix.** A node that sends two empty batches in a row, while most have sound, is left out of the groups until it has sound again. That room then has 9.8 dB.
A batch that gives only a level, as in a jam, counts as sound. At first it did not, so the first node to shed its sketches was left out, and a card that stopped in a jam was not.

**Test.** `tests/node/test_coordinator.py::test_a_reference_whose_card_stops_is_replaced_unless_the_whole_room_is_silent`, and the one after it.

**Cost.** A node that withholds its sound for over half a second causes a new plan.
