"""The proxy's child processes. Heavy work runs in them, so that it can never delay the copying of a live frame."""

import asyncio
import contextlib
import os
import sys
from asyncio.subprocess import DEVNULL, PIPE, Process
from collections.abc import AsyncIterator, Mapping, Sequence

MICMESH = [sys.executable, "-m", "micmesh"]


@contextlib.asynccontextmanager
async def child(
    words: Sequence[str], secrets: Mapping[str, str], niceness: int, *, stderr: int | None = None
) -> AsyncIterator[Process]:
    """Runs a micmesh command, with no secret but those given. It is killed on leaving."""
    environment = {name: value for name, value in os.environ.items() if not name.endswith("_TOKEN")} | dict(secrets)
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
