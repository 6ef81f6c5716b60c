"""Which of a room's latest sound has been captioned, so that a new recogniser goes on from there. It holds no words."""

import asyncio
import math
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from micmesh import durable
from micmesh.common import MALFORMED
from micmesh.orders.spans import Moments
from micmesh.proxy.transcripts.lines import Read

_KEPT_S = 120.0  # before the latest line; no recogniser goes back so far


class _Marks(Struct, frozen=True):
    meeting: str
    read: Read


class CaptionMarks:
    """Of each room's last meeting that had captions. With no `file` they are only in memory."""

    def __init__(self, file: Path | None) -> None:
        self._file = file
        self._rooms: dict[str, _Marks] = {}
        self._own: dict[str, _Marks] = {}  # without the file's, whose lines may have died with the last process
        self._has_changed = asyncio.Event()
        with suppress(OSError, *MALFORMED):  # captions then begin at the present
            self._rooms = msgspec.json.decode(file.read_bytes(), type=dict[str, _Marks]) if file else {}

    def of(self, room: str, meeting: str) -> Read | None:
        """None unless that meeting has been captioned."""
        marks = self._rooms.get(room)
        return marks.read if marks and marks.meeting == meeting else None

    def note(self, room: str, meeting: str, more: Read) -> None:
        self._own[room] = _with(self._own.get(room), meeting, more)
        self._set(room, _with(self._rooms.get(room), meeting, more))

    def settle(self, room: str, meeting: str, stored: Read) -> bool:
        """Takes the store's word in place of the file's. Returns whether the file had lines that were never stored."""
        self._own[room] = own = _with(self._own.get(room), meeting, stored)
        worded = ((key, its) for key, its in (self.of(room, meeting) or {}).items() if key.endswith("-*"))
        has_lost = any(Moments(its) - own.read.get(key, ()) - stored.get(key, ()) for key, its in worded)
        if has_lost or any(stored.values()):
            self._set(room, own)
        return has_lost

    def _set(self, room: str, marks: _Marks) -> None:
        if marks != self._rooms.get(room):
            self._rooms[room] = marks
            self._has_changed.set()

    async def keep_saving(self) -> None:
        """No caption waits for the disk."""
        while await self._has_changed.wait():
            self._has_changed.clear()
            if self._file:
                with suppress(OSError):  # some lines may then come twice after a restart
                    await asyncio.to_thread(durable.replace_file, self._file, msgspec.json.encode(self._rooms))


def _with(marks: _Marks | None, meeting: str, more: Read) -> _Marks:
    earlier = marks.read if marks and marks.meeting == meeting else {}
    read = {key: Moments([*earlier.get(key, ()), *more.get(key, ())]) for key in {*earlier, *more}}
    kept = [(max((stop for its in read.values() for _, stop in its), default=0.0) - _KEPT_S, math.inf)]
    return _Marks(meeting, {key: left.spans for key, its in read.items() if (left := its & kept)})
