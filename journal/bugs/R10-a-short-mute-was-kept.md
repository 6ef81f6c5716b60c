# R10: A mute that ended before its gateway was found silent was kept

State: fixed

Found by: [an attack on the fixes](../attacks.md#mutes-and-closes) of mutes and closes.

**How it showed.** On virtual time, a room was muted for half a second while its gateway was out of reach. What was said
meanwhile stayed in the archive.

**Cause.** The unmute took a stop that was under a second old for one that had been confirmed in time. The request had not
yet timed out.

**Fix.** A pause that ends unconfirmed is always erased.

**Test.** `tests/proxy/test_pauses.py::test_a_mute_that_ends_before_the_gateway_is_found_silent_is_erased`.

**Cost.** One more tombstone for such a pause.
