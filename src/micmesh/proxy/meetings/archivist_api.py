"""The endpoints with which an archivist reads, hears and exports a meeting, and sees what an erasure would take."""

import asyncio
import math
import time
from dataclasses import dataclass, field
from functools import partial

from aiohttp import web

from micmesh import vital
from micmesh.archive.spans import Span
from micmesh.archive.stores import Servers
from micmesh.common import InputError
from micmesh.proxy.access.admission import ATTEMPT, Admission
from micmesh.proxy.captions.board import Caption
from micmesh.proxy.meetings.api import MeetingApi, talker_in
from micmesh.proxy.meetings.archive_reader import ArchiveReader
from micmesh.proxy.meetings.exporting import Exporter
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import MeetingView
from micmesh.proxy.meetings.watch import EditionWatch
from micmesh.web.access import RefusalError
from micmesh.web.server import json_response

_LONGEST_CLIP_S = 60
_READERS_AT_ONCE = 4
_KEPT_S = 900.0  # a transcript stays in memory for so long after it was last asked for
_TEND_EVERY_S = 0.2


@dataclass
class _Transcript:
    meeting: MeetingView
    frames: dict[str, int] | None  # of each stream in the archive as it was begun; None if saving was behind
    edition: str  # of its meeting, as it was begun
    asked_at_s: float = 0.0
    lines: list[Caption] = field(default_factory=list)
    is_finished: bool = False
    lacking_since_s: float = math.inf  # when it was finished, if the archive did not give all of the saved sound
    problem: str = ""

    @property
    def is_wanted(self) -> bool:
        return time.monotonic() < self.asked_at_s + _KEPT_S

    def lacks_some_of(self, frames: dict[str, int]) -> bool:
        if time.monotonic() > self.lacking_since_s + _KEPT_S:  # a silent server may be back, or the sound be repaired
            return True
        return self.frames is None or any(count > self.frames.get(stream, 0) for stream, count in frames.items())


