"""Each room's captions, from one recogniser that runs only while someone reads, for the staff and the attendees."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeAlias

import msgspec

from micmesh import vital
from micmesh.common import MALFORMED
from micmesh.proxy.access.log import AccessLog
from micmesh.proxy.captions.attendee_process import AttendeeProcess
from micmesh.proxy.captions.board import TICK_S, Caption, CaptionBoard
from micmesh.proxy.captions.marks import CaptionMarks
from micmesh.proxy.captions.readers import Readers
from micmesh.proxy.meetings.hidden import hidden_in
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import MeetingView
from micmesh.proxy.programs import Watchdog

_LINGER_S = 300.0  # after the last reader, so that a phone that was locked for a while has missed nothing
_RESTART_AFTER_S = 5.0  # a recogniser that keeps failing must not keep a core busy
_LOADS_WITHIN_S = 300.0
_STUCK_S = 15.0
_HEALTHY_BEATS = 5  # after so many a recogniser has taken over from one that failed, even if nobody speaks
_HEARTBEAT_S = 2.0  # a browser cannot ping, so only a message shows a page that its connection lives

# Takes a room, and how far each plan id's lines have come if it is to go on from there.
Recogniser: TypeAlias = Callable[
    [str, Mapping[int, float] | None], AbstractAsyncContextManager[asyncio.subprocess.Process]
]

_log = logging.getLogger(__name__)


@dataclass
class RoomCaptions:
    board: CaptionBoard = field(default_factory=CaptionBoard)
    staff: Readers = field(default_factory=Readers)
    read_at_s: float = -math.inf
    sent_at_s: float = field(default_factory=time.monotonic)
    has_failed: bool = False
    logged_attendees: tuple[str, int] = ("", 0)  # of which meeting, and how many


class Captioning:
    def __init__(
        self,
        rooms: Iterable[str],
        meetings: Meetings,
        recogniser: Recogniser,
        attendees: AttendeeProcess,
        access_log: AccessLog,
        marks_file: Path | None = None,
    ) -> None:
        self._marks = CaptionMarks(marks_file)
        self.rooms: dict[str, RoomCaptions] = {}
        for room in rooms:
            self.add(room)
        self._meetings = meetings
        self._recogniser = recogniser
        self._attendees = attendees
        self._access_log = access_log

    def add(self, room: str) -> None:
        if room not in self.rooms:
            self.rooms[room] = RoomCaptions()
            self.rooms[room].board.is_unsure = True

    def is_running(self, room: str) -> bool:
        return bool(self._meetings.current(room)) and time.monotonic() - self.rooms[room].read_at_s < _LINGER_S

    def has_failed(self, room: str) -> bool:
        """Whether readers are being told that captions have stopped."""
        return self.rooms[room].has_failed and self.is_running(room)

    async def run(self) -> None:
        served: dict[str, asyncio.Task[None]] = {}
        async with vital.alongside(self._attendees.run(), self._marks.keep_saving()), asyncio.TaskGroup() as chores:
            while True:
                served |= {
                    it: chores.create_task(self._recognise_when_read(it)) for it in self.rooms if it not in served
                }
                self._attendees.publish({room: await self._tick(room) for room in served})
                for room in served:
                    self._mark(room)
                await asyncio.sleep(TICK_S)

    def _mark(self, name: str) -> None:
        """After a restart the marks wait for the first reader."""
        room, meeting = self.rooms[name], self._meetings.current(name)
        if meeting and room.board.just_sent:
            self._marks.note(name, meeting.id, room.board.just_sent)
        elif meeting is None or (room.read_at_s > -math.inf and not self.is_running(name)):
            self._marks.forget(name)

    def _going_on_from(self, name: str) -> Mapping[int, float] | None:
        """For a recogniser that is about to start. A meeting's first begins at the present."""
        if (meeting := self._meetings.current(name)) is None:
            return None
        ends = self._marks.of(name, meeting.id)
        self._marks.note(name, meeting.id, ())
        self.rooms[name].board.goes_on |= ends is not None
        return ends

    async def _tick(self, name: str) -> tuple[str | None, bytes | None, bytes, bool]:
        room, meeting, attendees = self.rooms[name], self._meetings.current(name), self._attendees.readers.get(name, 0)
        if room.staff or attendees:
            room.read_at_s = time.monotonic()
        if meeting:
            self._log_attendees(room, meeting, attendees)
        orders, liaison, _ = self._meetings.of(name)
        room.board.hidden = hidden_in(orders, meeting) if meeting else ()
        room.board.is_unsure = not liaison.has_read_the_archive
        change = room.board.tick(meeting, room.has_failed, meeting is None or liaison.is_in_effect(meeting))
        if change or time.monotonic() - room.sent_at_s >= _HEARTBEAT_S:
            change, room.sent_at_s = change or b"{}", time.monotonic()
        snapshot = room.board.snapshot()
        await room.staff.send(change, snapshot)
        return (
            meeting.code if meeting else None,
            change,
            snapshot,
            bool(meeting and not liaison.knows_the_code(meeting)),
        )

    def _log_attendees(self, room: RoomCaptions, meeting: MeetingView, count: int) -> None:
        """They have no names, so only their number is logged, each time that it has more than doubled."""
        logged_meeting, logged = room.logged_attendees
        if count > (2 * logged if logged_meeting == meeting.id else 0):
            room.logged_attendees = meeting.id, count
            self._access_log.write("attendees", "read captions", room=meeting.room, meeting=meeting.id, readers=count)

    async def _recognise_when_read(self, room: str) -> None:
        while True:
            if self.is_running(room):
                async with vital.alongside(self._keep_recognising(room)):
                    while self.is_running(room):
                        await asyncio.sleep(TICK_S)
            await asyncio.sleep(TICK_S / 5)

    async def _keep_recognising(self, name: str) -> None:
        room = self.rooms[name]
        while True:
            try:
                async with self._recogniser(name, self._going_on_from(name)) as process:
                    await _read(process, room)
                    problem = f"exit status {status}" if (status := await process.wait()) else ""
            except (OSError, ValueError) as error:  # it cannot be started, or has printed an endless line
                problem = str(error)
            finally:
                room.board.end_drafts()
            if problem:
                room.has_failed = True
                _log.error("the recogniser failed", extra={"room": name, "problem": problem})
            await asyncio.sleep(_RESTART_AFTER_S)


async def _read(recogniser: asyncio.subprocess.Process, room: RoomCaptions) -> None:
    """Until it ends, or is killed for hanging. An empty line is its heartbeat."""
    assert recogniser.stdout is not None
    watchdog, beats = Watchdog(recogniser, _LOADS_WITHIN_S), 0
    async with vital.alongside(watchdog.run()):
        async for line in recogniser.stdout:
            if line == b"\n":
                watchdog.allow(_STUCK_S)
                beats += 1
                room.has_failed &= beats < _HEALTHY_BEATS
            with contextlib.suppress(*MALFORMED):  # a recogniser's library may print, too
                room.board.add(msgspec.json.decode(line, type=Caption))
                room.has_failed = False
