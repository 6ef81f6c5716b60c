"""Writes a run of WebSocket messages at once. aiohttp would make a system call for each, and wake the reader for it."""

import asyncio
import struct

from aiohttp import WSMsgType, web
from aiohttp.abc import AbstractStreamWriter

_FINAL = 0x80
_HEADERS = struct.Struct("!BB"), struct.Struct("!BBH"), struct.Struct("!BBQ")  # RFC 6455, section 5.2
_FULL_BYTES = 32_768


class Outlet:
    """Flush it before any wait, so that nothing overtakes what it holds."""

    def __init__(
        self, socket: web.WebSocketResponse, transport: asyncio.Transport, writer: AbstractStreamWriter
    ) -> None:
        self._socket, self._transport, self._writer = socket, transport, writer
        self._held = bytearray()

    def add(self, message: bytes | str) -> bool:
        """Returns whether it is full."""
        kind, body = (WSMsgType.TEXT, message.encode()) if isinstance(message, str) else (WSMsgType.BINARY, message)
        if (size := len(body)) < 126:
            self._held += _HEADERS[0].pack(_FINAL + kind, size)
        else:
            self._held += _HEADERS[1 + (is_long := size >= 2**16)].pack(_FINAL + kind, 126 + is_long, size)
        self._held += body
        return len(self._held) >= _FULL_BYTES

    def flush(self) -> None:
        """Raises ConnectionError."""
        held, self._held = self._held, bytearray()
        if held and (self._socket.closed or self._transport.is_closing()):
            raise ConnectionResetError
        if held:
            self._transport.write(bytes(held))

    async def drain(self, within_s: float) -> None:
        """Flushes, and waits for a reader that has fallen behind. Raises TimeoutError."""
        self.flush()
        if self._transport.get_write_buffer_size():
            async with asyncio.timeout(within_s):
                await self._writer.drain()
