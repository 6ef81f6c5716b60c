"""Keeps the worker's process running for as long as there are jobs. The gateway never waits for it."""

import asyncio
import logging
import sys
from asyncio.subprocess import PIPE
from collections.abc import Callable

import msgspec

from micmesh.children import child
from micmesh.gateway.virtual_desk.jobs import Answer, Job

_COMMAND = [sys.executable, "-m", "micmesh.gateway.virtual_desk"]
_NICENESS = 5
_WAITING_JOBS = 4
_STUCK_S = 30.0  # a busy machine may take some of that to start it
_IDLE_S = 300.0  # it keeps what it has learned through a shorter break
_RESTART_AFTER_S = 2.0

_log = logging.getLogger(__name__)


class WorkerProcess:
    def __init__(self, answered: Callable[[Answer], None]) -> None:
        self._answered = answered
        self._jobs = asyncio.Queue[Job](_WAITING_JOBS)

    def submit(self, job: Job) -> None:
        if self._jobs.full():
            self._jobs.get_nowait()
        self._jobs.put_nowait(job)

    async def run(self) -> None:
        while True:
            try:
                await self._work_from(await self._jobs.get())
            except (OSError, msgspec.DecodeError) as error:  # also a timeout, and the end of its output
                _log.error("the virtual desk's worker has failed", extra={"problem": repr(error)})
                await asyncio.sleep(_RESTART_AFTER_S)

    async def _work_from(self, job: Job) -> None:
        async with child(_COMMAND, {}, _NICENESS, stdin=PIPE) as process:
            assert process.stdin and process.stdout
            while not process.stdin.is_closing():
                process.stdin.write(msgspec.json.encode(job) + b"\n")
                async with asyncio.timeout(_STUCK_S):
                    self._answered(msgspec.json.decode(await process.stdout.readline(), type=Answer))
                try:
                    async with asyncio.timeout(_IDLE_S):
                        job = await self._jobs.get()
                except TimeoutError:
                    return
        raise ChildProcessError(f"exit status {process.returncode}")
