"""The proxy's fast path: it passes a connection for a room through to that room's gateway, copying the bytes unread."""

import asyncio
import re
from collections.abc import Callable
from http import HTTPStatus
from typing import cast

import msgspec
from multidict import CIMultiDict
from yarl import URL

from micmesh.proxy.admission import Admission, Attempt
from micmesh.proxy.gateways import Gateways
from micmesh.proxy.tokens import Grant
from micmesh.web.access import HISTORY_FROM, RefusalError
from micmesh.web.server import MAX_LINE_BYTES, limit_buffers

_FOR_A_GATEWAY = re.compile(
    rb"GET (?P<target>/v1/rooms/[^/?\s]+/(?P<resource>live|status|(?:streams|nodes)/\w+/pcm)(?:\?\S*)?) HTTP/"
)
_ROUTES = {b"streams": "streams/{stream}/pcm", b"nodes": "nodes/{node}/pcm"}
_PASSED_ON = re.compile(r"connection|upgrade|sec-websocket-[a-z]+", re.IGNORECASE)
_HEAD_WITHIN_S = 10.0
_HOLD_S = 3.0  # a client that comes while its gateway restarts is held, and served as soon as the gateway is up
_CONNECT_WITHIN_S = 0.5
_RETRY_S = 0.05
_RECHECK_S = 0.5


class Router(asyncio.Protocol):
    """Reads the head of a connection's request, then hands the connection to a gateway or to the proxy's own server."""

    _transport: asyncio.Transport

    def __init__(self, gateways: Gateways, admission: Admission, own: Callable[[], asyncio.Protocol]) -> None:
        self._gateways = gateways
        self._admission = admission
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
        if request := _FOR_A_GATEWAY.match(head):
            self._transport.pause_reading()
            self._joining = asyncio.create_task(self._join(request, head))
        else:
            own = self._own()
            self._transport.set_protocol(own)
            own.connection_made(self._transport)
            own.data_received(self._received)

    async def _join(self, request: re.Match[bytes], head: bytes) -> None:
        url = URL(request["target"].decode("latin-1"), encoded=True)
        fields = (line.partition(":") for line in re.split(r"[\r\n]+", head.decode("latin-1"))[1:])
        headers = CIMultiDict((name, value.strip()) for name, _, value in fields)
        room, resource = url.parts[3], request["resource"]
        route = "GET /v1/rooms/{room}/" + _ROUTES.get(resource.partition(b"/")[0], resource.decode())
        address = (self._transport.get_extra_info("peername") or [""])[0]
        try:
            grant = self._admission.admit(Attempt(route, url.path, room, address, headers, url.query))
            if resource.endswith(b"/pcm"):  # the other two wait for the room to listen
                self._gateways.url(room)
                self._admission.require_listening(room)
            upstream = await self._connect(room)
        except RefusalError as refusal:
            self._refuse(refusal)
            return
        limit_buffers(self._transport)
        limit_buffers(upstream)
        self._transport.set_protocol(_Copier(upstream))
        # The head is made afresh, so the gateway sees neither the client's token nor a limit that the client wrote.
        passed = {name: value for name, value in headers.items() if _PASSED_ON.fullmatch(name)}
        passed |= self._gateways.headers(room)
        passed |= {"Host": "localhost", HISTORY_FROM: str(self._admission.history_from(grant, room))}
        target = re.sub(rb"(?<=[?&])token=[^&]*", b"", request["target"]).decode("latin-1")
        lines = [f"GET {target} HTTP/1.1", *map(": ".join, passed.items()), "", ""]
        upstream.write("\r\n".join(lines).encode("latin-1") + self._received[len(head) + 4 :])
        self._transport.resume_reading()
        if grant:
            self._close_when_lapsed(grant, upstream)

    def _close_when_lapsed(self, grant: Grant, upstream: asyncio.Transport) -> None:
        """The client then reconnects, and is told why it is refused."""
        try:
            self._admission.require_current(grant)
        except RefusalError:
            upstream.abort()
        if not upstream.is_closing():
            asyncio.get_running_loop().call_later(_RECHECK_S, self._close_when_lapsed, grant, upstream)

    async def _connect(self, room: str) -> asyncio.Transport:
        try:
            async with asyncio.timeout(_HOLD_S):
                while True:
                    gateway = self._gateways.url(room)
                    assert gateway.host and gateway.port
                    try:
                        async with asyncio.timeout(_CONNECT_WITHIN_S):  # its machine may be gone, and a standby lead
                            upstream, copier = await asyncio.get_running_loop().create_connection(
                                _Copier, gateway.host, gateway.port, ssl=gateway.scheme == "https"
                            )
                    except OSError:
                        await asyncio.sleep(_RETRY_S)
                    else:
                        if gateway == self._gateways.url(room):
                            copier.other = self._transport
                            self._gateways.tie(room, upstream)
                            return upstream
                        upstream.abort()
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
