"""The endpoints that erase a talker, delete a meeting and settle a doubt. docs/reference/http-api.md describes them."""

from aiohttp import web
from msgspec import Struct

from micmesh.common import InputError
from micmesh.orders.erasing import Erasure, erasure_of
from micmesh.proxy.meetings import holders, settling
from micmesh.proxy.meetings.api import MeetingApi, request_key, talker_in
from micmesh.proxy.meetings.holders import Need
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import MeetingView
from micmesh.web.access import RefusalError, UnfinishedError
from micmesh.web.server import json_response, read_json


class _Verdict(Struct, forbid_unknown_fields=True):
    erase: bool
    doubts: list[str] = []  # by id


class ErasingApi:
    def __init__(self, meetings: Meetings, meeting_api: MeetingApi) -> None:
        self._meetings = meetings
        self._meeting_api = meeting_api

    def routes(self) -> list[web.RouteDef]:
        meeting = "/v1/rooms/{room}/meetings/{meeting}"
        return [
            web.delete(meeting, self._delete),
            web.post(f"{meeting}/settle", self._decide),
            web.delete(f"{meeting}/talkers/{{talker}}", self._erase_talker),
        ]

    async def _erase_talker(self, request: web.Request) -> web.StreamResponse:
        meeting, is_done = await self._meeting_api.bind(request, Need.ARCHIVE)
        if is_done:
            return await self._erase(request, meeting)
        room, erasure = self._meetings.of(meeting.room).room, erasure_asked(meeting, request)
        room.note_request(meeting.id, request_key(request))
        room.erase(meeting, erasure)
        return await self._erase(request, meeting)

    async def _delete(self, request: web.Request) -> web.StreamResponse:
        meeting, is_done = await self._meeting_api.bind(request, Need.ARCHIVE)
        if not is_done:
            if meeting.state != "closed":
                raise RefusalError(409, f"the meeting {meeting.title!r} is open; close it first")
            (room := self._meetings.of(meeting.room).room).note_request(meeting.id, request_key(request))
            room.delete(meeting)
        return await self._erase(request, meeting)

    async def _decide(self, request: web.Request) -> web.StreamResponse:
        verdict = await read_json(request, _Verdict)
        meeting, is_done = await self._meeting_api.bind(request, Need.ARCHIVE, verdict)
        parts, key = self._meetings.of(meeting.room), request_key(request, verdict)
        kept = settling.kept_by(parts.room, meeting.id, key) if is_done else await self._give(verdict, meeting, key)
        answer = await self._erase(request, meeting, is_a_verdict=True)
        await settling.require_kept(parts, meeting.id, kept)
        return answer

    async def _give(self, verdict: _Verdict, meeting: MeetingView, key: str) -> list[settling.Decided]:
        """Writes the verdict's facts, and returns what it keeps. Raises RefusalError."""
        room, _, custodian = parts = self._meetings.of(meeting.room)
        doubts = await settling.doubts_now(parts, meeting.id)
        if not custodian.doubt(meeting):
            raise RefusalError(409, "nothing of this meeting is in doubt")
        if not doubts.keys() >= {*verdict.doubts} or (verdict.erase and doubts and not verdict.doubts):
            raise RefusalError(409, "nothing was done: name each doubt by an id that `micmesh meeting show` lists now")
        named = [doubts[id] for id in verdict.doubts or doubts]
        if verdict.erase and named:
            await settling.announce_erasing(parts, named)
            if room.has_done(key):  # by a repeat of this request, meanwhile
                return []
        settling.require_undecided(room, named)
        kept = settling.note_verdict(room, meeting.id, key, [] if verdict.erase else named)
        for doubt in named:
            room.settle(doubt, erases=verdict.erase)
        if not doubts and verdict.erase:
            room.delete(meeting, "expired")
        elif not doubts:
            custodian.keep_despite_the_dates(meeting)
        return kept

    async def _erase(self, request: web.Request, meeting: MeetingView, *, is_a_verdict: bool = False) -> web.Response:
        room, liaison, custodian = self._meetings.of(meeting.room)
        await custodian.save()
        is_told = await liaison.tell()  # at once, since the archive may make the rest wait
        room.on_erasing()  # the gateway has been writing until now
        try:
            await custodian.share()
            await custodian.carry_out(meeting.id)
            await custodian.await_sweep(meeting)
            await custodian.find_doubts(meeting.id)
        except InputError as error:
            await holders.save(self._meetings.of(room.name))
            raise UnfinishedError(f"an erasure is noted, and waits: {error}") from None
        await self._meeting_api.pass_on(meeting)
        if meeting.id in custodian.doubts and not is_a_verdict:
            doubt, settle = custodian.doubt(meeting), f"micmesh meeting settle {meeting.room} --id {meeting.id}"
            raise UnfinishedError(f"some is only withheld, until `{settle}` has decided this: {doubt}")
        if meeting.is_saving and not is_told:
            why = "the gateway does not answer, and may have sound that the archive lacks"
            raise UnfinishedError(f"what the archive has is erased, and the rest will be: {why}")
        more = {"erased": room.fresh(meeting).erased, "unswept_servers": custodian.unswept_servers}
        shown = self._meeting_api.shown_to(request, meeting, **more)
        return json_response(shown, 202 if custodian.is_erasing(meeting) else 200)


def erasure_asked(meeting: MeetingView, request: web.Request) -> Erasure:
    """Returns what that request would erase. The order and its preview both ask this. Raises RefusalError."""
    talker = talker_in(meeting, request)
    named = {*request.query.get("streams", "").split(",")} - {""}
    if named and named.isdisjoint(talker.streams):
        raise RefusalError(409, "nothing was done: none of the streams that are named is this talker's now")
    found_by = request.match_info["talker"]
    return erasure_of(meeting.facts, meeting.talkers, talker, named, "" if found_by == str(talker.number) else found_by)
