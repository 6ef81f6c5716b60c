"""The endpoints that read, correct and search transcripts. docs/reference/http-api.md describes them."""

import math
import random
from collections.abc import Awaitable
from contextlib import suppress
from typing import Annotated, TypeVar

from aiohttp import web
from msgspec import UNSET, Meta, Struct, UnsetType

from micmesh.common import InputError, printable
from micmesh.orders.facts import Unheard
from micmesh.proxy.access.admission import ATTEMPT
from micmesh.proxy.meetings.api import MeetingApi, request_key, talker_of
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import REQUEST, MeetingView, folded
from micmesh.proxy.transcripts.index import Index, terms_of
from micmesh.proxy.transcripts.library import Library
from micmesh.proxy.transcripts.lines import Correction, Line
from micmesh.proxy.transcripts.script import Script
from micmesh.web.access import RefusalError
from micmesh.web.server import json_response, read_json

T = TypeVar("T")

_MEETINGS_FOUND, _LINES_FOUND = 10, 3
_COMPLETED_AT_A_SEARCH = 4


class _Change(Struct, forbid_unknown_fields=True):
    """None gives back what the recogniser had."""

    text: Annotated[str, Meta(max_length=2000)] | UnsetType | None = UNSET
    talker: int | str | UnsetType | None = UNSET  # a number or a stream; 0 is nobody
    was: str | None = None  # the words that its maker saw


class TranscriptApi:
    def __init__(self, meetings: Meetings, meeting_api: MeetingApi, library: Library, index: Index) -> None:
        self._meetings, self._meeting_api, self._library, self._index = meetings, meeting_api, library, index

    def routes(self) -> list[web.RouteDef]:
        path = "/v1/rooms/{room}/meetings/{meeting}/transcript"
        return [
            web.get(path, self._read),
            web.post(path, self._read),
            web.patch(f"{path}/{{line}}", self._correct),
            web.get("/v1/transcripts", self._search),
        ]

    async def _read(self, request: web.Request) -> web.StreamResponse:
        """It answers at once with what is ready."""
        meeting = await self._meeting_api.find_to_read(request)
        meeting = await self._meeting_api.settle_for_reading(meeting, request[ATTEMPT].grant)
        if request.method == "POST":
            room, liaison, _ = self._meetings.of(meeting.room)
            await liaison.catch_up()
            if REQUEST + (key := request_key(request)) not in room.fresh(meeting).notes:
                await _or_unavailable(self._library.give_up(meeting))
                await self._note(meeting, key)
        it, grant = await _or_unavailable(self._library.complete(meeting)), request[ATTEMPT].grant
        lines, is_lacking = _attributed(it.script, meeting), it.lacking_since_s < math.inf
        is_lacking |= not it.is_growing and bool(meeting.facts.all(Unheard))
        is_saving = meeting.state == "closed" and meeting.is_saving
        answer = {
            "whole": meeting.state == "closed" and not (it.is_growing or is_saving or is_lacking),
            "saving": is_saving,
            "lacking": is_lacking,
            "lines": [_listed(line) for line in lines if line.text],
        }
        if "details" in request.query and grant and grant.meeting:  # a guest sees only what staff have left
            answer["details"] = [_detailed(line) for line in lines if line.text]
        elif "details" in request.query:
            answer["details"] = [_detailed(line, it.script) for line in lines]
        return json_response(answer)

    async def _correct(self, request: web.Request) -> web.StreamResponse:
        change, id = await read_json(request, _Change), request.match_info["line"]
        meeting = await self._meeting_api.settle_for_reading(await self._meeting_api.find_afresh(request))
        key, room = request_key(request, change), self._meetings.of(meeting.room).room

        async def corrected() -> Script:
            async with self._library.correcting(meeting) as (kept, version):
                # Only now that it has its version: another proxy may have made it, and later ones, while this stalled.
                await self._meetings.of(meeting.room).liaison.catch_up()
                if REQUEST + key not in room.fresh(meeting).notes:
                    return await self._library.correct(kept, version, _corrections(meeting, id, change), change.was)
            if id not in (script := (await self._library.read(meeting)).script).heard:
                raise RefusalError(404, "that correction was made, and an erasure has since taken its line")
            return script

        script = await _or_unavailable(corrected(), "the correction is not saved: ")
        await self._note(meeting, key)
        return json_response(_detailed(script.attributed(script.corrected(id), meeting.names), script))

    async def _note(self, meeting: MeetingView, key: str) -> None:
        """So that no proxy carries that request out again."""
        if not (room := self._meetings.of(meeting.room).room).fresh(meeting).facts.is_deleted:
            room.note_request(meeting.id, key)
        await self._meeting_api.pass_on(meeting)

    async def _search(self, request: web.Request) -> web.StreamResponse:
        grant, terms = request[ATTEMPT].grant, terms_of(request.query.get("q", ""))
        try:
            before = float(request.query.get("before", "inf"))
        except ValueError:
            raise RefusalError(400, "give `before` as a Unix time") from None
        covered = [it for it in self._meetings.rooms if terms and (grant is None or grant.covers(it))]
        rooms = [room for room in covered if request[ATTEMPT].is_cleared(room)]  # a hit alone tells what was said
        listed, is_whole = await _or_unavailable(self._index.having(terms, rooms, before, _MEETINGS_FOUND + 1))
        if await self._complete_the_owed(rooms):
            listed, is_whole = await _or_unavailable(self._index.having(terms, rooms, before, _MEETINGS_FOUND + 1))
            is_whole &= not any(name in rooms for name, _ in self._index.owed)
        is_whole &= not any(self._meetings.of(it).liaison.awaits_a_store() for it in rooms)
        is_whole &= rooms == covered
        found = list[dict[str, object]]()
        for name, id in listed[:_MEETINGS_FOUND]:
            room, _, custodian = self._meetings.of(name)
            if meeting := room.view(id):
                before = meeting.opened_at
                try:
                    lines = _attributed((await self._library.read(meeting)).script, meeting)
                    if not _best(lines, terms):  # the index has had those words, so the archive may have lost them
                        transcript = await self._library.complete(meeting)
                        is_whole &= not transcript.is_growing and transcript.lacking_since_s == math.inf
                except InputError:
                    lines, is_whole = [], False
                is_withheld = id in custodian.doubts or custodian.is_overdue(meeting) or meeting.facts.is_deleted
                is_whole &= id not in custodian.doubts
                if not request[ATTEMPT].is_cleared(name):
                    is_withheld, is_whole = True, False
                if not is_withheld and (best := _best(lines, terms)):
                    found.append(self._meeting_api.shown_to(request, meeting, lines=[*map(_listed, best)]))
        more = before if len(listed) > _MEETINGS_FOUND else None
        return json_response({"meetings": found, "before": more, "whole": is_whole})

    async def _complete_the_owed(self, rooms: list[str]) -> bool:
        """Sets about a few of those rooms' transcripts that were left unfinished. Returns whether there are any."""
        owed = [it for it in self._index.owed if it[0] in rooms]
        for name, id in random.sample(owed, min(len(owed), _COMPLETED_AT_A_SEARCH)):
            room, _, custodian = self._meetings.of(name)
            if (meeting := room.view(id)) and not (id in custodian.doubts or custodian.is_overdue(meeting)):
                with suppress(InputError):  # it is then still owed
                    await self._library.complete(meeting)
        return bool(owed)


