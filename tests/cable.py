"""A TCP relay on loopback. Its faults stand for those of whatever lies behind it."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator

import pytest

from tests.ports import reserved_port

_TCP_REPAIR = 19


class Cable:
    def __init__(self, to_port: int) -> None:
        self.to_port, self.port = to_port, reserved_port()
        self.url = f"http://127.0.0.1:{self.port}"
        self._flowing, self._is_cut = asyncio.Event(), False
        self._pairs: list[tuple[asyncio.StreamWriter, asyncio.StreamWriter]] = []
        self._flowing.set()

    def freeze(self) -> None:
        """As SIGSTOP does: connections are accepted, and nothing answers."""
        self._flowing.clear()

    def cut(self) -> None:
        """As SIGKILL does."""
        self._is_cut = True
        while self._pairs:
            for end in self._pairs.pop():
                end.transport.abort()

    def lose_power(self) -> None:
        """The machine forgets its connections and tells nobody. It answers their next packet with a reset."""
        for near, _ in self._pairs:
            try:
                if not near.is_closing():
                    near.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, _TCP_REPAIR, 1)
            except OSError:
                pytest.skip("dropping a connection unannounced needs CAP_NET_ADMIN")
        self.cut()

    def mend(self) -> None:
        self._is_cut = False
        self._flowing.set()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            await self._flowing.wait()
            if not self._is_cut:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.to_port)
                self._pairs.append((writer, far_writer))
                await asyncio.gather(self._copy(reader, far_writer), self._copy(far_reader, writer))

    async def _copy(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while data := await source.read(65536):
                await self._flowing.wait()
                sink.write(data)


@contextlib.asynccontextmanager
async def cable(to_port: int) -> AsyncIterator[Cable]:
    relay = Cable(to_port)
    server = await asyncio.start_server(relay.serve, "127.0.0.1", relay.port)
    try:
        yield relay
    finally:
        relay.cut()
        server.close()
