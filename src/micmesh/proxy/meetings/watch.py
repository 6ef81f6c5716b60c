"""Withholds an export or a clip if any of its meeting is hidden or released while it is being made or sent."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress

from micmesh import vital
from micmesh.common import InputError
from micmesh.orders.facts import Release
from micmesh.orders.spans import Moments
from micmesh.proxy.meetings.venue import Parts
from micmesh.proxy.meetings.view import MeetingView
from micmesh.web.access import RefusalError

_LOOK_EVERY_S = 0.5
_CHANGED = "some of the meeting was erased while this was being made; ask again"


class EditionWatch:
    def __init__(self, parts: Parts, meeting: MeetingView, require_current: Callable[[], None]) -> None:
        """Make it before the sound is read. `require_current` raises once the reader's token has lapsed."""
        self._room, self._custodian = parts.room, parts.custodian
        self._meeting = meeting
        self._require_current = require_current
        self._version, self._facts = self._room.ledger.version, self._room.ledger.meeting(meeting.id)
        self._hidden = defaultdict[tuple[str, str, str], Moments](Moments)
        for take, only, kind, places in self._room.verdicts.hidden(self._facts):
            self._hidden[take, only, kind] |= places
        self._has_changed = False

    @asynccontextmanager
    async def watching(self) -> AsyncIterator[None]:
        """`micmesh archive delete` goes around the proxy, so the archive is asked."""
        async with vital.alongside(self._keep_looking()):
            yield

    async def look(self) -> None:
        with suppress(InputError):
            await self._custodian.share()

    def require_allowed(self) -> None:
        """Raises RefusalError."""
        self.require_unchanged()
        if self._meeting.id in self._custodian.doubts:
            raise RefusalError(409, _CHANGED)

    def require_unchanged(self) -> None:
        """As `require_allowed`, but the meeting may be in doubt."""
        self._require_current()
        if self._version != self._room.ledger.version:
            self._version = self._room.ledger.version
            self._has_changed |= self._differs()
        if self._has_changed or self._custodian.is_overdue(self._meeting):
            raise RefusalError(409, _CHANGED)

    def _differs(self) -> bool:
        """What is hidden also shrinks by itself, whenever a gateway learns more closely when an order was given."""
        was, now = self._facts, self._room.ledger.meeting(self._meeting.id)
        hidden = self._room.verdicts.hidden(now)
        has_grown = any(Moments(places) - self._hidden[take, only, kind] for take, only, kind, places in hidden)
        return has_grown or now.is_deleted != was.is_deleted or {*now.all(Release)} != {*was.all(Release)}

    async def _keep_looking(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            await self.look()
