"""Admits a listener, connects to the room's gateway, and leaves the two to the copier."""

import asyncio
import math
import re
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial

from yarl import URL

from micmesh.client.probing import probed
from micmesh.names import reaching
from micmesh.proxy.access.admission import Admission, Attempt
from micmesh.proxy.access.tokens import Grant
from micmesh.proxy.copier.process import Copier
from micmesh.proxy.copier.transport import CopiedTransport
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.routing.gateways import Gateways
from micmesh.proxy.routing.slow_readers import SlowReaders
from micmesh.web.access import RefusalError
from micmesh.web.connections import Connection, Head
from micmesh.web.server import HUNG_UP, limit_buffers

_OWN_SOUND = re.compile(r"/v1/rooms/[^/]+/(meetings/[^/]+/talkers/[^/]+/audio|outputs/[^/]+\.ogg)")
_FOR_A_GATEWAY = re.compile(r"/v1/rooms/[^/]+/(?:live|(?P<source>stream|node)s/[\w-]+/pcm)")
_PASSED_ON = re.compile(r"connection|upgrade|sec-websocket-[a-z]+", re.IGNORECASE)
HOLD_S = 3.0  # a client that comes while its gateway restarts is held, and served as soon as the gateway is up
_CONNECT_WITHIN_S = 0.5
_RETRY_S = 0.05
_RECHECK_S = 0.5
_ALLOWED_S = 2.0  # with the second that a proxy may take to hear of a revocation, that is `WORD_LASTS_S`


class Router:
    """Hands each connection to a gateway, or to the proxy's own server."""

    def __init__(
        self,
        gateways: Gateways,
        meetings: Meetings,
        admission: Admission,
        slow_readers: SlowReaders,
        copier: Copier,
        own: Callable[[], asyncio.Protocol],
    ) -> None:
        self._gateways = gateways
        self._meetings = meetings
        self._admission = admission
        self._slow_readers = slow_readers
        self._copier = copier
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
            await self._admission.admit(attempt)
            self._gateways.url(room)
            if source:  # a client of all streams waits for the room to listen
                self._admission.require_listening(room)
            history = self._admission.history(attempt.grant, room)
            client = await self._copier.take_client(connection)
            upstream = await self._connect(room)
        except (RefusalError, OSError, asyncio.CancelledError) as failure:
            self._admission.answered(attempt, failure.status if isinstance(failure, RefusalError) else HUNG_UP)
            raise
        if client.is_closing():
            upstream.abort()
            return
        for transport in (client, upstream):
            limit_buffers(transport)
        self._slow_readers.watch(room, connection)
        may_switch = head.headers.get("Upgrade", "").lower() == "websocket"
        request = self._head_for(head, history, room) + head.rest
        rooms_lead_s = self._meetings.of(room).liaison.ahead_s
        ahead_s = math.inf if rooms_lead_s is None else time.monotonic() - time.time() - rooms_lead_s
        client.join(upstream, request, may_switch, partial(self._admission.answered, attempt), ahead_s)
        if attempt.grant:
            self._close_when_lapsed(attempt.grant, upstream)

    def _head_for(self, head: Head, history: dict[str, str], room: str) -> bytes:
        """It is made afresh, so the gateway sees neither the client's token nor a limit that the client wrote."""
        passed = {name: value for name, value in head.headers.items() if _PASSED_ON.fullmatch(name)}
        passed |= self._gateways.headers(room)
        passed |= {"Host": "localhost", **history}
        target = head.url.without_query_params("token").raw_path_qs
        return "\r\n".join([f"GET {target} HTTP/1.1", *map(": ".join, passed.items()), "", ""]).encode("latin-1")

    def _close_when_lapsed(self, grant: Grant, upstream: CopiedTransport) -> None:
        """The client then reconnects, and is told why it is refused. While the proxy cannot tell, its sound waits."""
        try:
            self._admission.require_current(grant)
        except RefusalError:
            upstream.abort()
        if not upstream.is_closing():
            upstream.allow(0.0 if self._admission.may_be_revoked(grant) else time.monotonic() + _ALLOWED_S)
            asyncio.get_running_loop().call_later(_RECHECK_S, self._close_when_lapsed, grant, upstream)

    async def _connect(self, room: str) -> CopiedTransport:
        problem = "does not answer"
        try:
            async with asyncio.timeout(HOLD_S):
                while True:
                    gateway = self._gateways.url(room)
                    with suppress(OSError), ExitStack() as unless_ready:
                        async with asyncio.timeout(_CONNECT_WITHIN_S):  # its machine may be gone, and a standby lead
                            upstream = await self._open(gateway)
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

    async def _open(self, gateway: URL) -> CopiedTransport:
        """It is probed when quiet: a machine that loses power closes nothing, and a browser cannot ping to find out."""
        assert gateway.host and gateway.port
        async with reaching(gateway.host) as address:
            with socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as dialled:
                probed(dialled).setblocking(False)
                await asyncio.get_running_loop().sock_connect(dialled, (address, gateway.port))
                return await self._copier.take_gateway(dialled.dup(), gateway.host if gateway.scheme == "https" else "")
