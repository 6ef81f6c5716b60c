"""The proxy's side of the copier. It keeps that process running, and hands it connections."""

import asyncio
import itertools
import logging
import os
import socket
import sys
from asyncio.subprocess import DEVNULL
from contextlib import AsyncExitStack, ExitStack, suppress

from micmesh import vital
from micmesh.children import child
from micmesh.proxy.copier import messages
from micmesh.proxy.copier.messages import BEAT_EVERY_S, Channel, Message, Open
from micmesh.proxy.copier.transport import CopiedTransport
from micmesh.proxy.programs import Watchdog
from micmesh.web.access import Access
from micmesh.web.connections import Connection

_NICENESS = -20  # so it has the proxy's own
_STARTS_WITHIN_S = 120.0
_STUCK_S = 5.0
_RESTART_AFTER_S = 0.2
_RETRY_S = 0.005

_log = logging.getLogger(__name__)


class Copier:
    """Its coroutines wait while the process starts, and raise OSError. They take charge of the socket in any case."""

    def __init__(self, access: Access) -> None:
        self.is_up = asyncio.Event()
        self._options, self._tls_files = access.tls_for_a_child()
        self._transports: dict[int, CopiedTransport] = {}
        self._numbers = itertools.count()
        self._channel: Channel  # these three are the present process's
        self._sockets: socket.socket
        self._watchdog: Watchdog

    @property
    def connections(self) -> int:
        return len(self._transports)

    def holds(self, transport: asyncio.Transport) -> bool:
        return isinstance(transport, CopiedTransport) and self._transports.get(transport.number) is transport

    async def run(self) -> None:
        while True:
            try:
                problem = f"exit status {await self._run_once()}"
            except OSError as error:
                problem = str(error)
            _log.error("the copier has failed", extra={"problem": problem})
            await asyncio.sleep(_RESTART_AFTER_S)

    async def greet(self, client: Connection, accepted: socket.socket, whose_turns: str, is_known: bool) -> None:
        """Shakes hands by TLS, and then connects the `client`."""
        transport = await self._open(accepted, Open(next(self._numbers), whose_turns, is_known))
        transport.set_protocol(client)
        transport.resume_reading()
        client.connection_made(transport)

    async def take_client(self, client: Connection) -> CopiedTransport:
        """One that speaks TLS is there already."""
        if isinstance(client.transport, CopiedTransport):
            return client.transport
        shared = socket.socket(fileno=os.dup(client.transport.get_extra_info("socket").fileno()))
        client.move_to(transport := await self._open(shared, Open(next(self._numbers))))
        return transport

    async def take_gateway(self, connected: socket.socket, tls_name: str) -> CopiedTransport:
        return await self._open(connected, Open(next(self._numbers), tls_server=tls_name))

    async def _open(self, shared: socket.socket, asked: Open) -> CopiedTransport:
        with ExitStack() as unless_open:
            unless_open.callback(shared.close)
            while await self.is_up.wait():
                transport = CopiedTransport(asked.connection, shared, self._channel, has_tls=bool(asked.tls_client))
                with suppress(BlockingIOError, BrokenPipeError):
                    socket.send_fds(self._sockets, [b"."], [shared.fileno()])
                    break
                await asyncio.sleep(_RETRY_S)
            self._transports[asked.connection] = transport
            self._channel.send(asked)
            unless_open.callback(transport.abort)
            await transport.is_settled.wait()
            if transport.is_closing():
                raise ConnectionResetError
            unless_open.pop_all()
        return transport

    async def _run_once(self) -> int:
        async with AsyncExitStack() as stack:
            near, far, self._sockets, far_sockets = map(
                stack.enter_context, (*socket.socketpair(), *socket.socketpair())
            )
            self._sockets.setblocking(False)
            files = [far.fileno(), far_sockets.fileno()]
            command = [sys.executable, "-m", "micmesh.proxy.copier", *map(str, files), *self._options]
            files += self._tls_files
            process = await stack.enter_async_context(child(command, {}, _NICENESS, stdout=DEVNULL, pass_fds=files))
            far.close()
            far_sockets.close()
            self._channel, self._watchdog = Channel(self._receive), Watchdog(process, _STARTS_WITHIN_S)
            line, _ = await asyncio.get_running_loop().connect_accepted_socket(lambda: self._channel, near.dup())
            stack.callback(line.abort)
            stack.callback(self._lose_all)
            async with vital.alongside(self._watchdog.run(), self._keep_beating()):
                return await process.wait()

    async def _keep_beating(self) -> None:
        while True:
            self._channel.send(messages.Beat())
            await asyncio.sleep(BEAT_EVERY_S)

    def _receive(self, message: Message) -> None:
        self._watchdog.allow(_STUCK_S)
        if isinstance(message, messages.Beat):
            self.is_up.set()
        elif transport := self._transports.get(message.connection):
            transport.receive(message)
            if isinstance(message, messages.Lost):
                del self._transports[message.connection]

    def _lose_all(self) -> None:
        self.is_up.clear()
        while self._transports:
            self._transports.popitem()[1].abort()
