"""The proxy's fast path: it passes a connection for a room through to that room's gateway, copying the bytes unread."""

import asyncio
import re
from collections.abc import Callable, Mapping
from http import HTTPStatus
from typing import cast

import msgspec
from multidict import CIMultiDict
from yarl import URL

from micmesh.gateway.api.access import Access, RefusalError
from micmesh.gateway.api.web import MAX_LINE_BYTES, limit_buffers

_FOR_A_ROOM = re.compile(rb"GET (/v1/rooms/[^/?\s]+/(?:live|status|streams/|nodes/)\S*) HTTP/")
_HEAD_WITHIN_S = 10.0
_HOLD_S = 3.0  # a client that comes while its gateway restarts is held, and served as soon as the gateway is up
_RETRY_S = 0.05


def gateway_of(room: str, gateways: Mapping[str, str]) -> URL:
    if room not in gateways:
        raise RefusalError(404, f"there is no room {room!r}; the rooms are {', '.join(gateways)}")
    return URL(gateways[room])


class Router(asyncio.Protocol):
    """Reads the head of a connection's request, then hands the connection to a gateway or to the proxy's own server."""

    _transport: asyncio.Transport

    def __init__(self, gateways: Mapping[str, str], access: Access, own: Callable[[], asyncio.Protocol]) -> None:
        self._gateways = gateways
        self._access = access
        self._own = own
        self._received = b""
        self._joining: asyncio.Task[None] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timeout = asyncio.get_running_loop().call_later(_HEAD_WITHIN_S, self._transport.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timeout.cancel()
        if self._joining:
            self._joining.cancel()

    def data_received(self, data: bytes) -> None:
        self._received += data
        head, complete, _ = self._received.partition(b"\r\n\r\n")
        if self._joining or (not complete and len(head) < 2 * MAX_LINE_BYTES):
            return
        self._timeout.cancel()
        if request := _FOR_A_ROOM.match(head):
            self._transport.pause_reading()
            self._joining = asyncio.create_task(self._join(request[1], head))
        else:
            own = self._own()
            self._transport.set_protocol(own)
            own.connection_made(self._transport)
            own.data_received(self._received)

    async def _join(self, target: bytes, head: bytes) -> None:
        try:
            url = URL(target.decode("latin-1"), encoded=True)
            fields = (line.partition(":") for line in head.decode("latin-1").split("\r\n")[1:])
            self._access.admit(CIMultiDict((name, value.strip()) for name, _, value in fields), url.query)
            upstream = await self._connect(url.parts[3])
        except RefusalError as refusal:
            self._refuse(refusal)
            return
        limit_buffers(self._transport)
        limit_buffers(upstream)
        self._transport.set_protocol(_Copier(upstream))
        upstream.write(self._received)
        self._transport.resume_reading()

    async def _connect(self, room: str) -> asyncio.Transport:
        gateway = gateway_of(room, self._gateways)
        assert gateway.host and gateway.port
        try:
            async with asyncio.timeout(_HOLD_S):
                while True:
                    try:
                        upstream, copier = await asyncio.get_running_loop().create_connection(
                            _Copier, gateway.host, gateway.port, ssl=gateway.scheme == "https"
                        )
                    except OSError:
                        await asyncio.sleep(_RETRY_S)
                    else:
                        copier.other = self._transport
                        return upstream
        except TimeoutError:
            raise RefusalError(503, f"the gateway of room {room!r} does not answer; try again") from None

    def _refuse(self, refusal: RefusalError) -> None:
        body = msgspec.json.encode({"error": str(refusal)})
        self._transport.write(
            f"HTTP/1.1 {refusal.status} {HTTPStatus(refusal.status).phrase}\r\nContent-Type: application/json\r\n"
            f"Content-Length: {len(body)}\r\nConnection: close\r\n\r\n".encode()
            + body
        )
        self._transport.close()


class _Copier(asyncio.Protocol):
    """One direction of a connection. It buffers nothing, so a slow reader slows only its own gateway connection."""

    def __init__(self, other: asyncio.Transport | None = None) -> None:
        self.other = other

    def data_received(self, data: bytes) -> None:
        if self.other and not self.other.is_closing():
            self.other.write(data)

    def pause_writing(self) -> None:
        if self.other and not self.other.is_closing():
            self.other.pause_reading()

    def resume_writing(self) -> None:
        if self.other and not self.other.is_closing():
            self.other.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        if self.other:
            self.other.close()
