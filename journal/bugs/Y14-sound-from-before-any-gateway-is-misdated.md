# Y14: Sound from long before a time base's first gateway is misdated

State: open

**How it showed.** In lasting seed 744043 every node rebooted, and no gateway came for 19 minutes. The first frames that it then fetched were dated 72 ms
wrong, or 65 ppm of their age. 0b20f5c fetched none of those 19 minutes (C13), which was worse.

**Cause.** By reading: a gateway corrects the far past for room time's rate only by a moment that a predecessor dated, and no gateway had seen this time
base. Nodes that boot with no gateway listen only in the lab, or if they are set to listen from boot.

**Fix.** None was tried. Left to try: measure room time's rate against the gateway's clock before dating the far past.

**Test.** The expected failure `tests/lab/test_fuzz.py::test_sound_from_long_before_the_first_gateway_of_a_time_base_is_dated_truly`.

**Cost.** None.
