# X82: A client of several proxies hangs for good

State: fixed

Found by: [the check of the promises](../promise-checks.md#the-checks-of-04), seed 960011.

**How it showed.** Both proxies were killed, and came back slowly. One handshake of `Client.events` timed out. In the next five minutes it neither asked again nor raised, and so missed 2,286 frames.

**Cause.** `Failover._watch` pings inside `asyncio.wait_for`. In Python 3.11 that swallows a cancellation which comes just as the ping is answered. The watch then goes on while the proxy lives, and `ask` waits for it.
Any request that takes over 0.25 s can end so. The test shows this hang; that it was the run's is inferred from the access logs.

**Fix.** `vital.within`, which is built on `asyncio.timeout`, replaces `wait_for` here and in the product's other loops.

**Test.** `tests/client/test_watching_a_proxy.py::test_a_request_returns_though_it_ends_just_as_a_ping_is_answered`
