# CV4: A timeout or a failing task could swallow a cancellation

State: fixed

Found by: its developer, while looking for the cause of [CV3](CV3-a-story-hung-after-its-end.md)

**How it showed.** Work was cancelled after each of the loop's callbacks in turn. A client that was asking a frozen proxy, and a proxy that was asking a frozen gateway, went on at one step of each request.
Such a proxy would not stop, nor take up a change of its rooms. A stalled machine widens that step, since all the timers of the stall then run together.

**Causes.**

1. aiohttp 3.14 enters its `total` timeout twice while it waits for an answer's head, and each exit takes back one cancellation. So a cancellation that meets the timeout becomes a `TimeoutError`.
2. `vital.alongside` was a task group, which raises a task's failure in place of a cancellation. [CV2](CV2-a-client-outlived-its-cancellation.md) had mended that only for the block's own failure.
3. In Python 3.11, a group whose task fails after the block has ended leaves its owner marked as cancelled. A timeout around it later raises `CancelledError`.

**Fix.** The client, the proxy and the lab limit their requests with `asyncio.timeout`. `vital.alongside` no longer uses a task group: a cancellation comes first, and a failure that meets it is logged.
The last `asyncio.wait_for` in the package has gone. The splice's dialler waits through these same three, and needed no change of its own.

**Cost.** aiohttp rounded limits of 5 s and more up to a whole second of its clock. They are now exact, and so up to 1 s shorter.

**Not done.** Five plain task groups remain, in the lab, the captions, the movers and the bridge. They were not swept.

**Test.** `tests/client/test_cancelling.py`, `tests/proxy/test_cancelling.py` and `tests/test_vital.py`
