"""Sends one room's captions to any number of WebSockets. No write here ever waits."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass, field

from aiohttp import WSMsgType, web

from micmesh import vital
from micmesh.web.access import LAPSED, RefusalError, UnsureError
from micmesh.web.server import accept_websocket, limit_buffers

HEARTBEAT = b"{}"
_BACKLOG_BYTES = 32_768  # below the point at which a write would wait
_READERS_AT_ONCE = 8  # then the process's other work gets its turn
_CLOSING_S = 30.0  # a reader whose connection ends before it has answered the close never learns the reason


@dataclass(eq=False)
class _Reader:
    socket: web.WebSocketResponse
    transport: asyncio.Transport
    require_clearance: Callable[[], object]
    is_new: bool = True
    refusal: RefusalError | None = None
    must_leave: asyncio.Event = field(default_factory=asyncio.Event)

    async def read_to_end(self) -> None:
        with contextlib.suppress(ConnectionError):
            async for _ in self.socket:  # reading answers pings; a reader has nothing else to say
                pass
        self.must_leave.set()


class Readers:
    def __init__(self) -> None:
        self._readers: set[_Reader] = set()

    def __len__(self) -> int:
        return len(self._readers)

    async def serve(self, request: web.Request, require_clearance: Callable[[], object]) -> web.StreamResponse:
        """Until the reader leaves, or `require_clearance` raises RefusalError.

        While that raises UnsureError, the reader is sent nothing. If it has missed anything, it then starts afresh.
        """
        socket = await accept_websocket(request, closing_s=_CLOSING_S)
        if (transport := request.transport) is None or transport.is_closing():
            return socket
        limit_buffers(transport)
        self._readers.add(reader := _Reader(socket, transport, require_clearance))
        try:
            async with vital.alongside(reader.read_to_end()):
                await reader.must_leave.wait()
        finally:
            self._readers.remove(reader)
        if reader.refusal:  # only now, since `close` waits for the reader's answer only if nothing else is reading
            await socket.close(code=LAPSED, message=str(reader.refusal).encode()[:120], drain=False)
        return socket

    async def send(self, change: bytes | None, snapshot: bytes, *, is_ending: bool = False) -> None:
        """A new reader gets the snapshot. One with a backlog is dropped, and starts afresh when it reconnects.

        While a meeting `is_ending`, its last words go only to those who were reading it.
        """
        for count, reader in enumerate(list(self._readers), 1):
            if count % _READERS_AT_ONCE == 0:
                await asyncio.sleep(0)
            try:
                reader.require_clearance()
            except UnsureError:
                reader.is_new |= change not in (None, HEARTBEAT)
                continue
            except RefusalError as refusal:
                reader.refusal = refusal
                reader.must_leave.set()
                continue
            if reader.is_new and is_ending:
                continue
            message, reader.is_new = snapshot if reader.is_new else change, False
            if reader.transport.is_closing() or reader.transport.get_write_buffer_size() > _BACKLOG_BYTES:
                reader.transport.abort()
            elif message:
                with contextlib.suppress(ConnectionError, TimeoutError):
                    async with asyncio.timeout(0):
                        await reader.socket.send_frame(message, WSMsgType.TEXT)
