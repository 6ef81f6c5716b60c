"""What the gateway's and the proxy's web servers have in common: admission, errors as JSON, and listening."""

import asyncio
import logging
import os
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager
from dataclasses import replace
from functools import partial
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from micmesh.common import IDEMPOTENCY_KEY, MALFORMED, TRY_NUMBER, InputError
from micmesh.web.access import KEPT_OPEN, Access, RefusalError

T = TypeVar("T")

MAX_LINE_BYTES = 32_768  # room for a `from=` that names a thousand streams
MAX_BODY_BYTES = 16_384
CLOSING_S = 1.0  # for a WebSocket's closing handshake
HUNG_UP = 499  # no answer was sent; the number is nginx's
PORTS_HELD = "MICMESH_PORTS_HELD"  # in the environment of a server whose parent is `holding` its ports
_BODY_WITHIN_S = 10.0
_BUFFER_BYTES = 131_072
_BACKLOG = 4096  # a hall scans its QR code all at once
_PREFLIGHT = {
    "Access-Control-Allow-Methods": "GET, POST, PUT, PATCH, DELETE",
    "Access-Control-Allow-Headers": f"Authorization, {IDEMPOTENCY_KEY}, {TRY_NUMBER}",
    "Access-Control-Max-Age": "600",
}

# aiohttp logs a traceback for each malformed request, which would let anyone fill the disk.
_malformed_requests = logging.getLogger("micmesh.malformed_requests")
_malformed_requests.disabled = True
_log = logging.getLogger(__name__)