def _attributed(script: Script, meeting: MeetingView) -> list[Line]:
    return [script.attributed(line, meeting.names) for line in script.lines]


def _corrections(meeting: MeetingView, id: str, change: _Change) -> list[Correction]:
    corrections = list[Correction]()
    if change.text is not UNSET:
        corrections.append(Correction(id, "text", change.text and printable(change.text)))
    if change.talker is None or change.talker in (0, "0"):
        corrections.append(Correction(id, "voice", None if change.talker is None else ""))
    elif change.talker is not UNSET:
        if (talker := talker_of(meeting, str(change.talker))).erased_by:
            raise RefusalError(409, "that talker is erased; erase this line's sound with `micmesh archive delete`")
        corrections.append(Correction(id, "voice", talker.streams[0]))
    if not corrections:
        raise RefusalError(400, "give the line's text, its talker, or both")
    return corrections


async def _or_unavailable(work: Awaitable[T], heading: str = "") -> T:
    try:
        return await work
    except InputError as error:
        raise RefusalError(503, f"{heading}{error}") from None


def _best(lines: list[Line], terms: set[str]) -> list[Line]:
    """Those that have the most of the terms, if together they have them all."""
    likely = (it for it in lines if any(map(folded(it.text).__contains__, terms)))
    hits = sorted(((terms & terms_of(it.text), it) for it in likely), key=lambda hit: -len(hit[0]))
    return [it for its, it in hits[:_LINES_FOUND] if its] if set().union(*(its for its, _ in hits)) == terms else []


def _listed(line: Line) -> tuple[object, ...]:
    return line.speaker, line.start, line.end, line.text, *[True] * (not line.sure)


def _detailed(line: Line, script: Script | None = None) -> dict[str, object]:
    shown = {key: getattr(line, key) for key in ("id", "stream", "start", "end", "text", "language")}
    heard = {"heard": script.heard[line.id].text} if script and script.is_corrected(line.id) else {}
    return shown | {"speaker": line.speaker if line.sure else None} | heard
