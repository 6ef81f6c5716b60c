# X56: A frame grows old, unmarked, behind a burst of `saved`

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#seed-860001-at-57b24ba), with seed 860001.

**How it showed.** In [seed 860001](../promise-checks.md#seed-860001-at-57b24ba), a client that had just resumed got five filtered frames 0.42 to 0.49 s after their capture, without `late` (P40).
They came straight behind 616 `saved`. The host was busy, and the room's steady client had no such frame.

**Cause.** By reading, `CatchUp` pings only after a burst of late frames. Other events fill the same buffers, and are not counted.

**Fix.** Each other event counts as an eighth of a frame, so 256 of them in a row bring a ping. The room that showed it was not played again.

**Test.** `tests/gateway/test_catch_up.py::test_the_gateway_waits_after_a_burst_of_saved_too`.

**Cost.** After such a burst one frame waits for a round trip to the client.
