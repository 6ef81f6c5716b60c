"""Notices when this process has stood still. A request that it reads just afterwards may have waited all that time."""

import asyncio
import math
import time

_TICK_S, _STALL_S = 0.25, 0.75
_DRAINED_S = 2.0  # by then it has read what had waited, also where a TLS handshake had to come first


class Stalls:
    def __init__(self) -> None:
        self._ticked_at_s = math.inf
        self._began_s = self._ended_s = -math.inf

    async def run(self) -> None:
        try:
            while True:
                self._look()
                self._ticked_at_s = time.monotonic()
                await asyncio.sleep(_TICK_S)
        finally:
            self._ticked_at_s = math.inf

    @property
    def is_draining(self) -> bool:
        """Whether a request that is read now may have waited while this process stood still."""
        self._look()
        return time.monotonic() < self._ended_s + _DRAINED_S

    def has_stood_still_since(self, since_s: float) -> bool:
        self._look()
        return self._ended_s > since_s

    def may_have_waited(self, read_at_s: float, at_s: float) -> bool:
        """Whether a request that was read then may have been waiting at that time. Both are on the steady clock."""
        self._look()
        return self._began_s < at_s < self._ended_s and read_at_s < self._ended_s + _DRAINED_S

    def _look(self) -> None:
        if (now_s := time.monotonic()) > self._ticked_at_s + _STALL_S:
            if self._ticked_at_s > self._ended_s + _DRAINED_S:
                self._began_s = self._ticked_at_s
            self._ticked_at_s = self._ended_s = now_s
