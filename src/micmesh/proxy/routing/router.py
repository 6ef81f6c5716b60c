"""The proxy's fast path: it passes a connection for a room through to that room's gateway, copying the bytes unread."""

import asyncio
import re
import socket
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from http.client import responses

from yarl import URL

from micmesh.names import authorities, reaching
from micmesh.proxy.access.admission import Admission, Attempt
from micmesh.proxy.access.tokens import Grant
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.routing.gateways import Gateways
from micmesh.proxy.routing.slow_readers import SlowReaders
from micmesh.web.access import RefusalError
from micmesh.web.connections import Connection, Head
from micmesh.web.server import HUNG_UP, limit_buffers

_OWN_SOUND = re.compile(r"/v1/rooms/[^/]+/(meetings/[^/]+/talkers/[^/]+/audio|outputs/[^/]+\.ogg)")
_FOR_A_GATEWAY = re.compile(r"/v1/rooms/[^/]+/(?:live|(?P<source>stream|node)s/[\w-]+/pcm)")
_PASSED_ON = re.compile(r"connection|upgrade|sec-websocket-[a-z]+", re.IGNORECASE)
_STATUS_LINE = re.compile(rb"HTTP/1\.1 (101|[245][0-9][0-9]) ")
_KEPT_HEADER = re.compile(rb"(?<=\n)(?:content-length|sec-websocket-accept): [a-z0-9+/=]+\r\n", re.IGNORECASE)
_SWITCHING = b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
_ONLY_JSON = (
    b"Content-Type: application/json\r\nX-Content-Type-Options: nosniff\r\nContent-Security-Policy: sandbox\r\n"
    b"Cache-Control: no-store\r\nConnection: close\r\n"
)
_MOST_HEAD_BYTES = 8192
HOLD_S = 3.0  # a client that comes while its gateway restarts is held, and served as soon as the gateway is up
_CONNECT_WITHIN_S = 0.5
_RETRY_S = 0.05
_RECHECK_S = 0.5
_PROBING = {"TCP_KEEPIDLE": 2, "TCP_KEEPALIVE": 2, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 8}  # the second is macOS's


class Router:
    """Hands each connection to a gateway, or to the proxy's own server."""

    def __init__(
        self,
        gateways: Gateways,
        meetings: Meetings,
        admission: Admission,
        slow_readers: SlowReaders,
        own: Callable[[], asyncio.Protocol],
    ) -> None:
        self._gateways = gateways
        self._meetings = meetings
        self._admission = admission
        self._slow_readers = slow_readers
        self._own = own

    async def handle(self, connection: Connection, head: Head) -> None:
        await self._meetings.await_first_reading()
        if head.method != "GET" or not (asked := _FOR_A_GATEWAY.fullmatch(head.url.raw_path)):
            is_sound = _OWN_SOUND.fullmatch(head.url.raw_path) and head.url.parts[3] in self._gateways
            if is_sound and not connection.transport.is_closing():
                limit_buffers(connection.transport)
                self._slow_readers.watch(head.url.parts[3], connection)
            connection.hand_to(self._own(), head.raw + head.rest)
            return
        room, source = head.url.parts[3], asked["source"]
        route = "GET /v1/rooms/{room}/" + (f"{source}s/{{{source}}}/pcm" if source else "live")
        attempt = Attempt(route, head.url.path, room, connection, head.headers, head.url.query)
        try:
            self._admission.admit(attempt)
            self._gateways.url(room)
            if source:  # a client of all streams waits for the room to listen
                self._admission.require_listening(room)
            history = self._admission.history(attempt.grant, room)
            upstream = await self._connect(room)
        except (RefusalError, asyncio.CancelledError) as failure:
            self._admission.answered(attempt, failure.status if isinstance(failure, RefusalError) else HUNG_UP)
            raise
        if connection.transport.is_closing():
            upstream.abort()
            return
        for transport in (connection.transport, upstream):
            limit_buffers(transport)
        self._slow_readers.watch(room, connection)
        may_switch = head.headers.get("Upgrade", "").lower() == "websocket"
        upstream.set_protocol(_Answer(connection.transport, may_switch, partial(self._admission.answered, attempt)))
        connection.hand_to(_Copier(upstream), self._head_for(head, history, room) + head.rest)
        if attempt.grant:
            self._close_when_lapsed(attempt.grant, upstream)

    def _head_for(self, head: Head, history: dict[str, str], room: str) -> bytes:
        """It is made afresh, so the gateway sees neither the client's token nor a limit that the client wrote."""
        passed = {name: value for name, value in head.headers.items() if _PASSED_ON.fullmatch(name)}
        passed |= self._gateways.headers(room)
        passed |= {"Host": "localhost", **history}
        target = head.url.without_query_params("token").raw_path_qs
        return "\r\n".join([f"GET {target} HTTP/1.1", *map(": ".join, passed.items()), "", ""]).encode("latin-1")

    def _close_when_lapsed(self, grant: Grant, upstream: asyncio.Transport) -> None:
        """The client then reconnects, and is told why it is refused."""
        try:
            self._admission.require_current(grant)
        except RefusalError:
            upstream.abort()
        if not upstream.is_closing():
            asyncio.get_running_loop().call_later(_RECHECK_S, self._close_when_lapsed, grant, upstream)

    async def _connect(self, room: str) -> asyncio.Transport:
        problem = "does not answer"
        try:
            async with asyncio.timeout(HOLD_S):
                while True:
                    gateway = self._gateways.url(room)
                    with suppress(OSError), ExitStack() as unless_ready:
                        async with asyncio.timeout(_CONNECT_WITHIN_S):  # its machine may be gone, and a standby lead
                            upstream = await _open(gateway)
                        unless_ready.callback(upstream.abort)
                        self._gateways.tie(room, upstream)
                        is_briefed = gateway == self._gateways.url(room) and await self._meetings.brief(room)
                        if is_briefed and not upstream.is_closing():
                            unless_ready.pop_all()
                            return upstream
                        problem = "has yet to learn what it must withhold"
                    await asyncio.sleep(_RETRY_S)
        except TimeoutError:
            raise RefusalError(503, f"the gateway of room {room!r} {problem}; try again") from None


