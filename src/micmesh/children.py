"""Runs a child process for as long as a block of asynchronous code."""

import asyncio
import contextlib
import os
from asyncio.subprocess import DEVNULL, PIPE, Process
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import Any, BinaryIO

from micmesh.orphans import PARENT_PID

_MOST_LOG_BYTES = 2**24


@contextlib.asynccontextmanager
async def child(
    command: Sequence[str], secrets: Mapping[str, str], niceness: int, **options: Any
) -> AsyncIterator[Process]:
    """Runs it with no secret but those given. It is killed on leaving, or if its parent is. Raises OSError."""
    environment = {name: value for name, value in os.environ.items() if not name.endswith("_TOKEN")} | dict(secrets)
    environment[PARENT_PID] = str(os.getpid())
    options = {"stdin": DEVNULL, "stdout": PIPE, **options}
    process = await asyncio.create_subprocess_exec(*command, env=environment, **options)
    try:
        with contextlib.suppress(ProcessLookupError):
            os.setpriority(os.PRIO_PROCESS, process.pid, max(niceness, os.getpriority(os.PRIO_PROCESS, 0)))
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


def open_log(log: Path) -> BinaryIO:
    """A child runs without its log rather than not at all."""
    with contextlib.suppress(OSError):
        log.parent.mkdir(exist_ok=True)
        return log.open("wb") if log.exists() and log.stat().st_size > _MOST_LOG_BYTES else log.open("ab")
    return Path(os.devnull).open("wb")
