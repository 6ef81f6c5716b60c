"""The endpoints that open, mute, find, erase and export meetings. docs/reference/http-api.md describes them."""

import asyncio
import textwrap
import time
from collections.abc import Callable
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct
from yarl import URL

from micmesh.common import IDEMPOTENCY_KEY, TRY_NUMBER, InputError, printable
from micmesh.orders.facts import Stop
from micmesh.orders.talkers import Talker
from micmesh.outputs.desk import CHANNELS
from micmesh.proxy.access.admission import ATTEMPT
from micmesh.proxy.meetings.custodian import describe
from micmesh.proxy.meetings.settings import Opening, Settings
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import PUBLIC_FROM, REQUEST, TITLE, MeetingView
from micmesh.proxy.pages import link_and_qr, origin_of
from micmesh.web.access import RefusalError
from micmesh.web.idempotency import key_of, scoped
from micmesh.web.server import json_response, read_json

_HOUR_S = 3600
_SEARCHED_AT_ONCE = 100  # meetings; other requests get a turn in between


class _TalkerChange(Struct, forbid_unknown_fields=True):
    name: Annotated[str, Meta(max_length=80)] | None = None
    channel: Annotated[int, Meta(ge=1, le=CHANNELS)] | None = None
    same_as: int | None = None  # the number of the talker whom this one becomes


class _Verdict(Struct, forbid_unknown_fields=True):
    erase: bool
    doubts: list[str] = []  # by id


