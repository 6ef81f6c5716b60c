# N146: After a rolling reboot in an outage, speech was saved from a far microphone

State: fixed

Found by: a tester of N2's fix

**How it showed.** The gateway was dead for a minute, in which the nodes rebooted one half at a time. Fifteen seconds of a talker came from a node that was over 6 dB down, though the nearest had them on its disk.

**Cause.** Where room time has outlived a reboot, nodes told of the streams on their disks, but not of where the talkers had been.

**Fix.** They tell both.

**Test.** `tests/gateway/test_outages.py::test_an_outage_is_fetched_from_the_node_that_was_nearest_though_all_have_rebooted_in_turn`.

**Cost.** None.
