"""Serves one room's captions to any number of readers, from one recogniser that runs only while someone reads."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass

import msgspec
from aiohttp import WSMsgType, web

from micmesh.proxy.caption_board import TICK_S, Caption, CaptionBoard
from micmesh.proxy.meetings import Meeting
from micmesh.web.access import RefusalError
from micmesh.web.server import accept_websocket, limit_buffers

_LINGER_S = 300.0  # after the last reader, so that a phone that was locked for a while has missed nothing
_RESTART_AFTER_S = 5.0  # a recogniser that keeps failing must not keep a core busy
_BACKLOG_BYTES = 32_768  # below the point at which a write would wait
_READERS_AT_ONCE = 8  # then the live frames get their turn
_LAPSED = 4401

_log = logging.getLogger(__name__)


@dataclass(eq=False)
class _Reader:
    socket: web.WebSocketResponse
    transport: asyncio.Transport
    require_current: Callable[[], None]
    is_new: bool = True


class Captioning:
    def __init__(
        self,
        meeting: Callable[[], Meeting | None],
        recogniser: Callable[[], AbstractAsyncContextManager[asyncio.subprocess.Process]],
    ) -> None:
        self._meeting = meeting
        self._recogniser = recogniser
        self._board = CaptionBoard()
        self._readers: dict[_Reader, asyncio.Future[str | None]] = {}  # each with why it must leave
        self._read_at_s = -math.inf
        self._has_failed = False

    async def serve(self, request: web.Request, require_current: Callable[[], None]) -> web.StreamResponse:
        socket = await accept_websocket(request)
        if (transport := request.transport) is None:
            return socket
        limit_buffers(transport)
        reader = _Reader(socket, transport, require_current)
        self._readers[reader] = lapsed = asyncio.get_running_loop().create_future()
        reading = asyncio.create_task(_read_to_end(socket))
        try:
            await asyncio.wait([reading, lapsed], return_when=asyncio.FIRST_COMPLETED)
            if lapsed.done():
                await socket.close(code=_LAPSED, message=str(lapsed.result()).encode()[:120], drain=False)
        finally:
            del self._readers[reader]
            reading.cancel()
        return socket

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            recognising: asyncio.Task[None] | None = None
            while True:
                meeting = self._meeting()
                self._read_at_s = time.monotonic() if self._readers else self._read_at_s
                if meeting and time.monotonic() - self._read_at_s < _LINGER_S:
                    recognising = recognising or tasks.create_task(self._recognise())
                elif recognising:
                    recognising.cancel()
                    recognising = None
                await self._broadcast(self._board.tick(meeting, self._has_failed))
                await asyncio.sleep(TICK_S)

    async def _broadcast(self, change: bytes | None) -> None:
        """No write here ever waits: a reader with a backlog is dropped, and starts afresh when it reconnects."""
        snapshot = None
        for count, (reader, lapsed) in enumerate(list(self._readers.items()), 1):
            if count % _READERS_AT_ONCE == 0:
                await asyncio.sleep(0)
            try:
                reader.require_current()
            except RefusalError as refusal:
                if not lapsed.done():
                    lapsed.set_result(str(refusal))
                continue
            if reader.is_new:
                snapshot = snapshot or self._board.snapshot()
            message, reader.is_new = snapshot if reader.is_new else change, False
            if reader.transport.get_write_buffer_size() > _BACKLOG_BYTES:
                reader.transport.abort()
            elif message:
                with contextlib.suppress(ConnectionError, TimeoutError):
                    async with asyncio.timeout(0):
                        await reader.socket.send_frame(message, WSMsgType.TEXT)

    async def _recognise(self) -> None:
        while True:
            async with self._recogniser() as process:
                assert process.stdout is not None
                async for line in process.stdout:
                    with contextlib.suppress(msgspec.DecodeError):  # a recogniser's library may print, too
                        self._board.add(msgspec.json.decode(line, type=Caption))
                        self._has_failed = False
                self._has_failed = await process.wait() != 0
            if self._has_failed:
                _log.error("the recogniser failed", extra={"exit_code": process.returncode})
            await asyncio.sleep(_RESTART_AFTER_S)


async def _read_to_end(socket: web.WebSocketResponse) -> None:
    async for _ in socket:  # reading answers pings; a reader has nothing else to say
        pass
