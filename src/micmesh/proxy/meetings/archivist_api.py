"""The endpoints with which an archivist hears and exports a meeting, and sees what an erasure would take."""

import asyncio
import math
import time
from collections.abc import Awaitable
from functools import partial

from aiohttp import web

from micmesh.archive.spans import Span
from micmesh.common import InputError
from micmesh.orders.doubts import is_unsearched
from micmesh.orders.erasing import Erasure, Sought
from micmesh.orders.spans import Moments
from micmesh.proxy.access.admission import ATTEMPT, Admission
from micmesh.proxy.meetings.api import MeetingApi, talker_in
from micmesh.proxy.meetings.archive_reader import ArchiveReader, Found
from micmesh.proxy.meetings.custodian import span_of
from micmesh.proxy.meetings.erasing_api import erasure_asked
from micmesh.proxy.meetings.exporting import Exporter
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import MeetingView
from micmesh.proxy.meetings.watch import EditionWatch
from micmesh.proxy.transcripts.library import Library
from micmesh.web.access import RefusalError
from micmesh.web.server import json_response

_LONGEST_CLIP_S = 60
_READERS_AT_ONCE = 4


class ArchivistApi:
    def __init__(
        self,
        meetings: Meetings,
        meeting_api: MeetingApi,
        admission: Admission,
        reader: ArchiveReader,
        exporter: Exporter,
        library: Library,
    ) -> None:
        self._meetings = meetings
        self._exporter = exporter
        self._library = library
        self._meeting_api = meeting_api
        self._admission = admission
        self._reader = reader
        self._readers = asyncio.Semaphore(_READERS_AT_ONCE)

    def routes(self) -> list[web.RouteDef]:
        meeting = "/v1/rooms/{room}/meetings/{meeting}"
        return [
            web.get(f"{meeting}/export", self._export),
            web.get(f"{meeting}/talkers/{{talker}}/audio", self._audio),
            web.get(f"{meeting}/talkers/{{talker}}/erasure", self._erasure),
            web.get(f"{meeting}/doubts/{{doubt}}/audio", self._doubted_audio),
        ]

    def _watch(self, request: web.Request, meeting: MeetingView) -> EditionWatch:
        require_current = partial(self._admission.require_current, request[ATTEMPT].grant)
        return EditionWatch(self._meetings.of(meeting.room), meeting, require_current)

    async def _export(self, request: web.Request) -> web.StreamResponse:
        meeting = await self._meeting_api.find_afresh(request)
        await self._meetings.of(meeting.room).liaison.await_saving(meeting)
        meeting = await self._meeting_api.settle_for_reading(meeting, request[ATTEMPT].grant)
        if meeting.state == "closed":  # or else its page and its export would each transcribe it
            await self._library.await_completion(meeting)
            meeting = await self._meeting_api.settle_for_reading(meeting, request[ATTEMPT].grant)
        try:
            return await self._exporter.send(request, meeting, self._watch(request, meeting))
        finally:
            self._library.note_a_change(meeting)  # it has stored whatever lines it had to make

    async def _audio(self, request: web.Request) -> web.StreamResponse:
        talker = talker_in(meeting := await self._meeting_api.find_to_read(request), request)
        try:
            start, stop = (float(request.query[name]) for name in ("start", "stop"))
        except (KeyError, ValueError):
            start = stop = math.nan
        whole = self._span_so_far(meeting)
        if not 0 < stop - start <= _LONGEST_CLIP_S or stop <= whole.start or start >= whole.stop:
            raise RefusalError(
                400, f"give start and stop as Unix times in the meeting, at most {_LONGEST_CLIP_S} s apart"
            )
        meeting = await self._meeting_api.settle_for_reading(meeting, request[ATTEMPT].grant)
        span = Span(max(start, whole.start), min(stop, whole.stop, meeting.span[1]))
        if span.start >= span.stop:
            raise RefusalError(409, "the room was muted then")
        watch = self._watch(request, meeting)
        clip = await self._clip(watch, self._reader.clip(meeting.room, meeting.id, span, talker.streams))
        watch.require_allowed()
        return web.Response(body=clip, content_type="audio/wav")

    async def _doubted_audio(self, request: web.Request) -> web.StreamResponse:
        """So that whoever may release or destroy that sound need not do so unheard."""
        meeting, minute = await self._meeting_api.find_afresh(request), request.query.get("minute", "0")
        room, _, custodian = self._meetings.of(meeting.room)
        if (doubt := custodian.doubts.get(meeting.id, {}).get(request.match_info["doubt"])) is None:
            raise RefusalError(404, "the meeting has no such doubt now; `micmesh meeting show` lists them")
        if is_unsearched(room.verdicts, doubt):
            raise RefusalError(
                409, "that sound may have an erased talker; if you keep it, they are erased from it first"
            )
        if not (minute.isascii() and minute.isdecimal() and len(minute) < 7):
            raise RefusalError(400, "give `minute` as a whole number, from 0")
        if (start := (whole := span_of(doubt)).start + _LONGEST_CLIP_S * int(minute)) >= whole.stop:
            raise RefusalError(416, "that is the end of the sound in doubt")
        span, watch = Span(start, min(start + _LONGEST_CLIP_S, whole.stop)), self._watch(request, meeting)
        clip = await self._clip(watch, self._reader.clip(meeting.room, meeting.id, span, doubt.streams, "doubted"))
        watch.require_unchanged()
        return web.Response(body=clip, content_type="audio/wav")

    async def _clip(self, watch: EditionWatch, cutting: Awaitable[bytes]) -> bytes:
        try:
            async with self._readers, watch.watching():
                wav = await cutting
        except InputError as error:
            raise RefusalError(503, str(error)) from None
        await watch.look()
        return wav

    async def _erasure(self, request: web.Request) -> web.StreamResponse:
        meeting = await self._meeting_api.find_afresh(request)
        erasure, span = erasure_asked(meeting, request), self._span_so_far(meeting)
        sought = Sought(erasure.destroyed, erasure.doubted, is_an_order=True)
        try:
            async with self._readers:
                found = await self._reader.speech(meeting.room, meeting.id, span, sought)
        except InputError as error:
            raise RefusalError(503, str(error)) from None
        if found.lacking:
            raise RefusalError(503, found.lacking)
        return json_response(_preview(meeting, erasure, found))

    def _span_so_far(self, meeting: MeetingView) -> Span:
        now = time.time() + (self._meetings.of(meeting.room).liaison.ahead_s or 0.0)
        return Span(meeting.span[0], now if meeting.closed_at is None else max(meeting.closed_at, meeting.span[1]))


def _preview(meeting: MeetingView, erasure: Erasure, found: Found) -> dict[str, object]:
    """Returns what that erasure would destroy and withhold, given what its search would find."""
    doubted = {*erasure.doubted} & {*found.linked}  # those that still have sound
    doubted.update(
        stream
        for talker in meeting.talkers.values()
        for stream in talker.streams
        if stream in found.linked and not talker.name
    )
    others = [
        number
        for number, talker in meeting.talkers.items()
        if number != erasure.talker.number and not doubted.isdisjoint(talker.streams)
    ]
    unsure = Moments(found.guessed) | found.disowned
    withheld = unsure | found.suspected | found.doubted_track
    return {
        "streams": sorted({*erasure.destroyed, *found.streams}),
        "moments": (Moments(found.moments) - (unsure - found.spoken) - found.disowned).spans,
        "own_s": found.own_s,
        "others_s": found.others_s,
        "room_track_s": found.track_s,
        "linked": found.linked,
        "withheld_s": round(sum(stop - start for start, stop in withheld), 1),
        "withheld_streams": sorted(doubted),
        "withheld_talkers": others,
    }
