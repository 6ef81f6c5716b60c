"""Connects one listener to whichever of a room's gateways leads."""

import asyncio
import socket
import time
from contextlib import ExitStack, suppress
from typing import NamedTuple

from yarl import URL

from micmesh import vital
from micmesh.client.probing import probed
from micmesh.names import reaching
from micmesh.proxy.copier.process import Copier
from micmesh.proxy.copier.transport import CopiedTransport
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.access import KEPT_OPEN, RefusalError
from micmesh.web.server import limit_buffers

HOLD_S = 3.0  # a client that comes while its gateway restarts is held, and served as soon as the gateway is up
_CONNECT_WITHIN_S = 0.5
_RETRY_S = 0.05
_TEND_THE_SPARE_EVERY_S = 0.5
_SPARE_WITHIN_S = 5.0


class _Spare(NamedTuple):
    """An idle connection to the standby, so that a takeover waits for no handshake."""

    url: URL
    transport: CopiedTransport
    opened_at_s: float  # on the steady clock


class Dialler:
    def __init__(self, room: str, gateways: Gateways, meetings: Meetings, copier: Copier) -> None:
        self._room = room
        self._gateways, self._meetings, self._copier = gateways, meetings, copier
        self._spare: _Spare | None = None
        self._problem = ""

    async def connect(self, within_s: float = HOLD_S) -> CopiedTransport:
        """Returns a connection to the leader, which knows all that it must withhold. Raises RefusalError."""
        self._problem = "does not answer"
        try:
            async with asyncio.timeout(within_s):
                upstream = self._take_the_spare()
                while upstream is None:
                    upstream = await vital.first_of(self._try_the_leader(), self._await_a_takeover())
                    upstream = upstream or self._take_the_spare()
                return upstream
        except TimeoutError:
            raise RefusalError(503, f"the gateway of room {self._room!r} {self._problem}; try again") from None

    async def keep_a_spare(self) -> None:
        """Runs until it is cancelled."""
        try:
            while True:
                await asyncio.sleep(_TEND_THE_SPARE_EVERY_S)
                standby = self._gateways.standby_url(self._room)
                if self._spare and (self._spare.url != standby or self._spare.transport.is_closing()):
                    self._drop_the_spare()
                if standby and not self._spare:
                    with suppress(OSError):
                        self._spare = await vital.within(self._open_a_spare(standby), _SPARE_WITHIN_S)
        finally:
            self._drop_the_spare()

    def _take_the_spare(self) -> CopiedTransport | None:
        """Only if its gateway now leads, and has been told everything since the spare was opened."""
        spare, room = self._spare, self._room
        if spare is None or spare.url != self._gateways.url(room) or spare.transport.is_closing():
            return None
        if not self._meetings.of(room).liaison.has_briefed_since(spare.opened_at_s):
            return None
        self._spare = None
        self._gateways.tie(room, spare.transport)
        return spare.transport

    def _drop_the_spare(self) -> None:
        if self._spare:
            self._spare.transport.abort()
        self._spare = None

    async def _await_a_takeover(self) -> None:
        await self._gateways.next_takeover(self._room).wait()

    async def _try_the_leader(self) -> CopiedTransport | None:
        room, gateway = self._room, self._gateways.url(self._room)
        with suppress(OSError), ExitStack() as unless_ready:
            upstream = await vital.within(self._open(gateway), _CONNECT_WITHIN_S)
            unless_ready.callback(upstream.abort)
            self._gateways.tie(room, upstream)
            is_briefed = gateway == self._gateways.url(room) and await self._meetings.brief(room)
            if is_briefed and not upstream.is_closing():
                unless_ready.pop_all()
                return upstream
            self._problem = "has yet to learn what it must withhold"
        await asyncio.sleep(_RETRY_S)
        return None

    async def _open_a_spare(self, standby: URL) -> _Spare:
        """It makes one request, since a gateway keeps no connection that has not shown its secret."""
        headers = {"Host": "localhost", KEPT_OPEN: "1"} | self._gateways.headers(self._room)
        with ExitStack() as unless_ready:
            transport = await self._open(standby)
            unless_ready.callback(transport.abort)
            transport.set_protocol(answer := _Head(transport))
            transport.write("\r\n".join(["HEAD /ping HTTP/1.1", *map(": ".join, headers.items()), "", ""]).encode())
            transport.resume_reading()
            await answer.is_over.wait()
            unless_ready.pop_all()
        return _Spare(standby, transport, time.monotonic())

    async def _open(self, gateway: URL) -> CopiedTransport:
        """It is probed when quiet: a machine that loses power closes nothing, and a browser cannot ping to find out."""
        assert gateway.host and gateway.port
        async with reaching(gateway.host) as address:
            with socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as dialled:
                probed(dialled).setblocking(False)
                await asyncio.get_running_loop().sock_connect(dialled, (address, gateway.port))
                tls_name = gateway.host if gateway.scheme == "https" else ""
                limit_buffers(upstream := await self._copier.take_gateway(dialled.dup(), tls_name))
                return upstream


class _Head(asyncio.Protocol):
    """Reads an answer that has no body, and no further."""

    def __init__(self, transport: CopiedTransport) -> None:
        self.is_over = asyncio.Event()
        self._transport = transport
        self._last_bytes = b""

    def data_received(self, data: bytes) -> None:
        self._last_bytes = (self._last_bytes + data)[-4:]
        if self._last_bytes == b"\r\n\r\n":
            self._transport.pause_reading()
            self.is_over.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_over.set()