class ArchivistApi:
    def __init__(
        self,
        meetings: Meetings,
        meeting_api: MeetingApi,
        admission: Admission,
        archive: Servers,
        reader: ArchiveReader,
        exporter: Exporter,
    ) -> None:
        self._meetings = meetings
        self._exporter = exporter
        self._meeting_api = meeting_api
        self._admission = admission
        self._archive = archive
        self._reader = reader
        self._readers = asyncio.Semaphore(_READERS_AT_ONCE)
        self._transcripts: dict[str, _Transcript] = {}  # by meeting

    def routes(self) -> list[web.RouteDef]:
        meeting = "/v1/rooms/{room}/meetings/{meeting}"
        return [
            web.get(f"{meeting}/transcript", self._transcript),
            web.get(f"{meeting}/export", self._export),
            web.get(f"{meeting}/talkers/{{talker}}/audio", self._audio),
            web.get(f"{meeting}/talkers/{{talker}}/erasure", self._erasure),
        ]

    async def run(self) -> None:
        """Makes the transcripts that are asked for, one at a time, since each takes a core."""
        while True:
            self._forget_the_unwanted()
            if it := next((it for it in self._transcripts.values() if not (it.is_finished or it.problem)), None):
                async with vital.alongside(self._transcribe(it)):
                    while it.is_wanted and not (it.is_finished or it.problem):
                        await asyncio.sleep(_TEND_EVERY_S)
                        self._forget_the_unwanted()
            await asyncio.sleep(_TEND_EVERY_S)

    def _forget_the_unwanted(self) -> None:
        """One whose meeting has lost sound since is made anew, so that it has the words that remain and no others."""
        for transcript in self._transcripts.values():
            if transcript.edition != self._edition_of(transcript.meeting):
                transcript.asked_at_s = -math.inf
        self._transcripts = {id: it for id, it in self._transcripts.items() if it.is_wanted}

    def _edition_of(self, meeting: MeetingView) -> str:
        room = self._meetings.of(meeting.room).room
        return room.verdicts.edition(room.ledger.meeting(meeting.id))

    def _watch(self, request: web.Request, meeting: MeetingView) -> EditionWatch:
        require_current = partial(self._admission.require_current, request[ATTEMPT].grant)
        return EditionWatch(self._meetings.of(meeting.room), meeting, require_current)

    async def _export(self, request: web.Request) -> web.StreamResponse:
        meeting = await self._meeting_api.find_afresh(request)
        await self._meetings.of(meeting.room).liaison.await_saving(meeting)
        meeting = await self._meeting_api.settle_for_reading(meeting)
        return await self._exporter.send(request, meeting, self._watch(request, meeting))

    async def _transcribe(self, transcript: _Transcript) -> None:
        meeting = transcript.meeting
        try:
            has_all = await self._reader.transcribe(meeting.room, meeting.id, Span(*meeting.span), transcript.lines)
        except InputError as error:
            transcript.problem = f"cannot make the transcript: {error}"
        else:
            transcript.is_finished, transcript.lacking_since_s = True, math.inf if has_all else time.monotonic()

    async def _transcript(self, request: web.Request) -> web.StreamResponse:
        """It answers at once with what is ready."""
        if (meeting := self._meeting_api.find(request)).state != "closed":
            raise RefusalError(409, "the transcript is made once the meeting has ended")
        meeting = await self._meeting_api.settle_for_reading(meeting)
        edition = self._edition_of(meeting)
        try:
            frames = None if meeting.is_saving else await self._frames_of(meeting)
        except InputError as error:
            raise RefusalError(503, str(error)) from None
        self._forget_the_unwanted()
        if (earlier := self._transcripts.get(meeting.id)) and frames is not None and earlier.lacks_some_of(frames):
            self._transcripts.pop(meeting.id).asked_at_s = -math.inf
        transcript = self._transcripts.setdefault(meeting.id, _Transcript(meeting, frames, edition))
        transcript.asked_at_s = time.monotonic()
        if transcript.problem:
            raise RefusalError(503, self._transcripts.pop(meeting.id).problem)
        in_order = sorted(transcript.lines, key=lambda it: it.start)
        lines = [(it.stream, it.start, it.end, it.text, *it.doubt) for it in in_order]
        is_saving, is_lacking = transcript.frames is None, transcript.lacking_since_s < math.inf
        is_whole = transcript.is_finished and not (is_saving or is_lacking)
        return json_response({"whole": is_whole, "saving": is_saving, "lacking": is_lacking, "lines": lines})

    async def _frames_of(self, meeting: MeetingView) -> dict[str, int]:
        """By stream. A keeper or a node that was off may add to them at any time."""
        streams, (start, stop) = (await self._archive.summary(meeting.room)).streams.items(), meeting.span
        return {name: it.frames for name, it in streams if it.began_at < stop and it.reached_at > start}

    async def _audio(self, request: web.Request) -> web.StreamResponse:
        talker = talker_in(meeting := self._meeting_api.find(request), request)
        try:
            start, stop = (float(request.query[name]) for name in ("start", "stop"))
        except (KeyError, ValueError):
            start = stop = math.nan
        whole = self._span_so_far(meeting)
        if not 0 < stop - start <= _LONGEST_CLIP_S or stop <= whole.start or start >= whole.stop:
            raise RefusalError(
                400, f"give start and stop as Unix times in the meeting, at most {_LONGEST_CLIP_S} s apart"
            )
        meeting = await self._meeting_api.settle_for_reading(meeting)
        span = Span(max(start, whole.start), min(stop, whole.stop, meeting.span[1]))
        if span.start >= span.stop:
            raise RefusalError(409, "the room was muted then")
        watch = self._watch(request, meeting)
        try:
            async with self._readers, watch.watching():
                clip = await self._reader.clip(meeting.room, meeting.id, span, talker.streams)
        except InputError as error:
            raise RefusalError(503, str(error)) from None
        await watch.look()
        watch.require_allowed()
        return web.Response(body=clip, content_type="audio/wav")

    async def _erasure(self, request: web.Request) -> web.StreamResponse:
        talker = talker_in(meeting := self._meeting_api.find(request), request)
        whole = self._span_so_far(meeting)
        span = Span(meeting.erased_at(talker) or whole.start, whole.stop)
        try:
            async with self._readers:
                speech = await self._reader.speech(meeting.room, meeting.id, span, talker.streams)
        except InputError as error:
            raise RefusalError(503, str(error)) from None
        return json_response(
            {key: getattr(speech, key) for key in ("streams", "moments", "own_s", "others_s", "linked")}
        )

    def _span_so_far(self, meeting: MeetingView) -> Span:
        now = time.time() + (self._meetings.of(meeting.room).liaison.ahead_s or 0.0)
        return Span(meeting.span[0], now if meeting.closed_at is None else max(meeting.closed_at, meeting.span[1]))
