"""How far each talker's captions have come, so that a new recogniser goes on from there. It holds no words."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from micmesh import durable
from micmesh.common import MALFORMED
from micmesh.events import plan_id_of
from micmesh.proxy.captions.board import Caption

_KEPT_S = 120.0  # before the latest line; no recogniser goes back so far


class _Marks(Struct, frozen=True):
    meeting: str
    ends: dict[int, float] = {}  # by plan id: the end of the last line that readers were sent, by the room's clock


class CaptionMarks:
    """A room has them while its captions are being read. With no `file` they are only in memory."""

    def __init__(self, file: Path | None) -> None:
        self._file = file
        self._rooms: dict[str, _Marks] = {}
        self._has_changed = asyncio.Event()
        with suppress(OSError, *MALFORMED):  # captions then begin at the present
            self._rooms = msgspec.json.decode(file.read_bytes(), type=dict[str, _Marks]) if file else {}

    def of(self, room: str, meeting: str) -> dict[int, float] | None:
        """None unless that meeting's captions were being read."""
        marks = self._rooms.get(room)
        return marks.ends if marks and marks.meeting == meeting else None

    def note(self, room: str, meeting: str, lines: Iterable[Caption]) -> None:
        ends = dict(self.of(room, meeting) or {})
        for line in lines:
            plan_id = plan_id_of(line.stream)
            ends[plan_id] = max(ends.get(plan_id, 0.0), line.end)
        kept_from = max(ends.values(), default=0.0) - _KEPT_S
        marks = _Marks(meeting, {plan_id: end for plan_id, end in ends.items() if end > kept_from})
        if marks != self._rooms.get(room):
            self._rooms[room] = marks
            self._has_changed.set()

    def forget(self, room: str) -> None:
        if self._rooms.pop(room, None):
            self._has_changed.set()

    async def keep_saving(self) -> None:
        """No caption waits for the disk."""
        while await self._has_changed.wait():
            self._has_changed.clear()
            if self._file:
                with suppress(OSError):  # some lines may then come twice after a restart
                    await asyncio.to_thread(durable.replace_file, self._file, msgspec.json.encode(self._rooms))
