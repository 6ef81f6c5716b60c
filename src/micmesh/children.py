"""Runs a child process for as long as a block of asynchronous code."""

import asyncio
import contextlib
import ctypes
import os
import signal
import struct
import sysconfig
from asyncio.subprocess import DEVNULL, PIPE, Process
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import Any, BinaryIO

from micmesh.orphans import PARENT_PID

_MOST_LOG_BYTES = 2**24
_SCHED_SETATTR = {"x86_64-linux-gnu": 314, "aarch64-linux-gnu": 274}  # neither Python nor an older glibc wraps it
_SCHED_ATTR, _KEEP_POLICY = struct.Struct("IIQiIQQQ"), 0x08
LONG_SLICE_NS = 4_000_000  # the kernel's own are 3 ms at most


def give_way(pid: int, niceness: int, slice_ns: int = LONG_SLICE_NS) -> None:
    """Lowers the priority of a process, or of a thread by its native id, to that niceness. That needs no privilege.

    It also gets a long time slice: from Linux 6.12 on, whatever wakes with a shorter one can preempt it.
    """
    os.setpriority(os.PRIO_PROCESS, pid, lowered := max(niceness, os.getpriority(os.PRIO_PROCESS, 0)))
    if niceness > 0 and (call := _SCHED_SETATTR.get(sysconfig.get_config_var("MULTIARCH"))):
        wish = _SCHED_ATTR.pack(_SCHED_ATTR.size, 0, _KEEP_POLICY, lowered, 0, slice_ns, 0, 0)
        ctypes.CDLL(None).syscall(call, pid, wish, 0)


@contextlib.asynccontextmanager
async def child(
    command: Sequence[str], secrets: Mapping[str, str], niceness: int, grace_s: float = 0.0, **options: Any
) -> AsyncIterator[Process]:
    """Runs it with no secret but those given. It is killed on leaving, or if its parent is. Raises OSError.

    With a `grace_s` it first gets SIGTERM on leaving, and so long to end by itself.
    """
    environment = {name: value for name, value in os.environ.items() if not name.endswith("_TOKEN")} | dict(secrets)
    environment[PARENT_PID] = str(os.getpid())
    options = {"stdin": DEVNULL, "stdout": PIPE, **options}
    process = await asyncio.create_subprocess_exec(*command, env=environment, **options)
    try:
        with contextlib.suppress(ProcessLookupError):
            give_way(process.pid, niceness)
        yield process
    finally:
        if grace_s and process.returncode is None:
            await _terminate(process, grace_s)
        kill(process)
        await process.wait()


def kill(process: Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()


async def _terminate(process: Process, grace_s: float) -> None:
    """Its caller is being cancelled already, and a second cancellation does not cut the grace short."""
    timer = asyncio.get_running_loop().call_later(grace_s, kill, process)
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
        process.send_signal(signal.SIGCONT)
    while process.returncode is None:
        with contextlib.suppress(asyncio.CancelledError):
            await process.wait()
    timer.cancel()


def open_log(log: Path) -> BinaryIO:
    """A child runs without its log rather than not at all."""
    with contextlib.suppress(OSError):
        log.parent.mkdir(exist_ok=True)
        return log.open("wb") if log.exists() and log.stat().st_size > _MOST_LOG_BYTES else log.open("ab")
    return Path(os.devnull).open("wb")