async def _open(gateway: URL) -> asyncio.Transport:
    """It is probed when quiet: a machine that loses power closes nothing, and a browser cannot ping to find out."""
    assert gateway.host and gateway.port
    tls, tls_name = (authorities(), gateway.host) if gateway.scheme == "https" else (None, None)
    async with reaching(gateway.host) as address:
        transport, _ = await asyncio.get_running_loop().create_connection(
            asyncio.Protocol, address, gateway.port, ssl=tls, server_hostname=tls_name
        )
    if connection := transport.get_extra_info("socket"):  # unless it has been closed already
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name in _PROBING.keys() & dir(socket):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), _PROBING[name])
    return transport


class _Copier(asyncio.Protocol):
    """One direction of a connection. It buffers nothing, so a slow reader slows only its own gateway connection."""

    def __init__(self, other: asyncio.Transport) -> None:
        self._other = other

    def data_received(self, data: bytes) -> None:
        if not self._other.is_closing():
            self._other.write(data)

    def pause_writing(self) -> None:
        if not self._other.is_closing():
            self._other.pause_reading()

    def resume_writing(self) -> None:
        if not self._other.is_closing():
            self._other.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self._other.close()


class _Answer(_Copier):
    """The direction from the gateway. The head is written afresh, since a browser gives this site the staff's tokens.

    Otherwise a stolen gateway could serve a page, or keep the connection open and be sent the browser's next request.
    """

    def __init__(self, client: asyncio.Transport, may_switch: bool, answered: Callable[[int], None]) -> None:
        """`may_switch`: the client has asked for a WebSocket. `answered` is given the answer's status."""
        super().__init__(client)
        self._may_switch = may_switch
        self._answered: Callable[[int], None] | None = answered
        self._received = b""

    def data_received(self, data: bytes) -> None:
        if not self._answered:
            super().data_received(data)
            return
        self._received += data
        head, end, body = self._received.partition(b"\r\n\r\n")
        if not end and len(head) < _MOST_HEAD_BYTES:
            return
        self._received, line = b"", _STATUS_LINE.match(head)
        if not (end and line) or ((status := int(line[1])) == 101 and not self._may_switch):
            self._report(502)
            self._other.close()
            return
        self._report(status)
        start = (
            _SWITCHING if status == 101 else f"HTTP/1.1 {status} {responses.get(status, '')}\r\n".encode() + _ONLY_JSON
        )
        super().data_received(b"".join([start, *_KEPT_HEADER.findall(head + b"\r\n"), b"\r\n", body]))

    def connection_lost(self, exc: Exception | None) -> None:
        self._report(HUNG_UP)
        super().connection_lost(exc)

    def _report(self, status: int) -> None:
        if answered := self._answered:
            self._answered = None
            answered(status)
