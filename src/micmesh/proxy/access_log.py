"""Who asked for what, and with what result. docs/access.md has the format."""

import asyncio
import json
import logging
import os
import time
from collections import Counter
from collections.abc import Hashable
from pathlib import Path

from micmesh.archive.spans import stamp

_WINDOW_S = 60.0
_LINES_OF_A_KIND = 10  # in one window; the rest are counted

_log = logging.getLogger(__name__)


class AccessLog:
    """One JSON object a line, only ever appended. The file is opened for each line, so that it can be rotated."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._counts = Counter[Hashable]()
        self._unwritten: dict[Hashable, tuple[str, str, dict[str, object]]] = {}  # the last of each kind

    def write(self, who: str, did: str, **details: object) -> None:
        line = {"at": stamp(time.time()), "who": who, "did": did, **details}
        try:
            with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600), "a") as file:
                print(json.dumps(line), file=file)
                os.fchmod(file.fileno(), 0o600)
        except OSError as error:  # a full disk must not keep anyone from muting a room
            _log.error("cannot write the access log", extra={"problem": str(error), "line": line})

    def write_or_count(self, kind: Hashable, who: str, did: str, **details: object) -> None:
        """For what a client can repeat at will."""
        self._counts[kind] += 1
        if self._counts[kind] <= _LINES_OF_A_KIND:
            self.write(who, did, **details)
        else:
            self._unwritten[kind] = who, did, details

    async def run(self) -> None:
        while True:
            try:
                await asyncio.sleep(_WINDOW_S)
            finally:
                for kind, (who, did, details) in self._unwritten.items():
                    self.write(who, did, **details, times=self._counts[kind] - _LINES_OF_A_KIND)
                self._counts.clear()
                self._unwritten.clear()
