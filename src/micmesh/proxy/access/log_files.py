"""The access log's two files. Every call here may block for as long as the disk does."""

import errno
import json
import logging
import os
from collections import deque
from contextlib import suppress
from functools import partial
from pathlib import Path

from micmesh import durable

_MOST_WAITING = 100_000  # lines, while the disk is full
_TAIL_BYTES = 2**22  # of the log, in which a start looks for the lines that may be missing
_PRIVATELY = partial(os.open, mode=0o600)

_log = logging.getLogger(__name__)


class LogFiles:
    """One JSON object a line, only ever appended. The file is opened for each line, so that it can be rotated.

    A change's line is first drafted in a second file, before anything is done. If the process dies before the log
    has it for good, the next start adds it.
    """

    def __init__(self, path: Path) -> None:
        self._path, self._drafts = path, path.with_suffix(".pending")
        self._waiting = deque[bytes](maxlen=_MOST_WAITING)
        self._under_way: set[int] = set()  # the numbers of the changes that have only a draft
        self._has_drafts = False
        self._add_the_drafts()

    def draft(self, number: int, line: bytes) -> None:
        self._under_way.add(number)
        self._draft(number, line)

    def sync_the_drafts(self) -> None:
        with suppress(OSError):
            durable.sync(self._drafts)

    def finish(self, number: int, line: bytes) -> None:
        """Replaces that change's draft, if it has one. With no line, nothing was done."""
        if number in self._under_way:
            self._under_way.remove(number)
            self._draft(number, line)

    def write(self, number: int, line: bytes) -> None:
        self.finish(number, line)
        self._waiting.append(line)
        if error := self._flush():
            _log.error("cannot write the access log", extra={"problem": str(error), "line": json.loads(line)})

    def tidy(self) -> None:
        """Writes what a full disk has refused, and drops the drafts once the log has them all for good."""
        if self._waiting:
            self._flush()
        if self._has_drafts and not (self._waiting or self._under_way):
            with suppress(OSError):
                durable.sync(self._path)
                os.truncate(self._drafts, 0)
                self._has_drafts = False

    def _draft(self, number: int, line: bytes) -> None:
        self._has_drafts = True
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
