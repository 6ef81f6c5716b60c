"""Who asked for what, and with what result. docs/reference/access.md has the format."""

import asyncio
import errno
import json
import logging
import os
import time
from collections import Counter, deque
from collections.abc import Hashable
from functools import partial
from pathlib import Path

from micmesh import vital
from micmesh.archive.spans import stamp

_WINDOW_S = 60.0
_RETRY_S = 1.0
_MOST_WAITING = 100_000  # lines, while the disk is full
_LINES_OF_A_KIND = 10  # in one window; the rest are counted

_log = logging.getLogger(__name__)


class AccessLog:
    """One JSON object a line, only ever appended. The file is opened for each line, so that it can be rotated."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._waiting = deque[bytes](maxlen=_MOST_WAITING)
        self._counts = Counter[Hashable]()
        self._unwritten: dict[Hashable, tuple[str, str, dict[str, object]]] = {}  # the last of each kind

    def write(self, who: str, did: str, **details: object) -> None:
        line = {"at": stamp(time.time()), "who": who, "did": did, **details}
        self._waiting.append(json.dumps(line).encode())
        if error := self._flush():  # a full disk must not keep anyone from muting a room
            _log.error("cannot write the access log", extra={"problem": str(error), "line": line})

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

    def _flush(self) -> OSError | None:
        """A line that the disk has taken only in part is ended, and then written again."""
        try:
            with open(self._path, "a+b", buffering=0, opener=partial(os.open, mode=0o600)) as file:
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
