# R30: Nodes denied sound that was only held up, and it was never fetched

State: fixed

Found by: an attack on the fixes of mutes and closes, which saw it; [a later attack](../attacks.md#the-attackers-own-fixes) traced it.

**How it showed.** With real processes on a busy machine, 0.3 s was in no stream, eight seconds after a split had healed. Both streams stalled for 3 s and
stepped over the same four slots, and no node logged a slip. On virtual time, sound that reached every node 0.5 s late left `lost` frames, or such a hole if one node
was silent. That breaks P23 and P41. The record of the real run has no datagrams, so that this was its cause is inferred from those signs.

**Cause.** A node said that it had never recorded any slot that was three slots old and not in its buffer, though its card had yet to deliver that sound.
The gateway never asks a node again for what it has denied.

**Fix.** A node denies only what lies before the last sound that its card has delivered, or is over 5 s old. A node whose card is silent for that long exits.

**Test.** `tests/gateway/test_owed_sound.py::test_sound_that_is_held_up_on_its_way_into_every_node_is_not_given_up`. The real run was not repeated.

**Cost.** While a talker's best node has a stalled card, a fallback may wait until that node has been asked four times. In one of eight such rooms,
64 of 570 frames then took up to 0.51 s, where one had taken 0.38 s. In the other seven none took over 0.35 s.
