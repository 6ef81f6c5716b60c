"""A NATS client that tells a narrow link from a silent server."""

import asyncio
import socket
import struct
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any, TypeVar

import nats
from nats.aio.client import Client
from nats.aio.msg import Msg

T = TypeVar("T")

_TCP_INFO = struct.Struct("@24xI92xQQ")  # of Linux: segments in flight, bytes acknowledged, and bytes received
_BUSY_BYTES = 48_000  # in one timeout: as much as one stream
_LONGEST_S = 600.0  # the largest document takes less on the narrowest link that counts as busy
MOST_TIMEOUTS = 4  # unless the link is still carrying what was sent before them


class PatientClient(Client):
    async def request(
        self, subject: str, payload: bytes = b"", timeout: float = 0.5, *options: Any, **named: Any
    ) -> Msg:
        answer = super().request(subject, payload, _LONGEST_S, *options, **named)
        return await self.patiently(answer, timeout)

    async def patiently(self, answer: Coroutine[Any, Any, T], timeout_s: float) -> T:
        """Times out only while the link is not busy, since an answer may be queued behind sound.

        A ping and its pong queue likewise. So once that is back, a busy link excuses the answer no longer.
        """
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle
        ping: asyncio.Task[None] | None = None

        def look(before: tuple[int, ...], turn: int, is_last: bool) -> None:
            nonlocal timer, ping
            (_, acked, received), now = before, self._counts()
            if is_last or max(now[2] - received, (now[1] - acked) * bool(now[0])) < _BUSY_BYTES:
                limit.reschedule(loop.time())
                return
            if turn == MOST_TIMEOUTS - 2:
                ping = loop.create_task(self._round_trip())
            timer = loop.call_later(timeout_s, look, now, turn + 1, bool(ping and ping.done()))

        timer = loop.call_later(timeout_s, look, self._counts(), 1, False)
        try:
            async with asyncio.timeout(_LONGEST_S) as limit:
                return await answer
        except TimeoutError:
            raise nats.errors.TimeoutError from None
        finally:
            timer.cancel()
            if ping:
                ping.cancel()

    async def _round_trip(self) -> None:
        """nats-py's `flush` cancels its future, and the pong then ends all reading."""
        with suppress(nats.errors.Error, OSError, RuntimeError):
            if self.is_connected:
                await self._send_ping(pong := asyncio.Future[bool]())
                await asyncio.wait([pong])

    def _counts(self) -> tuple[int, ...]:
        """Another system, or a closed connection, is never busy."""
        with suppress(AttributeError, OSError, ValueError, struct.error):
            transport: Any = self._transport  # nats-py has no public way to its socket
            link = transport._bare_io_writer.get_extra_info("socket")
            return _TCP_INFO.unpack(link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
        return 0, 0, 0
