# R52: A gateway's wrong clock made the nodes erase a whole outage

State: fixed

Found by: [a hunt for lost and repeated speech](../attacks.md#lost-and-repeated-speech) in stubbed rooms.

**How it showed.** In a stubbed room a gateway was off for 25 s, the room was muted for 5 s of that, and the gateway came back 40 s behind. It set its clock right, but none of the outage's speech was in any stream.

**Cause.** It passed the proxy's order on before it had checked its clock. Nodes place an order's spans by the time at which it says it was sent, and erase all that lies outside them.

**Fix.** A gateway that has just started holds an order back until it has checked its clock, for at most 1.5 s after it has room time. A stop that its clock finds to be fresh goes at once.

**Test.** `tests/gateway/test_owed_sound.py::test_nodes_erase_only_the_mute_though_the_gateway_that_tells_of_it_has_a_wrong_clock`.

**Cost.** An order that was given during an outage reaches the nodes about 0.1 s later. If no node answers the gateway for 1.5 s, though they hear it, the order still goes by its own clock.
