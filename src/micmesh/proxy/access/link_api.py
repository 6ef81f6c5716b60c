"""The endpoints for links that last: a room's own, which follow its meetings, and a guest's to one meeting."""

from collections.abc import Callable
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import replace
from yarl import URL

from micmesh.common import printable
from micmesh.orders.facts import ROOM
from micmesh.proxy.access import room_track, tokens
from micmesh.proxy.access.admission import ATTEMPT
from micmesh.proxy.access.token_api import NO_SECRET, guests_in
from micmesh.proxy.access.token_book import TokenBook
from micmesh.proxy.access.tokens import Grant
from micmesh.proxy.meetings.api import MeetingApi, request_key
from micmesh.proxy.meetings.holders import BOTH, Need, pass_on
from micmesh.proxy.meetings.room import LINK_KINDS
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import DAY_S, LINK, MeetingView
from micmesh.proxy.pages import link_and_qr, link_to, origin_of
from micmesh.web.access import RefusalError
from micmesh.web.idempotency import key_of
from micmesh.web.server import json_response, read_json

_MOST_GUESTS = 200  # of a meeting


class _Guest(Struct, forbid_unknown_fields=True):
    who: Annotated[str, Meta(max_length=80)]
    days: Annotated[float, Meta(gt=0, le=366)] = 30


class LinkApi:
    def __init__(
        self,
        meetings: Meetings,
        meeting_api: MeetingApi,
        book: TokenBook,
        secret: str | None,
        attendee_site: Callable[[URL], URL],
    ) -> None:
        self._meetings, self._meeting_api, self._book = meetings, meeting_api, book
        self._secret, self._attendee_site = secret, attendee_site

    def routes(self) -> list[web.RouteDef]:
        links, guests = "/v1/rooms/{room}/links", "/v1/rooms/{room}/meetings/{meeting}/guests"
        return [
            web.get(links, self._room_links),
            web.put(f"{links}/{{kind}}", self._room_links),
            web.delete(f"{links}/{{kind}}", self._room_links),
            web.get(guests, self._list_guests),
            web.post(guests, self._add_guest),
            web.delete(f"{guests}/{{guest}}", self._revoke_guest),
        ]

    def _site_of_links(self, request: web.Request) -> URL:
        try:
            return self._attendee_site(origin_of(request))
        except RefusalError:
            if request.method == "PUT":
                raise
            return self._attendee_site(origin_of(request).with_host("127.0.0.1"))  # links can still be revoked

    async def _room_links(self, request: web.Request) -> web.StreamResponse:
        room = (parts := self._meetings.of(request.match_info["room"])).room
        kind, key = request.match_info.get("kind"), request_key(request, request.method)
        if kind and kind not in LINK_KINDS:
            raise RefusalError(404, f"a room's links are {', '.join(LINK_KINDS)}")
        site = self._site_of_links(request)
        if request.method != "DELETE" and not room.has_done(key):
            await self._meeting_api.catch_up(request, Need.ARCHIVE if kind else Need.ANY)
        if kind:
            if request.method == "DELETE" and not room.has_done(key):
                await parts.liaison.catch_up()  # another proxy may have carried it out
            if not room.has_done(key):
                room.note_request(ROOM, key)
                if request.method == "DELETE":
                    room.notes.write(ROOM, LINK + kind, "", overrules=True)
                elif kind not in room.links(self._book):
                    room.make_link(kind, request[ATTEMPT].grant)
            await pass_on(parts, ROOM, *(BOTH if request.method == "DELETE" else [Need.ARCHIVE]))
        viewer = request[ATTEMPT].grant
        links = dict[str, dict[str, object]]()
        for each, (code, maker) in room.links(self._book).items():
            links[each] = {"made_by": maker and maker.who, "expires_at": maker and maker.expires_at}
            # Anybody else could use it after their own revocation. A poster hangs on a wall anyway.
            if each == "poster" or viewer is None or (maker and maker.is_among({viewer.id})):
                links[each].update(link_and_qr(site / LINK_KINDS[each], room=room.name, token=code))
            elif each == kind and request.method == "PUT":
                who = maker.who if maker else "the owner"
                raise RefusalError(409, f"{who} has made that link; ask them for it, or revoke it and make your own")
        return json_response({"links": links})

    async def _list_guests(self, request: web.Request) -> web.StreamResponse:
        return self._listed(request, await self._meeting_api.find_afresh(request))

    async def _add_guest(self, request: web.Request) -> web.StreamResponse:
        if not self._secret:
            raise RefusalError(409, NO_SECRET)
        if not printable((wish := await read_json(request, _Guest)).who):
            raise RefusalError(400, "the name has nothing that can be shown")
        has_the_room_track = room_track.is_asked_for(request, by_default=False)
        (meeting, is_done), maker = await self._meeting_api.bind(request, Need.ARCHIVE, wish), request[ATTEMPT].grant
        room = self._meetings.of(meeting.room).room
        grant = tokens.new_grant(wish.who, "guest", meeting.room, wish.days * DAY_S, maker)
        grant = replace(grant, meeting=meeting.id, id=key_of(request, maker, meeting.id, wish)[:12] or grant.id)
        if is_done and (noted := meeting.notes.get(LINK + grant.id)):
            grant = msgspec.json.decode(noted, type=Grant)
        elif meeting.facts.is_deleted or len(guests_in(meeting.notes, self._book)) >= _MOST_GUESTS:
            raise RefusalError(409, f"the meeting is deleted, or has {_MOST_GUESTS} links already")
        else:
            room.notes.write(meeting.id, LINK + grant.id, msgspec.json.encode(grant).decode())
            if has_the_room_track:
                room.notes.keep(meeting.id, room_track.ROOM_TRACK_FOR + grant.id)
            room.note_request(meeting.id, request_key(request, wish))
        await self._meeting_api.pass_on(meeting, Need.ARCHIVE)
        return json_response(self._described(request, room.fresh(meeting), grant) | {"meeting": meeting.id}, 201)

    async def _revoke_guest(self, request: web.Request) -> web.StreamResponse:
        meeting, _ = await self._meeting_api.bind(request, None)
        if LINK + (id := request.match_info["guest"]) not in meeting.notes:
            meeting, is_done = await self._meeting_api.bind(request, Need.ANY)
            if not is_done and LINK + id not in meeting.notes:
                raise RefusalError(404, f"the meeting has no link {id[:40]!r}")
        self._meetings.of(meeting.room).room.note_request(meeting.id, request_key(request))
        await self._book.revoke(id)
        return self._listed(request, meeting)

    def _listed(self, request: web.Request, meeting: MeetingView) -> web.StreamResponse:
        guests = guests_in(meeting.notes, self._book)
        return json_response({"guests": [self._described(request, meeting, guest) for guest in guests]})

    def _described(self, request: web.Request, meeting: MeetingView, grant: Grant) -> dict[str, object]:
        """Whoever is shown another's link gets a copy that ends with their own token too."""
        if (viewer := request[ATTEMPT].grant) and viewer.id not in grant.via:
            via = *grant.via, viewer.id, *viewer.via
            grant = replace(grant, via=tuple(dict.fromkeys(via)), expires_at=min(grant.expires_at, viewer.expires_at))
        token = tokens.signed(self._secret or "", grant)
        url = link_to(origin_of(request) / "guest", room=grant.room, id=grant.meeting, key=token)
        link = {"id": grant.id, "who": grant.who, "expires_at": grant.expires_at, "token": token, "url": url}
        return link | {"room_track": room_track.ROOM_TRACK_FOR + grant.id in meeting.notes}
