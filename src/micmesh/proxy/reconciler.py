"""Keeps the gateways and the archive in step with the meetings. Every step is idempotent, and is tried until done."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Literal

from micmesh.common import InputError
from micmesh.proxy.admission import AccessLog
from micmesh.proxy.gateways import Gateways
from micmesh.proxy.meetings import Meeting, Meetings
from micmesh.tombstones import Tombstone
from micmesh.web.status import ListeningReport

Delete = Callable[[str, Sequence[Tombstone]], Awaitable[object]]  # raises InputError if the archive is away

_TELL_EVERY_S = 1.0
_TELL_AGAIN_S = 0.25
_SWEEP_EVERY_S = 5.0
_STREAMS_END_S = 0.5  # after a gateway is told to leave one out

_log = logging.getLogger(__name__)


class Reconciler:
    def __init__(self, meetings: Meetings, gateways: Gateways, delete: Delete, access_log: AccessLog) -> None:
        self.unmuted_nodes: dict[str, list[int]] = {}  # by room
        self._meetings = meetings
        self._gateways = gateways
        self._delete = delete
        self._access_log = access_log
        self._erasing = asyncio.Lock()

    async def run(self) -> None:
        await asyncio.gather(self._keep_sweeping(), *map(self._keep_telling, self._gateways))

    async def tell(self, room: str) -> bool:
        """Whether the room's gateway now holds what the meetings say."""
        state = self._meetings.listening(room)
        if (report := await self._gateways.ask("PUT", room, "listening", ListeningReport, state)) is None:
            return False
        self.unmuted_nodes[room] = report.unmuted_nodes
        if report.revision > self._meetings.listening(room).revision:
            _log.warning("the gateway knows a newer state, so the room is muted", extra={"room": room})
            self._meetings.outbid(room, report.revision)
        if report.revision != self._meetings.listening(room).revision:
            return False
        if meeting := self._meetings.latest(room):
            meeting.settle_stop(time.time())
        if meeting and not meeting.deleted:
            for stream in report.streams:
                meeting.talker_of(stream)
            for stream, earlier in report.same_talker.items():
                if earlier in meeting.names:
                    meeting.link(stream, earlier)
            meeting.assign_channels([stream for stream, has_ended in report.streams.items() if not has_ended])
        return report.revision == self._meetings.listening(room).revision

    async def erase(self, meeting: Meeting) -> None:
        """Carries out its erasures. Raises InputError."""
        async with self._erasing:
            if not (erasures := list(meeting.erasures)):
                return
            is_live = meeting.closed_at is None and any(erasure.stop is None for erasure in erasures)
            is_final = not is_live or await self.tell(meeting.room)  # or that stream may still be growing
            await asyncio.sleep(_STREAMS_END_S if is_live else 0)
            now = time.time()
            why: Literal["deleted", "expired"] = "expired" if meeting.expires_at < now else "deleted"
            tombstones = [
                Tombstone(it.start, it.stop or now, None if it.stream is None else int(it.stream), why)
                for it in erasures
            ]
            await self._delete(meeting.room, tombstones)
            if is_final:
                del meeting.erasures[: len(erasures)]

    async def _keep_telling(self, room: str) -> None:
        while True:
            if (meeting := self._meetings.current(room)) and time.time() >= (meeting.closes_at or float("inf")):
                self._meetings.close(meeting)
                self._access_log.write("proxy", "close", room=room, meeting=meeting.id)
            is_told = await self.tell(room)
            if meeting := self._meetings.latest(room):
                await self._save(meeting)
            await asyncio.sleep(_TELL_EVERY_S if is_told else _TELL_AGAIN_S)

    async def _keep_sweeping(self) -> None:
        while True:
            for meeting in self._meetings.all():
                if not meeting.deleted and time.time() > meeting.expires_at:
                    self._meetings.delete(meeting)
                    self._access_log.write("proxy", "expire", room=meeting.room, meeting=meeting.id)
                if meeting.erasures or meeting.deleted:
                    try:
                        await self.erase(meeting)
                    except InputError as error:
                        _log.warning("an erasure must wait", extra={"meeting": meeting.id, "problem": str(error)})
                    await self._save(meeting)
            await asyncio.sleep(_SWEEP_EVERY_S)

    async def _save(self, meeting: Meeting) -> None:
        try:
            await self._meetings.save(meeting)
        except OSError as error:
            _log.error("cannot save a meeting", extra={"meeting": meeting.id, "problem": str(error)})
