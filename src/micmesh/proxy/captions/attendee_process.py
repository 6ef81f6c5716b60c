"""The proxy's side of the attendees' server. It holds the port, and starts the process when someone comes to it."""

import asyncio
import logging
import socket
import sys
from asyncio.subprocess import PIPE, Process
from collections.abc import Mapping, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from micmesh import vital
from micmesh.children import child
from micmesh.proxy.captions.attendees import Bulletin
from micmesh.proxy.programs import Watchdog
from micmesh.web.access import Access

_NICENESS = 10
_RESTART_AFTER_S = 1.0
_STARTS_WITHIN_S = 120.0
_STUCK_S = 30.0  # with no answer to a bulletin
_STUCK_BYTES = 2**24  # of bulletins that it has not read

_log = logging.getLogger(__name__)


class AttendeeProcess:
    def __init__(self, listener: socket.socket, access: Access, origins: Sequence[str] = ()) -> None:
        """The `origins` are those of every proxy's attendees' server."""
        self.readers: dict[str, int] = {}  # by room
        self._listener = listener
        tls_words, tls_files = access.tls_for_a_child()
        self._options, self._files = [str(listener.fileno()), *tls_words, *origins], [listener.fileno(), *tls_files]
        self._process: Process | None = None
        self._snapshots: dict[str, tuple[str | None, str | None]] = {}  # that the process has

    def publish(self, rooms: Mapping[str, Bulletin], *, are_all: bool) -> None:
        """The process serves once it has its first line, so that must have every room."""
        if not (self._process and (pipe := self._process.stdin) and (are_all or self._snapshots)) or pipe.is_closing():
            return
        if pipe.transport.get_write_buffer_size() > _STUCK_BYTES:
            with suppress(ProcessLookupError):
                self._process.kill()
            return
        bulletins = {}
        for room, it in rooms.items():
            both = it.snapshot, it.posters_snapshot
            is_known, self._snapshots[room] = self._snapshots.get(room) == both, both
            bulletins[room] = replace(it, snapshot=None, posters_snapshot=None) if is_known else it
        pipe.write(msgspec.json.encode(bulletins) + b"\n")

    async def run(self) -> None:
        command = [sys.executable, "-m", "micmesh.proxy.captions.attendees", *self._options]
        while True:
            await self._until_someone_comes()
            try:
                async with child(command, {}, _NICENESS, stdin=PIPE, pass_fds=self._files) as process:
                    assert process.stdout is not None
                    self._process, self._snapshots = process, {}
                    watchdog = Watchdog(process, _STARTS_WITHIN_S)
                    async with vital.alongside(watchdog.run()):
                        async for line in process.stdout:
                            self.readers = msgspec.json.decode(line, type=dict[str, int])
                            watchdog.allow(_STUCK_S)
                    problem = f"exit status {await process.wait()}"
            except OSError as error:
                problem = str(error)
            self._process, self.readers = None, {}
            _log.error("the attendees' server has failed", extra={"problem": problem})
            await asyncio.sleep(_RESTART_AFTER_S)

    async def _until_someone_comes(self) -> None:
        loop, has_come = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._listener, has_come.set)
        try:
            await has_come.wait()
        finally:
            loop.remove_reader(self._listener)
