"""The venue's issued and revoked tokens. They are notes in every room's ledger, so that any proxy gets them."""

import asyncio
import time

import msgspec

from micmesh.orders.facts import TOKENS, Note
from micmesh.orders.ledger import Document
from micmesh.proxy.access import codes
from micmesh.proxy.access.tokens import Grant
from micmesh.proxy.meetings.holders import BOTH, pass_on, save
from micmesh.proxy.meetings.notes import ISSUED
from micmesh.proxy.meetings.venue import WORD_LASTS_S, Meetings

REVOKED = "revoked/"
_DOCUMENTS = [TOKENS + it for it in "0123456789abcdef"]
_EVERY_S = 0.25
_DATED_WITHIN_S = 1.0


class TokenBook:
    def __init__(self, meetings: Meetings) -> None:
        self._meetings = meetings
        self._revoked: set[str] = set()
        self._issued: dict[str, Grant] = {}  # through the API, since `micmesh token` needs no proxy
        self._notes: dict[str, set[Note]] = {it: set() for it in _DOCUMENTS}
        self._read_at = dict.fromkeys(meetings.rooms, 0)  # the version of each ledger
        self._started_at_s = time.monotonic()
        self.spread()

    def __contains__(self, id: object) -> bool:
        """Whether that token is revoked."""
        self.spread()
        return id in self._revoked

    @property
    def current(self) -> list[Grant]:
        good = (it for it in [*self._issued.values()] if it.expires_at > time.time() and not it.is_among(self))
        return sorted(good, key=lambda it: it.issued_at)

    def may_be_revoked(self, grant: Grant) -> bool:
        """In a time that this proxy knows nothing of: before its start, or since it last heard another holder."""
        age_s, up_s = time.time() - grant.issued_at, time.monotonic() - self._started_at_s
        knows_the_past = -_DATED_WITHIN_S < age_s <= up_s or self._meetings.knows_the_past
        return not (knows_the_past and (-_DATED_WITHIN_S < age_s < WORD_LASTS_S or self._meetings.is_in_touch))

    async def issue(self, grant: Grant) -> Grant:
        """If one with that id has been issued, it stands, and is returned. Raises UnfinishedError.

        It needs no other holder: the token names its makers, and ends with any of them.
        """
        self.spread()
        grant = self._issued.get(grant.id, grant)
        self._write(ISSUED, grant.id, msgspec.json.encode(grant).decode())
        await asyncio.gather(*(it.liaison.tell_all() for it in self._meetings))
        await asyncio.gather(*map(save, self._meetings))
        return grant

    async def revoke(self, id: str) -> None:
        """Returns when every room's gateway and archive have it. Raises UnfinishedError."""
        self._write(REVOKED, id)
        in_use = (it for it in self._meetings if it.liaison.has_gateways or it.room.current)
        told = (pass_on(it, TOKENS + id[0], *BOTH) for it in in_use)
        for failure in filter(None, await asyncio.gather(*told, return_exceptions=True)):
            raise failure

    async def run(self) -> None:
        while True:
            self.spread()
            await asyncio.sleep(_EVERY_S)

    def _write(self, kind: str, id: str, text: str = "") -> None:
        for parts in self._meetings:
            parts.room.notes.keep(TOKENS + id[0], kind + id, text)
        self.spread()

    def spread(self) -> None:
        """What one room has learnt, all get. A stolen gateway's notes cannot be read, and stay in its own room."""
        changed = set[str]() if len(self._read_at) == len(self._meetings.rooms) else {*self._notes}
        for name, (room, *_) in self._meetings.rooms.items():
            for id in (it for it in room.ledger.changed_since(self._read_at.get(name, 0)) if it in self._notes):
                changed.add(id)
                for note in {*room.ledger.meeting(id).all(Note)} - self._notes[id]:
                    if (text := room.seals.read(note)) is not None:
                        self._take(note, text)
        for name, (room, *_) in self._meetings.rooms.items():
            for id in changed:
                room.ledger.merge(Document(id, tuple(self._notes[id])))
            if self._revoked and (changed or self._read_at.get(name) != room.ledger.version):
                codes.replace_if_ended(room, self._revoked)
            self._read_at[name] = room.ledger.version

    def _take(self, note: Note, text: str) -> None:
        self._notes[note.meeting].add(note)
        if note.key.startswith(REVOKED):
            self._revoked.add(note.key.removeprefix(REVOKED))
        elif note.key.startswith(ISSUED):
            self._issued[note.key.removeprefix(ISSUED)] = msgspec.json.decode(text, type=Grant)
