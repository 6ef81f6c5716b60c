"""The owner's endpoints, which make links that sign people in, list them, and revoke any one token."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Container, Mapping
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import replace

from micmesh.common import printable
from micmesh.orders.facts import ROOM, Note
from micmesh.proxy.access import codes, tokens
from micmesh.proxy.access.admission import ATTEMPT
from micmesh.proxy.access.token_book import TokenBook
from micmesh.proxy.access.tokens import EVERY_ROOM, UNKNOWN_LEAD_S, Grant, Leads, Role
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.meetings.view import DAY_S, LINK
from micmesh.proxy.pages import link_and_qr, origin_of
from micmesh.web.access import RefusalError
from micmesh.web.idempotency import key_of
from micmesh.web.server import json_response, read_json

NO_SECRET = "this proxy has no secret, so it lets in everyone on its machine and nobody else"


class _Wish(Struct, forbid_unknown_fields=True):
    who: Annotated[str, Meta(max_length=80)]
    role: Role
    room: Annotated[str, Meta(max_length=64)] = EVERY_ROOM
    days: Annotated[float, Meta(gt=0, le=366)] = 90


def guests_in(notes: Mapping[str, str], revoked: Container[str]) -> list[Grant]:
    """Those of a meeting whose links work, oldest first."""
    noted = (msgspec.json.decode(it, type=Grant) for key, it in notes.items() if key.startswith(LINK))
    good = (it for it in noted if it.expires_at > time.time() and not it.is_among(revoked))
    return sorted(good, key=lambda it: it.issued_at)


class TokenApi:
    def __init__(self, book: TokenBook, secret: str | None, meetings: Meetings) -> None:
        self._book = book
        self._secret = secret
        self._meetings = meetings

    def routes(self) -> list[web.RouteDef]:
        revoke = web.delete("/v1/tokens/{token}", self._revoke)
        return [web.get("/v1/tokens", self._list), web.post("/v1/tokens", self._issue), revoke]

    async def _list(self, request: web.Request) -> web.StreamResponse:
        via = request.query.get("via")
        links = {"links": [it async for it in self._links_via(via)]} if via else {}
        return json_response({"tokens": self._book.current, **links})

    async def _links_via(self, id: str) -> AsyncIterator[dict[str, str]]:
        """The rooms' links, the guests' and the open meetings' codes that would end with that token."""
        for room, *_ in [*self._meetings]:
            for kind, (_, maker) in room.links(self._book).items():
                if maker and maker.is_among({id}):
                    yield {"room": room.name, "kind": kind}
            if codes.ends_with(room, {id}):
                yield {"room": room.name, "kind": "code"}
            for document in [it for it in room.ledger.changed if it != ROOM]:
                if any(it.key.startswith(LINK) for it in room.ledger.meeting(document).all(Note)):
                    for guest in (it for it in guests_in(room.notes.of(document), self._book) if id in it.via):
                        yield {"room": room.name, "kind": "guest", "meeting": guest.meeting, "who": guest.who}
                    await asyncio.sleep(0)

    async def _issue(self, request: web.Request) -> web.StreamResponse:
        if not self._secret:
            raise RefusalError(409, NO_SECRET)
        if not printable((wish := await read_json(request, _Wish)).who):
            raise RefusalError(400, "the name has nothing that can be shown")
        origin = origin_of(request)  # it may be refused, so it comes before the token is listed
        grant = tokens.new_grant(wish.who, wish.role, wish.room, wish.days * DAY_S, request[ATTEMPT].grant)
        key = key_of(request, request[ATTEMPT].grant, wish)  # a repeat has the same id, so one revocation ends both
        grant = await self._book.issue(replace(grant, id=key[:12] or grant.id))
        token = tokens.signed(
            self._secret,
            grant if "archive" in grant.roles else replace(grant, ahead_s=tokens.shortened(self._leads_s(grant.room))),
        )
        if grant.role == "captions":  # that is the one page that it may see
            link = link_and_qr(origin / "captions", room=grant.room, token=token)
        else:
            link = link_and_qr(origin, token=token)
        return json_response({"id": grant.id, "token": token, **link}, 201)

    async def _revoke(self, request: web.Request) -> web.StreamResponse:
        id = request.match_info["token"]
        if len(id) != 12 or id.strip("0123456789abcdef"):
            raise RefusalError(404, "a token's id is the 12 characters that the access log has as `token`")
        await self._book.revoke(id)
        return await self._list(request)

    def _leads_s(self, room: str) -> Leads:
        """By how much that room's clock, or with `*` each room's, is ahead of this machine's."""
        leads_s = (
            (name, it.liaison.ahead_s) for name, it in self._meetings.rooms.items() if room in (name, EVERY_ROOM)
        )
        return tuple((name, UNKNOWN_LEAD_S if it is None else math.ceil(100 * it) / 100) for name, it in leads_s)
