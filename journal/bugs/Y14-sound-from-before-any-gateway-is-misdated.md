# Y14: Sound from long before a time base's first gateway is misdated

State: fixed

Found by: [an attack on the fixes](../attacks.md#takeovers-and-owed-sound) of takeovers and owed sound.

**How it showed.** In lasting seed 744043 every node rebooted, and no gateway came for 19 minutes. The first frames that it then fetched were dated 72 ms
wrong, or 65 ppm of their age. 0b20f5c fetched none of those 19 minutes (C13), which was worse.

**Cause.** A gateway corrects the far past for room time's rate only by a moment that a predecessor dated, and no gateway had seen this time base. So it went by the first guess of a clock that was just set.
Nodes that boot with no gateway listen only in the lab, or if they are set to listen from boot.

**Fix.** If nothing dates a stream's start that is over two minutes ago, its talker goes live at once, and the past is owed to a linked stream. That waits until the gateway has followed room time for 25 s.
A clock now counts back into the far past by its best estimate of the drift, where it took its oldest, with the slew of that moment.

**Test.** `tests/lab/test_fuzz.py::test_sound_from_long_before_the_first_gateway_of_a_time_base_is_dated_truly`.

**Cost.** That sound comes 25 s later. If the gateway dies meanwhile, its successor waits as long again ([X12](X12-a-successor-dated-by-a-fresh-clock.md)).