class MeetingApi:
    def __init__(self, meetings: Meetings, attendee_site: Callable[[URL], URL]) -> None:
        self._meetings = meetings
        self._attendee_site = attendee_site

    def routes(self) -> list[web.RouteDef]:
        meeting = "/v1/rooms/{room}/meetings/{meeting}"
        return [
            web.get("/v1/meetings", self._search),
            web.post("/v1/rooms/{room}/meetings", self._open),
            web.get(meeting, self._get),
            web.patch(meeting, self._change),
            web.delete(meeting, self._delete),
            *(web.post(f"{meeting}/{action}", self._switch) for action in ("mute", "unmute", "close")),
            web.post(f"{meeting}/settle", self._decide),
            web.get(f"{meeting}/invitation", self._invitation),
            web.post(f"{meeting}/invitation", self._invitation),
            web.patch(f"{meeting}/talkers/{{talker}}", self._change_talker),
            web.delete(f"{meeting}/talkers/{{talker}}", self._erase_talker),
        ]

    def describe(self, meeting: MeetingView) -> dict[str, object]:
        room, liaison, custodian = self._meetings.of(meeting.room)
        report = liaison.report_on(meeting := room.fresh(meeting))
        shown = "id", "room", "title", "state", "opened_at", "closed_at", "retention_days", "expires_at"
        return {
            **{key: getattr(meeting, key) for key in shown},
            **vars(meeting.vocabulary),
            "private": meeting.is_private,
            "talkers": meeting.listed_talkers,
            "confirmed": liaison.is_confirmed(meeting),
            "nodes": report and report.nodes,
            "unmuted_nodes": report.unmuted_nodes if report else {},
            "erasing": custodian.is_erasing(meeting),
            "doubt": custodian.doubt(meeting),
            "doubts": {id: describe(it) for id, it in custodian.doubts.get(meeting.id, {}).items()},
        }

    def find(self, request: web.Request, *, or_being_erased: bool = False) -> MeetingView:
        room, id = request.match_info["room"], request.match_info.get("meeting", "current")
        return self._meetings.find(room, id, or_being_erased=or_being_erased)

    async def find_afresh(self, request: web.Request) -> MeetingView:
        """Another proxy may just have given an order."""
        await self._meetings.of(request.match_info["room"]).liaison.catch_up()
        return self.find(request)

    async def switch(self, request: web.Request, action: str, client_key: str = "") -> MeetingView:
        """An order that changes the state waits for nothing, so that orders keep their sequence.

        It does wait if another proxy may have carried it out. A mute of a muted room is noted too, since an unmute
        may be on its way from another proxy.
        """
        room, liaison, _ = self._meetings.of(request.match_info["room"])
        key = scoped(client_key or request.headers.get(IDEMPOTENCY_KEY, ""), request[ATTEMPT].grant, room.name, action)
        is_a_change = (current := room.current) is not None and (current.state == "muted") == (action == "unmute")
        is_surely_new = not key or (request.headers.get(TRY_NUMBER) == "1" and liaison.is_fresh)
        earlier_stops = {*current.facts.all(Stop)} if current and is_a_change else set()
        if action == "unmute" and not is_surely_new:
            if not await liaison.tell():  # it may have been carried out, and the room muted again
                raise RefusalError(503, f"nothing was done: the gateway of room {room.name!r} does not answer")
        elif not (is_a_change and is_surely_new):
            await liaison.catch_up()
        if done := room.done_for(key):
            if action != "unmute" and done.state == "open":
                raise RefusalError(409, "that mute was carried out, but the room has been unmuted since, and listens")
            return await self._apply(done)
        is_any = request.match_info.get("meeting", "current") == "current" and action != "unmute"
        if is_any and room.current is None and liaison.is_cut_off:
            room.giver.stop_whatever_listens()
            problem = f"no meeting is known to be open in room {room.name!r}, but its gateway does not answer"
            raise RefusalError(503, f"{problem}; if the room listens, it will be muted as soon as that does")
        if is_any and room.current is None and room.ledger.is_contested:
            room.giver.stop_whatever_listens()
        meeting = self.find(request)
        stops = meeting.facts.all(Stop) if is_a_change else meeting.facts.enders(meeting.facts.listens[-1])
        is_overtaken = any(map(room.giver.has_given, {*stops} - earlier_stops))
        if meeting.state == "closed" and action != "close":
            raise RefusalError(409, f"the meeting {meeting.title!r} has ended; open a new one")
        if action == "unmute":
            if (meeting.state == "muted" and not is_overtaken) or not room.seals.is_genuine(meeting.facts.listens[-1]):
                liaison.require_room_to_listen()
                room.giver.unmute(meeting.facts)
        elif meeting.state != "closed" or (current and current.id == meeting.id):  # another may just have displaced it
            room.giver.stop(meeting.facts, closes=action == "close", date=max(room.dates))
        room.note_request(meeting.id, key)
        return await self._apply(meeting)

    async def settle_for_reading(self, meeting: MeetingView) -> MeetingView:
        """A reader follows the archive's copy of the orders, and is refused what it could give only in part."""
        room, _, custodian = self._meetings.of(meeting.room)
        try:
            await custodian.share_only({meeting.id})
            await custodian.carry_out(meeting.id)
            await custodian.find_doubts(meeting.id)
        except InputError as error:
            is_erasing = custodian.is_erasing(meeting)
            raise RefusalError(503, f"{'an erasure is noted, and waits: ' * is_erasing}{error}") from None
        meeting = room.fresh(meeting)
        if meeting.facts.is_deleted or custodian.is_overdue(meeting):
            raise RefusalError(409, f"the meeting is withheld: {custodian.doubt(meeting) or 'it has expired'}")
        if meeting.id in custodian.doubts:
            doubt = custodian.doubt(meeting)
            raise RefusalError(409, f"the meeting is withheld until `micmesh meeting settle` has decided this: {doubt}")
        return meeting

    async def _search(self, request: web.Request) -> web.StreamResponse:
        grant, query = request[ATTEMPT].grant, request.query.get("q", "")
        rooms = (it.room for it in self._meetings if grant is None or grant.covers(it.room.name))
        found = list[tuple[float, dict[str, object]]]()
        for count, meeting in enumerate((it for room in rooms for it in room.search(query)), 1):
            if self._meetings.is_listed(meeting):
                found.append((meeting.opened_at, self.describe(meeting)))
            if count % _SEARCHED_AT_ONCE == 0:
                await asyncio.sleep(0)
        return json_response({"meetings": [it for _, it in sorted(found, key=lambda it: -it[0])]})

    async def _open(self, request: web.Request) -> web.StreamResponse:
        room, liaison, _ = self._meetings.of(request.match_info["room"])
        notes = (asked := await read_json(request, Opening)).as_notes()
        if asked.title is None or asked.retention_days is None:
            raise RefusalError(400, "a meeting needs a `title` and its `retention_days`")
        await liaison.catch_up()
        if (meeting := room.done_for(key := request_key(request, asked))) is None:
            liaison.require_room_to_listen()
            meeting = room.open(notes[TITLE], asked.retention_days, asked.hours * _HOUR_S, key=key, notes=notes)
        request[ATTEMPT].meeting = meeting.id
        return json_response(self.describe(await self._apply(meeting)), 201)

    async def _get(self, request: web.Request) -> web.StreamResponse:
        meeting, grant = self.find(request, or_being_erased=True), request[ATTEMPT].grant
        shown = self.describe(meeting) | {"erased": meeting.erased}
        if grant and grant.meeting:  # a guest: the list may name other clients, or a talker who has been erased
            shown["words"] = []
        return json_response(shown)

    async def _change(self, request: web.Request) -> web.StreamResponse:
        change, meeting = await read_json(request, Settings), await self.find_afresh(request)
        (room, liaison, custodian), grant = self._meetings.of(meeting.room), request[ATTEMPT].grant
        if not ((notes := change.as_notes()) or change.retention_days):
            raise RefusalError(400, "say what to change: the title, the retention, the languages, the words or private")
        if meeting.facts.is_deleted:
            raise RefusalError(409, "the meeting is deleted")
        if change.retention_days and meeting.state == "closed" and grant and "archive" not in grant.roles:
            raise RefusalError(403, "once a meeting has ended, its retention needs a token for archive")
        if meeting.is_private and change.private is False and meeting.state != "closed":
            if liaison.ahead_s is None:
                raise RefusalError(503, f"nothing was done: the gateway of room {room.name!r} has yet to tell its time")
            notes[PUBLIC_FROM] = str(time.time() + liaison.ahead_s)
        if REQUEST + (key := request_key(request, change)) not in meeting.notes:
            if change.retention_days:
                room.retain(meeting, change.retention_days)
            for name, text in notes.items():
                room.notes.write(meeting.id, name, text)
            room.note_request(meeting.id, key)
        await self.pass_on(meeting)
        if change.retention_days:
            try:
                await custodian.share_only({meeting.id})  # a proxy reads the archive before it lets a meeting expire
            except InputError as error:
                raise RefusalError(
                    503, f"it is noted, but another proxy may go by the old retention: {error}"
                ) from None
            if room.fresh(meeting).facts.is_deleted:
                raise RefusalError(409, "it came too late: the meeting has just been deleted")
        return json_response(self.describe(meeting))

    async def _switch(self, request: web.Request) -> web.StreamResponse:
        return json_response(self.describe(await self.switch(request, request.rel_url.name)))

    async def _change_talker(self, request: web.Request) -> web.StreamResponse:
        change, meeting = await read_json(request, _TalkerChange), await self.find_afresh(request)
        if REQUEST + (key := request_key(request, change)) in meeting.notes:
            return json_response(self.describe(meeting))
        room, talker = self._meetings.of(meeting.room).room, talker_in(meeting, request)
        if change.same_as is not None:
            if (other := talker_of(meeting, str(change.same_as))).erased_by or talker.erased_by:
                raise RefusalError(409, "an erased talker cannot be merged; erase the other too")
            if other is not talker:
                room.merge(meeting, talker, other)
            talker = talker_of(meeting := room.fresh(meeting), other.streams[0])
        if change.name is not None:
            room.rename(meeting, talker, printable(change.name))
        if change.channel is not None:
            room.put_on_channel(meeting, talker, change.channel)
        room.note_request(meeting.id, key)
        await self.pass_on(meeting)
        return json_response(self.describe(meeting))

    async def _erase_talker(self, request: web.Request) -> web.StreamResponse:
        if REQUEST + (key := request_key(request)) in (meeting := await self.find_afresh(request)).notes:
            return await self._erase(meeting)
        room, talker = self._meetings.of(meeting.room).room, talker_in(meeting, request)
        if (named := {*request.query.get("streams", "").split(",")} - {""}) and named.isdisjoint(talker.streams):
            raise RefusalError(409, "nothing was done: none of the streams that are named is this talker's now")
        room.note_request(meeting.id, key)
        room.erase(meeting, talker, {request.match_info["talker"], *named})
        return await self._erase(meeting)

    async def _delete(self, request: web.Request) -> web.StreamResponse:
        """A deleted meeting keeps no notes, so any request with a key may be the one that deleted it."""
        room, liaison, _ = self._meetings.of(request.match_info["room"])
        await liaison.catch_up()
        if (
            request_key(request)
            and (deleted := room.view(request.match_info["meeting"]))
            and not self._meetings.is_listed(deleted)
        ):
            return await self._erase(deleted)
        if (meeting := self.find(request)).state != "closed":
            raise RefusalError(409, f"the meeting {meeting.title!r} is open; close it first")
        room.delete(meeting)
        return await self._erase(meeting)

    async def _decide(self, request: web.Request) -> web.StreamResponse:
        verdict, meeting = await read_json(request, _Verdict), await self.find_afresh(request)
        room, _, custodian = self._meetings.of(meeting.room)
        if REQUEST + (key := request_key(request, verdict)) in meeting.notes:
            return await self._erase(meeting, is_a_verdict=True)
        if not custodian.doubt(meeting):
            raise RefusalError(409, "nothing of this meeting is in doubt")
        doubts = custodian.doubts.get(meeting.id, {})
        if not doubts.keys() >= {*verdict.doubts} or (verdict.erase and doubts and not verdict.doubts):
            raise RefusalError(409, "nothing was done: name each doubt by an id that `micmesh meeting show` lists now")
        room.note_request(meeting.id, key)
        for id in verdict.doubts or doubts:
            room.settle(doubts[id], erases=verdict.erase)
        if not doubts and verdict.erase:
            room.delete(meeting, "expired")
        elif not doubts:
            custodian.keep_despite_the_dates(meeting)
        return await self._erase(meeting, is_a_verdict=True)

    async def _erase(self, meeting: MeetingView, *, is_a_verdict: bool = False) -> web.Response:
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
            await self._save(meeting)
            raise RefusalError(503, f"an erasure is noted, and waits: {error}") from None
        await self.pass_on(meeting)
        if meeting.id in custodian.doubts and not is_a_verdict:
            doubt, settle = custodian.doubt(meeting), f"micmesh meeting settle {meeting.room} --id {meeting.id}"
            raise RefusalError(409, f"some is only withheld, until `{settle}` has decided this: {doubt}")
        if meeting.is_saving and not is_told:
            why = "the gateway does not answer, and may have sound that the archive lacks"
            raise RefusalError(503, f"what the archive has is erased, and the rest will be: {why}")
        more = {"erased": room.fresh(meeting).erased, "unswept_servers": custodian.unswept_servers}
        return json_response(self.describe(meeting) | more, 202 if custodian.is_erasing(meeting) else 200)

    async def _invitation(self, request: web.Request) -> web.StreamResponse:
        if (meeting := await self.find_afresh(request)).state == "closed":
            raise RefusalError(409, f"the meeting {meeting.title!r} has ended")
        key = request_key(request)
        if (request.method == "POST" and REQUEST + key not in meeting.notes) or meeting.code is None:
            (room := self._meetings.of(meeting.room).room).replace_code(meeting.id, key)
            await self.pass_on(meeting := room.fresh(meeting))
        site, code = self._attendee_site(origin_of(request)), "-".join(textwrap.wrap(meeting.code or "", 3))
        link = link_and_qr(site / "captions", room=meeting.room, token=code)
        return json_response({**link, "site": str(site), "code": code})

    async def _apply(self, meeting: MeetingView) -> MeetingView:
        room, liaison, _ = self._meetings.of(meeting.room)
        room.follow()
        is_latest = room.latest is not None and room.latest.id == meeting.id
        is_told = not is_latest or await liaison.tell_the_nodes()
        await self._save(meeting := room.fresh(meeting))
        if not is_told:
            raise RefusalError(
                503,
                f"the meeting is now {meeting.state}, but the gateway of room {meeting.room!r} does not answer, so its "
                "nodes do not know yet; they will be told as soon as it does",
            )
        return meeting

    async def pass_on(self, meeting: MeetingView) -> None:
        """So that it outlasts this proxy, folder and all."""
        await self._meetings.of(meeting.room).liaison.tell_all()
        await self._save(meeting)

    async def _save(self, meeting: MeetingView) -> None:
        try:
            await self._meetings.of(meeting.room).room.file.save()
        except OSError as error:
            raise RefusalError(503, f"it is done, but a restart of the proxy may undo it: {error}") from None


def request_key(request: web.Request, body: object = None) -> str:
    return key_of(request, request[ATTEMPT].grant, request.rel_url.path, request.query.get("streams"), body)


def talker_in(meeting: MeetingView, request: web.Request) -> Talker:
    return talker_of(meeting, request.match_info["talker"])


def talker_of(meeting: MeetingView, key: str) -> Talker:
    """By number, or by the id of one of their streams."""
    for number, talker in meeting.talkers.items():
        if key == str(number):
            return talker
    for talker in (it for it in meeting.talkers.values() if key in it.streams):
        return talker
    numbers = ", ".join(map(str, meeting.talkers)) or "none"
    raise RefusalError(404, f"the meeting has no talker {key!r}; its talkers are {numbers}")
