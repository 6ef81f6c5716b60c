# N342: A deletion that waited for the nodes blamed the gateway

State: fixed

Found by: a tester of N310's fix, with real processes.

**How it showed.** The gateway restarted while the nodes were off. A deletion got 503 until they were back, and said that the gateway did not answer. The documents said 5 s.

**Cause.** Since [N310](N310-N311-the-only-trace-of-another-proxy.md), a gateway's answer counts only once it has heard nodes. That wait is right: only they can tell of another proxy's meeting.

**Fix.** The answer and the documents say so.

**Test.** `tests/proxy/test_replaced_proxies.py::test_a_deletion_waits_until_a_new_gateway_has_heard_a_node`.

**Cost.** None.
