# H7: Names were lost if the gateway came back after the nodes

State: fixed

Found by: the review of 0b20f5c, in its part on talkers.

**How it showed.** After every node had rebooted, with the gateway 8 s later, nobody was linked to their old stream.

**Cause.** A coordinator asked for the talkers only in its first 8.4 s. It also stopped at the first answer, so a lost datagram lost a talker.

**Fix.** Only tries made while a gateway is heard count, and the asking goes on until two tries have brought nobody new. A first form
still lost the names if the coordinator died before the gateway was back, or if that took over a minute. So a successor asks too, unless its node has heard a
gateway for 8.4 s since it booted, and a gateway that has heard of no talker for 3 s forgets none for the next 10 s.

**Test.** `tests/node/test_links.py::test_talkers_are_recalled_from_a_gateway_that_comes_late`, and the two after it.

**Cost.** A small datagram every 0.7 s while the gateway is away, and each voiceprint is sent about three times.
