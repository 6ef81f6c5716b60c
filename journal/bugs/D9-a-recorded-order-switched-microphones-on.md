# D9: A stolen node switched the microphones on with a recorded order

State: fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** A thief recorded an order to listen. After the meeting the nodes rebooted. It told them that old room time
and replayed the datagram, and all five listened.

**Cause.** A node had only room time for freshness, and any node can set that.

**Fix.** A node dates orders by its own clock, from a gateway's answer to a random challenge, which must come within 2 s.
Only an order that is under 2 s old switches it on. That holds after a boot, a mute and the end of its lease alike. A first
trial challenged only after a boot, and took an answer of any age.

**Test.** `tests/node/test_muting.py::test_no_recording_of_an_order_or_of_its_answer_switches_a_microphone_on`.

**Cost.** A new message, so gateways must be upgraded before nodes. A node that has just booted needs one more round trip. A
muted one has asked already.
