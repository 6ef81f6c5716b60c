"""The proxy's child processes. Heavy work runs in them, so that it can never delay a mute."""

import asyncio
import contextlib
import logging
import socket
import sys
from asyncio.subprocess import Process
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from micmesh import vital
from micmesh.children import child
from micmesh.proxy.access import tokens

MICMESH = [sys.executable, "-m", "micmesh"]
_TOKEN_S = 366 * 86_400
_WATCH_EVERY_S = 0.25
_IDLE_S = 60.0  # no job waits so long for the archive

_log = logging.getLogger(__name__)


class Watchdog:
    """Kills a child that gives no sign of life. Time in which this process did not run either is not counted."""

    def __init__(self, process: Process, patience_s: float) -> None:
        self._process = process
        self._left_s = patience_s

    def allow(self, patience_s: float) -> None:
        """The child lives, and has so long for its next sign."""
        self._left_s = patience_s

    async def run(self) -> None:
        while self._left_s > 0:
            await asyncio.sleep(_WATCH_EVERY_S)
            self._left_s -= _WATCH_EVERY_S
        _log.error("a child process hangs, and is killed", extra={"pid": self._process.pid})
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()


@contextlib.asynccontextmanager
async def job(
    command: Sequence[str], secrets: Mapping[str, str], niceness: int, **options: Any
) -> AsyncIterator[Process]:
    """A `child` that is `watched` until it is done."""
    async with child(command, secrets, niceness, **options) as process, watched(process):
        yield process


def watched(process: Process) -> contextlib.AbstractAsyncContextManager[None]:
    """Within this, the process is killed if it uses no processor for a minute."""
    watchdog = Watchdog(process, _IDLE_S)
    return vital.alongside(watchdog.run(), _allow_while_it_works(process, watchdog))


async def _allow_while_it_works(process: Process, watchdog: Watchdog) -> None:
    used = None
    while True:
        before, used = used, _processor_time(process)
        if used is None or used != before:
            watchdog.allow(_IDLE_S)
        await asyncio.sleep(_WATCH_EVERY_S)


def _processor_time(process: Process) -> int | None:
    """In ticks. None where the system does not say, which only Linux does."""
    try:
        user, system = Path(f"/proc/{process.pid}/stat").read_bytes().rpartition(b")")[2].split()[11:13]
    except (OSError, ValueError):
        return None
    return int(user) + int(system)


class ChildClients:
    """Starts commands that are clients of this proxy like any other, each with an audio token for one room."""

    def __init__(self, secret: str | None, listener: socket.socket) -> None:
        """The listener is on loopback, with no TLS."""
        self._secret = secret
        self.url = "http://{}:{}".format(*listener.getsockname())

    def start(
        self, command: str, room: str, options: Sequence[str], niceness: int
    ) -> contextlib.AbstractAsyncContextManager[Process]:
        words = [*MICMESH, command, "--url", self.url, *options, "--", room]
        return child(words, {"MICMESH_TOKEN": self.token(command, room)}, niceness)

    def token(self, command: str, room: str, maker: tokens.Grant | None = None, back_s: float = 0.0) -> str:
        """With a `maker`, it is for a child of theirs."""
        grant = tokens.new_grant(maker.who if maker else f"the proxy's {command}", "audio", room, _TOKEN_S, maker)
        return tokens.signed(self._secret, replace(grant, back_s=back_s)) if self._secret else ""