def json_response(body: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


async def read_json(request: web.Request, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(await request.read() or b"{}", type=kind)
    except MALFORMED as error:
        raise RefusalError(400, f"the request's JSON is not as docs/reference/http-api.md says: {error}") from None


def require_room(request: web.Request, room: str) -> None:
    if (asked := request.match_info["room"]) != room:
        raise RefusalError(404, f"there is no room {asked!r}; this is the gateway of {room!r}")


async def accept_websocket(
    request: web.Request, autoping: bool = True, closing_s: float = CLOSING_S, longest_bytes: int = 1024
) -> web.WebSocketResponse:
    accepted = web.WebSocketResponse(compress=False, max_msg_size=longest_bytes, timeout=closing_s, autoping=autoping)
    handshake = "".join(value for name, value in request.headers.items() if name.lower().startswith("sec-websocket"))
    if not handshake.isascii() or not accepted.can_prepare(request):
        raise RefusalError(400, "this address is a WebSocket; open it with a WebSocket client")
    await accepted.prepare(request)
    return accepted


def limit_buffers(transport: asyncio.BaseTransport) -> None:
    """Left alone, the kernel grows them to megabytes, and hides a stuck client for minutes."""
    for option in (socket.SO_SNDBUF, socket.SO_RCVBUF):
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)


async def admit_all(_: web.Request) -> None:
    """For a server whose handlers each check a code of their own."""


async def _admit_by_token(access: Access, request: web.Request) -> None:
    access.admit(request.headers, request.query, request.match_info.get("room", ""))


@asynccontextmanager
async def http_protocol(
    routes: Iterable[web.AbstractRouteDef],
    access: Access,
    admit: Callable[[web.Request], Awaitable[None]] | None = None,
    answered: Callable[[web.Request, int], None] = lambda *_: None,
    most_body_bytes: int = MAX_BODY_BYTES,
    origins: Collection[str] = (),
    may_keep_open: bool = False,
    release: Callable[[web.Request, web.StreamResponse], None] = lambda *_: None,
    before_answering: Callable[[web.Request], Awaitable[None]] = admit_all,
) -> AsyncIterator[web.Server]:
    """A factory of protocols that serve these routes. `admit` replaces the check of `access`'s one token.

    `release` may still refuse a request whose answer is ready.
    `answered` is given each request with its status, as the answer begins or the client hangs up.
    The answer then waits for `before_answering`.
    Pages from the `origins` may read its answers (CORS). They need a token like anybody else.
    With `may_keep_open`, a request may ask that its connection take another. That spares a proxy its handshakes.
    """
    admit = admit or partial(_admit_by_token, access)

    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.method == "OPTIONS" and request.headers.get("Origin") in origins:
            (preflight := web.Response(status=204, headers=_PREFLIGHT)).force_close()
            return preflight
        try:
            if request.path.startswith(("/v1/", "/metrics")):
                async with asyncio.timeout(_BODY_WITHIN_S):  # first, or a request could be held past its revocation
                    await request.read()
                await admit(request)
            response = await handler(request)
            release(request, response)
        except RefusalError as refusal:
            response = json_response(refusal.body, refusal.status)
        except web.HTTPClientError as error:
            error.__traceback__ = None  # it is in a cycle with the request, and a flood's cycles stall the collector
            response = json_response({"error": f"{error.reason}; see docs/reference/http-api.md"}, error.status)
        except (ConnectionError, TimeoutError, UnicodeError, web.RequestPayloadError):
            response = json_response({"error": "the request is malformed or cut short"}, 400)
        except asyncio.CancelledError:
            answered(request, HUNG_UP)
            raise
        except Exception:
            _log.exception("request failed", extra={"path": request.path})
            raise
        is_kept = may_keep_open and KEPT_OPEN in request.headers
        if response.headers.get("Connection") != "keep-alive" and not is_kept:
            response.force_close()  # the proxy routes a connection by its first request, so there must be no second
        return response

    async def begins(request: web.Request, response: web.StreamResponse) -> None:
        response.headers.setdefault("Cache-Control", "no-store")  # no erasure would reach a browser's cache
        if (origin := request.headers.get("Origin", "")) in origins:
            response.headers.update({"Access-Control-Allow-Origin": origin, "Vary": "Origin"})
        answered(request, response.status)
        await before_answering(request)

    app = web.Application(middlewares=[guard], client_max_size=most_body_bytes)
    app.add_routes(routes)
    app.on_response_prepare.append(begins)
    runner = web.AppRunner(
        app,
        access_log=None,
        logger=_malformed_requests,
        max_line_size=MAX_LINE_BYTES,
        auto_decompress=False,  # a stranger's 16 kB would become 16 MB
        handler_cancellation=True,
        shutdown_timeout=0.05,
    )
    await runner.setup()
    assert runner.server is not None
    try:
        yield runner.server
    finally:
        await runner.cleanup()


@contextmanager
def holding(port: int) -> Iterator[None]:
    """Keeps other users off a port, also while its server restarts. That server needs `PORTS_HELD` set.

    Linux shares such a port only among one user's sockets. This one does not listen, so it takes no connection.
    """
    bind(access := Access(port=port)).close()  # fails even if it is this user who holds the port
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # to bind beside connections that have closed
        try:
            holder.bind(("0.0.0.0", port))
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
            socket.create_server(("0.0.0.0", port), reuse_port=True).close()  # fails if anyone came in between
        except OSError as error:
            raise _cannot_listen(access, error) from None
        yield


def _cannot_listen(access: Access, error: OSError) -> InputError:
    problem = os.strerror(error.errno) if error.errno and error.errno > 0 else "no such address"
    return InputError(f"cannot listen on {access.url} ({problem}); choose another port or host")


def bind(access: Access) -> socket.socket:
    family = socket.AF_INET6 if ":" in access.host else socket.AF_INET
    is_held = access.port != 0 and PORTS_HELD in os.environ
    try:
        listener = socket.create_server((access.host, access.port), family=family, backlog=_BACKLOG, reuse_port=is_held)
    except OSError as error:
        raise _cannot_listen(access, error) from None
    listener.setblocking(False)
    _log.info("listening", extra={"url": url_of(listener, access)})
    return listener


def url_of(listener: socket.socket, access: Access) -> str:
    """It is news if the port was 0."""
    return replace(access, port=listener.getsockname()[1]).url
