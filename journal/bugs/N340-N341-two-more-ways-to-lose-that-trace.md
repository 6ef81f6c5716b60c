# N340, N341: A replaced proxy destroyed another's meeting in two more orders of the same faults

State: fixed

Found by: a tester of N310's fix, with real processes.

**How it showed.** As in [N310](N310-N311-the-only-trace-of-another-proxy.md), but the first proxy opened its next meeting before the gateway was back, or the standby was told the replacement's close by the replacement itself. All 180 frames of its meeting were destroyed.

**Cause.** N310's waits held only under a stop. And a gateway noted no stop that it had from a proxy.

**Fix.** Under an order to listen, a gateway's answer counts only once it has led for 5 s. Until it counts, no revision is taken as accounted for. Nodes hand over their order before any that knows nothing of it, and a gateway notes every stop.

**Test.** `tests/proxy/test_replaced_proxies.py::test_a_standby_shows_a_close_that_another_proxy_gave_it`, and the one after it.

**Cost.** A missed stop may be erased 5 s later. Each node may send one more datagram as a meeting opens.

Since [N351](N351-four-mutes-push-out-the-trace.md), the meeting is spared even if no node that obeyed the other proxy reaches a new leader within those 5 s.
