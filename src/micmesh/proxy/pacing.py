"""Spreads the rooms' routine work over time.

If hundreds of rooms began it together, each round of the event loop would take longer than a request may. All would
time out, and try again sooner. Paced, an overloaded proxy only does that work less often, and orders stay quick.
"""

import asyncio
import time

_SHORT_ROUND_S = 0.001


class Pacer:
    def __init__(self, patience_s: float) -> None:
        """A job waits for a short round of the loop, but at the head of the queue for no longer than this."""
        self._patience_s = patience_s
        self._queue = asyncio.Lock()

    async def turn(self) -> None:
        """Await it before a job. A job that waits for a silent server holds up no other."""
        async with self._queue:
            began_at_s = now_s = time.monotonic()
            while now_s <= began_at_s + self._patience_s:
                await asyncio.sleep(0)
                before_s, now_s = now_s, time.monotonic()
                if now_s - before_s < _SHORT_ROUND_S:
                    return
