# KN18: Sound that no node had written goes when they all reboot

State: partly fixed

Also: WK36

Found by: a reader of the documents.

**How it showed.** The gateway dies, and 4 s later every node reboots. Those 4 s are in no stream. None of it had been published or called saved.

**Cause.** Nodes write their own sound only once saving is 6 s behind.

**Fix.** They also write once the gateway has been silent for 1.5 s, unless the room lacks processor time.

**Open.** They write 1 s at a time, or 2 s in a starved room, so that much goes with a power cut. Six cuts took 0.5 to 0.7 s, where they had taken up to 1.8. No fix can save the last write.
Half a second was tried. It doubles the writes again, and two seeded tests then failed: one by a single degraded frame, and in one of twenty rooms that rebooted in a jam no one stream had all of a talker. That was not traced.
A node that reboots with no room time loses its sound, and so does an outage of over 45 minutes; neither was tried.

**Cost.** Every restart of a gateway makes the nodes code and write some seconds of sound.
That shifted a seeded catch-up past its 25 s. So a second look now waits, for up to 70 s, while fetches use all the spare air.

**Test.** `tests/gateway/test_remarks.py::test_a_short_outage_of_the_gateway_is_fetched_though_every_node_reboots_in_it`. Its case `[11.8]` is the expected failure.
