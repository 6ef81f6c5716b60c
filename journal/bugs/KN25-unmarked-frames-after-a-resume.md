# KN25: Frames reached a client that had just resumed late and unmarked

State: fixed

Found by: [the independent check of the promises](../promise-checks.md), with seeds 880001 and 950001.

**How it showed.** Frames came 0.4 to 0.5 s old, behind 102 `saved` and 18 late frames. That burst was just too small for the gateway to wait for the client.

**Cause.** By reading; it was not staged. A client that has just connected is slow to read even a small burst.

**Fix.** On a new connection, four frames' worth is a burst. The gateway then waits for the client's pong, and judges `late` afterwards.

**Cost.** A client that answers no ping waits 2 s, once.

**Test.** `tests/gateway/test_catch_up.py::test_a_client_that_has_just_connected_is_waited_for_after_a_small_burst_too`.
