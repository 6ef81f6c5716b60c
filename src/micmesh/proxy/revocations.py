"""Keeps revoked tokens in the archive and at the gateways too, so that a restored folder brings none of them back.

The gateways also hold how often their meetings' codes were replaced. The archive has that in its register.
"""

import asyncio
import hmac
import time
from collections.abc import Collection
from contextlib import suppress

from micmesh import vital
from micmesh.archive.stores import Servers
from micmesh.common import InputError
from micmesh.proxy.gateways import Gateways
from micmesh.proxy.meetings import Meetings
from micmesh.proxy.token_api import TokenApi
from micmesh.web.access import Withdrawn

_EVERY_S = 0.25
_RENEW_EVERY_S = 600.0  # a server may have been wiped, or a gateway of an older version have dropped them
_TELL_GATEWAYS_EVERY_S = 2.0  # one may have been wiped
_READ_WITHIN_S = 1.0  # of the start. No request waits for longer, since it may be a mute.
_MARKS_A_REQUEST = 500  # which is as many as its body may have


class Revocations:
    """Each room's archive and each gateway has them all. They are signed, so that a stolen gateway can add none."""

    def __init__(
        self, gateways: Gateways, archive: Servers, meetings: Meetings, tokens: TokenApi, secret: str | None
    ) -> None:
        self._gateways = gateways
        self._archive = archive
        self._meetings = meetings
        self._tokens = tokens
        self._key = hmac.digest((secret or "").encode(), b"revocations", "sha256")
        self._marks: dict[str, str] = {}  # by token
        self._rooms = {*gateways}
        self._unread = {*gateways}  # the rooms whose archive has not answered since the start
        self._places = [(room, at) for room in gateways for at in range(len(gateways.terms(room)))]
        self._unasked = {*self._places}
        self._answered: set[str] = set()  # the rooms of which a gateway has answered since the start
        self._held = {place: set[str]() for place in self._places}  # of its own marks, those that a gateway has
        self._started_at_s = time.monotonic()
        tokens.pass_on = self.pass_on

    async def await_first_reading(self) -> None:
        give_up_at_s = self._started_at_s + _READ_WITHIN_S
        while (self._unasked or self._unread) and time.monotonic() < give_up_at_s:
            await asyncio.sleep(_EVERY_S / 10)

    async def pass_on(self, room: str | None = None) -> None:
        """Returns when the gateways that answer, of that room or of all, hold all that has been withdrawn."""
        await asyncio.gather(*(self._exchange(*place) for place in self._places if room in (None, place[0])))

    async def run(self) -> None:
        telling = (self._keep_telling(*place) for place in self._places)
        async with vital.alongside(*map(self._keep_exchanging, self._rooms), *telling):
            while True:
                await self._tokens.save_what_is_unsaved()
                await asyncio.sleep(_EVERY_S)

    async def _keep_exchanging(self, room: str) -> None:
        told, renew_at_s = 0, 0.0
        while True:
            if (count := len(self._tokens.revoked)) != told or time.monotonic() > renew_at_s:
                with suppress(InputError):
                    await self._learn(await self._archive.revocations(room, self._own_marks()))
                    told, renew_at_s = count, time.monotonic() + _RENEW_EVERY_S
                    self._unread.discard(room)
                    self._note_who_has_answered()
            await asyncio.sleep(_EVERY_S)

    async def _keep_telling(self, room: str, at: int) -> None:
        while True:
            if has_answered := await self._exchange(room, at):
                self._answered.add(room)
            self._unasked.discard((room, at))
            self._note_who_has_answered()
            await asyncio.sleep(_TELL_GATEWAYS_EVERY_S if has_answered else _EVERY_S)

    async def _exchange(self, room: str, at: int) -> bool:
        """Tells the gateway at that place what it lacks, and learns what the folder lacks. False if it is silent."""
        lacking, meeting = [*self._own_marks() - self._held[room, at]], self._meetings.current(room)
        for first in range(0, max(len(lacking), 1), _MARKS_A_REQUEST):
            codes = {meeting.id: meeting.codes} if meeting and meeting.codes else {}
            told = Withdrawn(lacking[first : first + _MARKS_A_REQUEST], codes)
            if (held := await self._gateways.ask("PUT", room, "withdrawn", Withdrawn, told, at)) is None:
                return False
        assert held is not None
        await self._learn(held.revoked)
        self._held[room, at] = self._own_marks().intersection(held.revoked)
        if meeting and meeting.follow_the_codes(held.codes.get(meeting.id, 0)):
            with suppress(OSError):
                await self._meetings.save(meeting)
        return True

    def _note_who_has_answered(self) -> None:
        """Either may know of a revocation that the other lacks, so a folder that may be a copy waits for both."""
        by_the_archive, by_a_gateway = self._unread != self._rooms, bool(self._answered and not self._unasked)
        self._tokens.is_checked = by_the_archive or by_a_gateway
        self._tokens.is_current |= by_the_archive and by_a_gateway
        self._tokens.checked_rooms = self._answered - {room for room, _ in self._unasked}

    async def _learn(self, marks: Collection[str]) -> None:
        if new := {*marks} - self._own_marks():
            self._tokens.revoked.update(await asyncio.to_thread(self._ids_in, new))

    def _own_marks(self) -> set[str]:
        self._marks |= {id: f"{id}.{self._sign(id)}" for id in self._tokens.revoked - self._marks.keys()}
        return {*self._marks.values()}

    def _ids_in(self, marks: Collection[str]) -> list[str]:
        parts = (mark.partition(".") for mark in marks)
        return [id for id, _, signature in parts if signature == self._sign(id)]

    def _sign(self, text: str) -> str:
        return hmac.digest(self._key, text.encode(), "sha256")[:6].hex()
