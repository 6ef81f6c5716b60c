"""A stranger's TLS handshake, of which every step waits for its turn.

A step costs up to 2 ms, and it is the client who chooses when its bytes come. Left to the event loop, hundreds of
handshakes could all go on in the same round, while no live frame is copied.
"""

import asyncio
import ssl
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from typing import cast

from micmesh.web.access import LINGER_S

_MOST_BYTES = 65_536  # of the handshake, and of a request that follows it at once


class Turnstile(asyncio.Protocol):
    """Holds back what comes from the socket, until `shake_hands` passes it on to TLS."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self._held = b""
        self._received_bytes = 0
        self._has_news = asyncio.Event()
        self._tls: asyncio.BufferedProtocol | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._held += data
        self._received_bytes += len(data)
        self.transport.pause_reading()
        self._has_news.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self._has_news.set()
        if tls := self._tls:
            self._tls = None
            tls.connection_lost(exc)

    async def shake_hands(
        self, served: asyncio.Protocol, context: ssl.SSLContext, turn: Callable[[], AbstractAsyncContextManager[None]]
    ) -> None:
        """Connects `served`, which may be given its first bytes just before its transport. Raises OSError."""
        loop, raw = asyncio.get_running_loop(), self.transport
        await self._wait_for_news()
        async with turn():
            self._require_open()
            upgrade = asyncio.create_task(
                loop.start_tls(raw, served, context, server_side=True, ssl_shutdown_timeout=LINGER_S)
            )
            upgrade.add_done_callback(self._on_done)
        try:
            await asyncio.sleep(0)  # in which the event loop puts TLS in this protocol's place, and reads nothing
            self._require_open()
            self._tls = cast(asyncio.BufferedProtocol, raw.get_protocol())
            raw.set_protocol(self)
            while not upgrade.done():
                await self._wait_for_news()
                async with turn():
                    if not upgrade.done():
                        self._pass_on()
            self._require_open()
            served.connection_made(cast(asyncio.Transport, upgrade.result()))
            raw.pause_reading()
            raw.set_protocol(self._tls)
            self._pass_on()
        except BaseException:
            upgrade.cancel()
            raise

    async def _wait_for_news(self) -> None:
        await self._has_news.wait()
        self._require_open()  # or a client that has gone would keep its seat until its turn

    def _pass_on(self) -> None:
        self._require_open()
        assert self._tls is not None
        self._has_news.clear()
        self.transport.resume_reading()
        if held := self._held:
            self._held = b""
            memoryview(self._tls.get_buffer(len(held)))[: len(held)] = held
            self._tls.buffer_updated(len(held))

    def _require_open(self) -> None:
        if self.transport.is_closing() or self._received_bytes > _MOST_BYTES:
            raise ConnectionResetError

    def _on_done(self, upgrade: "asyncio.Task[asyncio.Transport | None]") -> None:
        self._has_news.set()
        if not upgrade.cancelled() and (error := upgrade.exception()):
            error.__traceback__ = None  # it is in a cycle, and a flood's cycles stall the collector
