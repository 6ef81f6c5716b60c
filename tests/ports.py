"""Ports on loopback for servers that start later, or stop and start again."""

import asyncio
import atexit
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager, suppress

from micmesh.web.access import Access
from micmesh.web.server import bind, url_of

_held = ExitStack()
atexit.register(_held.close)


def reserved_port() -> int:
    """It stays bound but not listening, so the system gives it to nobody else, and a server can still ask for it.

    That holds only in the network namespace of the caller.
    """
    holder = _held.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return int(holder.getsockname()[1])


def reserved_radio_port() -> int:
    """As `reserved_port`, but for UDP too, or any socket that sends could be given it first."""
    while True:
        holder = _held.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        with suppress(OSError):
            holder.bind(("127.0.0.1", port := reserved_port()))  # a radio binds only its groups' addresses
            return port


@asynccontextmanager
async def listening(protocol: Callable[[], asyncio.Protocol], access: Access) -> AsyncIterator[str]:
    """A server with no limits on strangers. Gives its URL."""
    tls, listener = access.tls(), bind(access)
    server = await asyncio.get_running_loop().create_server(protocol, sock=listener, ssl=tls)
    try:
        yield url_of(listener, access)
    finally:
        server.close()
