"""Keeps `late` true for a client that reads history first.

The buffers between a gateway and a client hold hundreds of frames, so a frame that leaves on time could wait behind
them. After a burst of late frames or other events it sends a ping, which a client answers once it has read that far.

Other pings time the way to the client, so that a fallback can leave soon enough to be on time there.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable

from aiohttp import web

from micmesh import vital
from micmesh.events import Event, Frame

_FEW_FRAMES = 32  # a client reads so many in a moment
_FIRST_FRAMES = 4  # but only so many if it has just connected and is sent history, since it may be busy with that
_NOTICE_FRAMES = 1 / 8  # any other event counts for so much, so that a crowded room's usual `saved` make no burst
_PONG_WITHIN_S = 2.0
_PING, _TIMED_PING = b"caught up?", b"how far?"
_TIMED_EVERY_S = 0.5
_LONGEST_WAY_S = 0.1  # and back. A slower client is busy, or could have no frame on time


class CatchUp:
    def __init__(self, socket: web.WebSocketResponse, on_round_trip: Callable[[float], None] | None = None) -> None:
        self._socket = socket
        self._on_round_trip = on_round_trip
        self._timed_at_s, self._is_timing = -math.inf, False
        self._unread = 0.0  # frames' worth since the last pong
        self._newness = _FEW_FRAMES - _FIRST_FRAMES  # what a late frame adds to that; punctual frames wear it off
        self._is_deaf = False  # it does not answer pings
        self._pong = asyncio.Event()

    def on_pong(self, payload: bytes) -> None:
        if payload == _PING:
            self._pong.set()
        elif payload == _TIMED_PING and self._is_timing and self._on_round_trip:
            self._is_timing = False
            if (trip_s := time.monotonic() - self._timed_at_s) < _LONGEST_WAY_S:
                self._on_round_trip(trip_s)

    def passes(self, sent: Event) -> bool:
        """Takes an event as it would leave now, unless a ping must go `before` it."""
        if self._is_deaf:
            return True
        if not isinstance(sent, Frame):
            self._unread += _NOTICE_FRAMES
        elif sent.late:
            self._unread += 1 + self._newness
            self._newness = 0
        elif self._unread >= _FEW_FRAMES or self._is_due_to_time():
            return False
        else:
            self._unread = max(self._unread - 1, 0)  # late frames that come singly never add up to a burst
            self._newness = max(self._newness - 1, 0)
        return True

    async def before(self, sent: Event) -> bool:
        """Takes an event as it would leave now. Returns whether it has waited, so that `late` must be judged again."""
        if self.passes(sent):
            return False
        if self._unread < _FEW_FRAMES:
            self._timed_at_s, self._is_timing = time.monotonic(), True
            self.passes(sent)
            await self._socket.ping(_TIMED_PING)
            return False
        self._pong.clear()
        await self._socket.ping(_PING)
        with contextlib.suppress(TimeoutError):
            await vital.within(self._pong.wait(), _PONG_WITHIN_S)
        self._unread, self._is_deaf = 0, not self._pong.is_set()  # a client that does not answer is not asked again
        return True

    def _is_due_to_time(self) -> bool:
        is_wanted = self._on_round_trip is not None and not self._is_timing
        return is_wanted and time.monotonic() > self._timed_at_s + _TIMED_EVERY_S
