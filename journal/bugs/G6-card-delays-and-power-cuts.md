# G6: Late cards lost their delays in a power cut

State: partly fixed

**How it showed.** In a room of late cards every node rebooted. For 4 s the same streams were up to 73 ms out, and jumped five times.

**Cause.** Delays were only in memory, and streams go on before the next survey.

**Fix.** A node keeps its delay on its disk with the meeting's id, and recalls it only in that meeting. No stream outlasts a meeting, so a wrong delay
need not either. Frames are then as near their time as before the cut; the survey's own error can still make a stream jump
([G10](G10-missed-card-delays.md)). **Open:** nodes whose disks are all wiped too. Left to try: the gateway, which hears every node's delay, could
tell them before it fetches anything.

**Test.** `tests/lab/test_sound.py::test_late_cards_are_still_allowed_for_after_a_power_cut`, whose case `empty` is the expected failure;
`tests/node/test_card_delay.py`

**Cost.** Format: the file `card-delay`, on nodes with late cards only. Within a meeting, a power cut no longer clears a wrong delay.
