# R15: A stop that was under 3 s late hid what had been said since its end

State: fixed

Found by: [an attack on the fixes](../attacks.md#mutes-and-closes) of mutes and closes.

**How it showed.** On virtual time, a mute took 2 s to reach the gateway, and was ended after 0.5 s. Clients were sent a
`gap` for saved frames from after the unmute. This is the rest of R1.

**Cause.** Any stop that was under 3 s old made the gateway withhold all that followed it, which replaces those frames in its
memory.

**Fix.** A stop withholds only if the gateway has no frame of its own from after the order was sent. It ends the streams in
any case. The proxy then sends it again at once, if it still holds.

**Test.** `tests/proxy/test_pauses.py::test_a_mute_that_comes_just_after_its_end_hides_nothing_that_was_said_since` and
`tests/proxy/test_pauses.py::test_a_mute_that_was_slow_on_its_way_is_withheld_by_the_time_that_it_is_answered`.

**Cost.** A mute that is slow on its way takes a second request. A late stop still silences the nodes until the unmute comes.
