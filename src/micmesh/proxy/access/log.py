"""Who asked for what, and with what result. docs/reference/access.md has the format.

A thread of its own writes the files, in the order of the calls. So a disk that is full or stuck holds up no order.
"""

import asyncio
import json
import time
from collections import Counter, deque
from collections.abc import Callable, Hashable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from micmesh import vital
from micmesh.archive.spans import stamp
from micmesh.proxy.access.log_files import LogFiles

_WINDOW_S = 60.0
_TIDY_EVERY_S = 1.0
_STUCK_AFTER_S = 1.0  # nobody waits for a disk that has taken longer over a write
_LINES_OF_A_KIND = 10  # in one window; the rest are counted


class AccessLog:
    def __init__(self, path: Path) -> None:
        """Adds the lines that an earlier process had only drafted. That blocks."""
        self._files = LogFiles(path)
        self._writer = ThreadPoolExecutor(1, "access log")
        self._jobs = deque[tuple[float, Future[None]]]()  # each with when it was given, on the steady clock
        self._counts = Counter[Hashable]()
        self._unwritten: dict[Hashable, tuple[str, str, dict[str, object]]] = {}  # the last of each kind

    def draft(self, number: int, who: str, did: str, **details: object) -> None:
        """The line of that change, unless another is drafted or written for it."""
        self._give(partial(self._files.draft, number, _line(who, did, details)))

    async def sync(self) -> None:
        """Returns when no power cut can take the drafts, or the disk is stuck."""
        self._give(self._files.sync_the_drafts)
        await self.await_writes()

    def withdraw(self, number: int) -> None:
        """Nothing was done."""
        if number:
            self._give(partial(self._files.finish, number, b""))

    def write(self, who: str, did: str, number: int = 0, /, **details: object) -> None:
        self._give(partial(self._files.write, number, _line(who, did, details)))

    def write_or_count(self, kind: Hashable, who: str, did: str, **details: object) -> None:
        """For what a client can repeat at will."""
        self._counts[kind] += 1
        if self._counts[kind] <= _LINES_OF_A_KIND:
            self.write(who, did, **details)
        else:
            self._unwritten[kind] = who, did, details

    async def await_writes(self) -> None:
        """Returns when the files have been given all that came before, or the disk is stuck."""
        self._forget_what_is_done()
        if self._jobs and (left_s := self._jobs[0][0] + _STUCK_AFTER_S - time.monotonic()) > 0:
            await asyncio.wait([asyncio.wrap_future(self._jobs[-1][1])], timeout=left_s)

    async def run(self) -> None:
        async with vital.alongside(self._keep_tidying()):
            while True:
                try:
                    await asyncio.sleep(_WINDOW_S)
                finally:
                    for kind, (who, did, details) in self._unwritten.items():
                        self.write(who, did, **details, times=self._counts[kind] - _LINES_OF_A_KIND)
                    self._counts.clear()
                    self._unwritten.clear()

    async def _keep_tidying(self) -> None:
        while True:
            await asyncio.sleep(_TIDY_EVERY_S)
            await asyncio.wrap_future(self._writer.submit(self._files.tidy))

    def _give(self, job: Callable[[], None]) -> None:
        self._forget_what_is_done()
        self._jobs.append((time.monotonic(), self._writer.submit(job)))

    def _forget_what_is_done(self) -> None:
        while self._jobs and self._jobs[0][1].done():
            self._jobs.popleft()[1].result()


def _line(who: str, did: str, details: dict[str, object]) -> bytes:
    return json.dumps({"at": stamp(time.time()), "who": who, "did": did, **details}).encode()
