"""All of a proxy's rooms, each with its liaison and its custodian."""

import asyncio
import math
import time
from collections.abc import Iterator
from typing import NamedTuple

from micmesh import vital
from micmesh.archive.stores import Servers
from micmesh.common import InputError
from micmesh.proxy.access.log import AccessLog
from micmesh.proxy.meetings import removed_rooms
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
WORD_LASTS_S = 3.0  # of another holder, that nothing has been revoked. The next is due within 1 or 2 s.
_SHARING_WAITS_S = 0.03  # for each room, in a busy proxy: the gateways come first


class Parts(NamedTuple):
    room: Room
    liaison: Liaison
    custodian: Custodian

    @property
    def is_in_touch(self) -> bool:
        """If not, the proxy has been paused or cut off, and may have missed an order that hides or revokes."""
        return time.monotonic() < self.liaison.heard_at_s + WORD_LASTS_S


class Meetings:
    def __init__(
        self, rooms: Rooms, gateways: Gateways, archive: Servers, reader: ArchiveReader, access_log: AccessLog
    ) -> None:
        self.rooms: dict[str, Parts] = {}
        self._gateways, self._archive, self._reader, self._access_log = gateways, archive, reader, access_log
        self._folder, self._started_at_s = rooms, time.monotonic()
        self._knew_the_past = False
        for room in rooms.values():
            self.serve(room)

    def serve(self, room: Room) -> None:
        """For a room that is new, or whose gateways have changed. `run` must not be running."""
        self._knew_the_past = self.knows_the_past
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
            *(it for parts in self for it in (parts.liaison.run(telling), parts.custodian.run(sharing))),
            removed_rooms.keep_telling([it.room for it in self], self._gateways),
        ):
            while self._folder.seals.has_a_former_key and not await self._drop_former_keys():
                await asyncio.sleep(WORD_LASTS_S)
            await asyncio.Future()

    async def _drop_former_keys(self) -> bool:
        """Whether it could, since it has all that the other holders have, and the archive has that sealed anew."""
        try:
            for _, liaison, custodian in self:
                if not all(await liaison.tell_all()):
                    return False
                await custodian.read()
                await custodian.share()
            self._folder.drop_former_keys()
        except InputError:
            return False
        return True

    @property
    def knows_the_past(self) -> bool:
        """Whether it has every revocation from before its start.

        Any room has them all, unless it is newer than a backup that has been restored, and nothing tells which room is.
        So one room's word will do only for those that have asked the archive in vain, since it first answered for any.
        """
        if self._knew_the_past:
            return True
        unsure = [parts for parts in self if not parts.liaison.knows_the_past]
        if len(unsure) == len(self.rooms) or any(parts.liaison.awaits_a_store() for parts in unsure):
            return False
        answers_s = [parts.custodian.first_answer_at_s for parts in self if parts.liaison.has_read_the_archive]
        return all(parts.custodian.failed_at_s > min(answers_s, default=-math.inf) for parts in unsure)

    @property
    def is_in_touch(self) -> bool:
        """For tokens, which every room has. A room's codes and links need its own holders."""
        return not self.rooms or any(it.is_in_touch for it in self)

    def is_in_touch_with(self, room: str) -> bool:
        """For what a token reads of that room. An archive that answers for another room has this one's turn next."""
        if room not in self.rooms or self.rooms[room].is_in_touch:
            return True
        return any(time.monotonic() < parts.liaison.read_at_s + WORD_LASTS_S for parts in self)

    async def await_first_reading(self) -> None:
        while time.monotonic() < self._started_at_s + _READ_WITHIN_S:
            if all(it.liaison.is_tried and it.custodian.is_tried for it in self):
                return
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
        if meeting is None and id != "current" and parts.liaison.awaits_a_store():
            raise RefusalError(503, "the archive's servers are new, and have yet to read their store; try again")
        if meeting is None or not (
            self.is_listed(meeting) or (or_being_erased and parts.custodian.is_erasing(meeting))
        ):
            problem = "no meeting is open" if id == "current" else f"there is no meeting {id!r}, or it has expired,"
            raise RefusalError(404, f"{problem} in room {room!r}")
        return meeting

    def is_listed(self, meeting: MeetingView) -> bool:
        is_in_doubt = meeting.id in self.rooms[meeting.room].custodian.doubts
        return not meeting.facts.is_deleted or is_in_doubt or meeting.facts.is_kept_despite_its_deletion
