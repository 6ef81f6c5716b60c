"""Hides the end of a connection from the protocol that serves its request, which would otherwise cancel that."""

import asyncio
from collections.abc import Callable


class LastingTransport(asyncio.Transport):
    """It is open until that protocol closes it. What it is given after the true transport has ended is dropped."""

    def __init__(self, transport: asyncio.Transport, protocol: asyncio.Protocol, on_closed: Callable[[], None]) -> None:
        super().__init__()
        self._transport, self._protocol, self._on_closed = transport, protocol, on_closed
        self._is_closing = False

    def get_protocol(self) -> asyncio.Protocol:
        return self._protocol

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        if not self._transport.is_closing():
            self._transport.pause_reading()

    def resume_reading(self) -> None:
        if not self._transport.is_closing():
            self._transport.resume_reading()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self._transport.is_closing():
            self._transport.write(data)

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            self._transport.close()
            asyncio.get_running_loop().call_soon(self._on_closed)

    def abort(self) -> None:
        self._transport.abort()
        self.close()
