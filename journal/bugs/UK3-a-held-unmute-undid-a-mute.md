# UK3: An unmute that waited at a paused proxy undid a later mute

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** An unmute was sent to a proxy that was paused for 8 s. Meanwhile the other proxy confirmed a mute. When the first woke, the microphones came on, in 3 of 3 runs.

**Cause.** A start's wait was counted from when the proxy read it.

**Fix.** A proxy notices that it has stood still for over 0.75 s. A start that it reads within 2 s of that is refused if another has given a stop in that time. The kernel's time of arrival would not do, since under TLS the request is sent only after the proxy wakes.

**Cost.** A start that is truly new can get 409 in those 2 s. A shorter pause, or a delay in the network, is not seen: such a start and stop overlap, and the later to arrive stands.

**Test.** `tests/proxy/test_split_orders.py::test_an_unmute_that_waited_at_a_frozen_proxy_does_not_undo_a_mute_of_that_time`
