"""The proxy's child processes. Heavy work runs in them, so that it can never delay the copying of a live frame."""

import asyncio
import contextlib
import os
import sys
from asyncio.subprocess import DEVNULL, PIPE, Process
from collections.abc import AsyncIterator, Mapping, Sequence

from micmesh.orphans import PARENT_PID
from micmesh.proxy import tokens

MICMESH = [sys.executable, "-m", "micmesh"]
_TOKEN_S = 366 * 86_400


@contextlib.asynccontextmanager
async def child(
    words: Sequence[str], secrets: Mapping[str, str], niceness: int, *, stderr: int | None = None
) -> AsyncIterator[Process]:
    """Runs a micmesh command, with no secret but those given. It is killed on leaving, or if the proxy is."""
    environment = {name: value for name, value in os.environ.items() if not name.endswith("_TOKEN")} | dict(secrets)
    environment[PARENT_PID] = str(os.getpid())
    process = await asyncio.create_subprocess_exec(
        *MICMESH, *words, stdin=DEVNULL, stdout=PIPE, stderr=stderr, env=environment
    )
    try:
        with contextlib.suppress(ProcessLookupError):
            os.setpriority(os.PRIO_PROCESS, process.pid, max(niceness, os.getpriority(os.PRIO_PROCESS, 0)))
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


class ChildClients:
    """Starts commands that are clients of this proxy like any other, each with an audio token for one room."""

    url: str  # on loopback, and with no TLS

    def __init__(self, secret: str | None) -> None:
        self._secret = secret

    def start(
        self, command: str, room: str, options: Sequence[str], niceness: int
    ) -> contextlib.AbstractAsyncContextManager[Process]:
        token = self._secret and tokens.issue(self._secret, f"the proxy's {command}", "audio", room, _TOKEN_S)
        return child([command, "--url", self.url, *options, "--", room], {"MICMESH_TOKEN": token or ""}, niceness)
