"""All of a proxy's rooms, each with its liaison and its custodian."""

import asyncio
import time
from collections.abc import Iterator
from typing import NamedTuple

from micmesh import vital
from micmesh.archive.stores import Servers
from micmesh.proxy.access.log import AccessLog
from micmesh.proxy.meetings.archive_reader import ArchiveReader
from micmesh.proxy.meetings.custodian import Custodian
from micmesh.proxy.meetings.liaison import Liaison
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.proxy.meetings.view import MeetingView
from micmesh.proxy.pacing import Pacer
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.access import RefusalError

_READ_WITHIN_S = 1.0  # of the start. No request waits for longer, since it may be a mute.
_POLL_S = 0.025
_SHARING_WAITS_S = 0.03  # for each room, in a busy proxy: the gateways come first


class Parts(NamedTuple):
    room: Room
    liaison: Liaison
    custodian: Custodian


class Meetings:
    def __init__(
        self, rooms: Rooms, gateways: Gateways, archive: Servers, reader: ArchiveReader, access_log: AccessLog
    ) -> None:
        self.rooms: dict[str, Parts] = {}
        self._gateways, self._archive, self._reader, self._access_log = gateways, archive, reader, access_log
        self._started_at_s = time.monotonic()
        self._was_checked = False
        for room in rooms.values():
            self.serve(room)

    def serve(self, room: Room) -> None:
        """For a room that is new, or whose gateways have changed. `run` must not be running."""
        self._was_checked = bool(self.rooms) and self.is_checked
        custodian = Custodian(liaison := Liaison(room, self._gateways), self._archive, self._reader, self._access_log)
        self.rooms = self.rooms | {room.name: Parts(room, liaison, custodian)}  # a search may be reading the old one

    def __iter__(self) -> Iterator[Parts]:
        return iter(self.rooms.values())

    def of(self, room: str) -> Parts:
        """Raises RefusalError."""
        if room not in self.rooms:
            self._gateways.url(room)
        return self.rooms[room]

    async def run(self) -> None:
        telling, sharing = Pacer(0.0), Pacer(_SHARING_WAITS_S)
        async with vital.alongside(
            *(it for parts in self for it in (parts.liaison.run(telling), parts.custodian.run(sharing)))
        ):
            await asyncio.Future()

    @property
    def is_checked(self) -> bool:
        """Whether its folder has been held against the other holders. A backup needs the archive's word."""
        if self._was_checked:
            return True
        has_read = any(it.liaison.has_read_the_archive for it in self)
        has_heard = any(it.liaison.has_heard for it in self) and not any(it.room.file.may_be_old for it in self)
        has_waited = has_read or all(it.custodian.is_tried for it in self) or not self._is_starting
        return (has_read or has_heard or not self.rooms) and has_waited and all(it.liaison.is_tried for it in self)

    @property
    def _is_starting(self) -> bool:
        return time.monotonic() < self._started_at_s + _READ_WITHIN_S

    async def await_first_reading(self) -> None:
        while self._is_starting and not self.is_checked:
            await asyncio.sleep(_POLL_S)

    async def brief(self, room: str) -> bool:
        """See `Liaison.brief`."""
        return await (parts := self.of(room)).liaison.brief(is_shared=parts.custodian.is_shared)

    def latest(self, room: str) -> MeetingView | None:
        return self.rooms[room].room.latest if room in self.rooms else None

    def current(self, room: str) -> MeetingView | None:
        return self.rooms[room].room.current if room in self.rooms else None

    def find(self, room: str, id: str, *, or_being_erased: bool = False) -> MeetingView:
        parts = self.of(room)
        meeting = (
            parts.room.current if id == "current" else parts.room.latest if id == "latest" else parts.room.view(id)
        )
        if meeting is None or not (
            self.is_listed(meeting) or (or_being_erased and parts.custodian.is_erasing(meeting))
        ):
            problem = "no meeting is open" if id == "current" else f"there is no meeting {id!r}, or it has expired,"
            raise RefusalError(404, f"{problem} in room {room!r}")
        return meeting

    def is_listed(self, meeting: MeetingView) -> bool:
        is_in_doubt = meeting.id in self.rooms[meeting.room].custodian.doubts
        return not meeting.facts.is_deleted or is_in_doubt or meeting.facts.is_kept_despite_its_deletion
