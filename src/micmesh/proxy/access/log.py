"""Who asked for what, and with what result. docs/reference/access.md has the format."""

import asyncio
import errno
import json
import logging
import os
import time
from collections import Counter, deque
from collections.abc import Hashable
from contextlib import suppress
from functools import partial
from pathlib import Path

from micmesh import durable, vital
from micmesh.archive.spans import stamp

_WINDOW_S = 60.0
_RETRY_S = 1.0
_MOST_WAITING = 100_000  # lines, while the disk is full
_TAIL_BYTES = 2**22  # of the log, in which a start looks for the lines that may be missing
_SYNCED_WITHIN_S = 1.0
_LINES_OF_A_KIND = 10  # in one window; the rest are counted
_PRIVATELY = partial(os.open, mode=0o600)

_log = logging.getLogger(__name__)


class AccessLog:
    """One JSON object a line, only ever appended. The file is opened for each line, so that it can be rotated.

    A change's line is first drafted in a second file, before anything is done. If the process dies before the log
    has it for good, the next start adds it.
    """

    def __init__(self, path: Path) -> None:
        self._path, self._drafts = path, path.with_suffix(".pending")
        self._waiting = deque[bytes](maxlen=_MOST_WAITING)
        self._counts = Counter[Hashable]()
        self._unwritten: dict[Hashable, tuple[str, str, dict[str, object]]] = {}  # the last of each kind
        self._under_way: set[int] = set()  # the numbers of the changes that have only a draft
        self._drafted = 0  # lines, since that file was last emptied
        self._add_the_drafts()

    def draft(self, number: int, who: str, did: str, **details: object) -> None:
        """The line of that change, unless another is drafted or written for it."""
        self._under_way.add(number)
        self._draft(number, _line(who, did, details))

    async def sync(self) -> None:
        """The drafts. A disk that is full or stuck holds up no order."""
        with suppress(OSError):
            await vital.within(asyncio.to_thread(durable.sync, self._drafts), _SYNCED_WITHIN_S)

    def withdraw(self, number: int) -> None:
        """Nothing was done."""
        self._finish(number, b"")

    def write(self, who: str, did: str, number: int = 0, /, **details: object) -> None:
        self._finish(number, line := _line(who, did, details))
        self._waiting.append(line)
        if error := self._flush():  # a full disk must not keep anyone from muting a room
            _log.error("cannot write the access log", extra={"problem": str(error), "line": json.loads(line)})

    def write_or_count(self, kind: Hashable, who: str, did: str, **details: object) -> None:
        """For what a client can repeat at will."""
        self._counts[kind] += 1
        if self._counts[kind] <= _LINES_OF_A_KIND:
            self.write(who, did, **details)
        else:
            self._unwritten[kind] = who, did, details

    async def run(self) -> None:
        async with vital.alongside(self._keep_flushing()):
            while True:
                try:
                    await asyncio.sleep(_WINDOW_S)
                finally:
                    for kind, (who, did, details) in self._unwritten.items():
                        self.write(who, did, **details, times=self._counts[kind] - _LINES_OF_A_KIND)
                    self._counts.clear()
                    self._unwritten.clear()

    async def _keep_flushing(self) -> None:
        while True:
            await asyncio.sleep(_RETRY_S)
            if self._waiting:
                self._flush()
            if (drafted := self._drafted) and not (self._waiting or self._under_way):
                with suppress(OSError):
                    await asyncio.to_thread(durable.sync, self._path)
                    if drafted == self._drafted:
                        os.truncate(self._drafts, 0)
                        self._drafted = 0

    def _finish(self, number: int, line: bytes) -> None:
        if number in self._under_way:
            self._under_way.remove(number)
            self._draft(number, line)

    def _draft(self, number: int, line: bytes) -> None:
        self._drafted += 1
        with suppress(OSError), open(self._drafts, "ab", buffering=0, opener=_PRIVATELY) as file:
            file.write(b"\n%d %s" % (number, line))

    def _add_the_drafts(self) -> None:
        with suppress(OSError), open(self._drafts, "a+b", opener=_PRIVATELY) as drafts:
            drafts.seek(0)
            if lines := dict(it.partition(b" ")[::2] for it in drafts.read().splitlines()):
                with open(self._path, "a+b", opener=_PRIVATELY) as log:
                    log.seek(max(log.tell() - _TAIL_BYTES, 0))
                    logged = {*log.read().splitlines()}
                self._waiting.extend(it for it in lines.values() if it.endswith(b"}") and it not in logged)
                if not self._flush():
                    durable.sync(self._path)
                    drafts.truncate(0)
            durable.sync(self._path.parent)

    def _flush(self) -> OSError | None:
        """A line that the disk has taken only in part is ended, and then written again."""
        try:
            with open(self._path, "a+b", buffering=0, opener=_PRIVATELY) as file:
                os.fchmod(file.fileno(), 0o600)
                is_torn = file.tell() and os.pread(file.fileno(), 1, file.tell() - 1) != b"\n"
                while self._waiting:
                    line = b"\n" * bool(is_torn) + self._waiting[0] + b"\n"
                    if file.write(line) < len(line):
                        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
                    self._waiting.popleft()
                    is_torn = False
        except OSError as error:
            return error
        return None


def _line(who: str, did: str, details: dict[str, object]) -> bytes:
    return json.dumps({"at": stamp(time.time()), "who": who, "did": did, **details}).encode()
