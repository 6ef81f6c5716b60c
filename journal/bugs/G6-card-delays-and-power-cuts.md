# G6: Late cards lost their delays in a power cut

State: fixed

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** In a room of late cards every node rebooted. For 4 s the same streams were up to 73 ms out, and jumped five times.

**Cause.** Delays were only in memory, and streams go on before the next survey.

**Fix.** A node keeps its delay on its disk with the meeting's id, and recalls it only in that meeting. The gateway, which hears every node's delay, keeps them for the meeting too, and tells a node
as soon as it asks the time, which is before it can give any sound. No stream outlasts a meeting, so a wrong delay need not either. Frames are then as near their time as before the cut.
One datagram serves all who ask: at first each had its own, and 60 nodes that waited out a queue drew 600 a second into it.
If the gateway's memory goes with every disk, so does room time, and the room is surveyed as at its start ([G10](G10-missed-card-delays.md)).

**Test.** `tests/lab/test_sound.py::test_late_cards_are_still_allowed_for_after_a_power_cut`, `tests/node/test_card_delay.py` and `tests/gateway/test_card_delays.py`

**Cost.** Format: the file `card-delay`, on nodes with late cards only. Protocol: nodes take `CardDelays` from the gateway; older ones ignore it. Within a meeting, a power cut no longer clears a wrong delay.
