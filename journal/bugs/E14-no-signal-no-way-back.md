# E14: After a jam, a small room stayed degraded for good

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** Three nodes and a jam of 5 s: in 3 of 6 seeds the congestion level was still 4 or 5 after 40 s.

**Cause.** At those levels only references send. If that was the coordinator, it heard no signal and never adjusted.

**Fix.** Three seconds with no signal count as no queue. A try that fails from a level with no queue is repeated within 24 s, not 96, since nothing could show that the channel has widened.

**Test.** `tests/protocol/test_rate_control.py::test_a_coordinator_that_is_the_only_sender_finds_its_way_back_from_a_jam`

**Cost.** A channel that delivers nothing is tried again sooner.
