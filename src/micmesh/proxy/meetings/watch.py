"""Withholds an export or a clip if its meeting's edition changes while it is being made or sent."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress

from micmesh import vital
from micmesh.common import InputError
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
        self._version, self._edition = self._room.ledger.version, self._edition_now()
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
            self._has_changed |= self._edition != self._edition_now()
        if self._has_changed or self._custodian.is_overdue(self._meeting):
            raise RefusalError(409, _CHANGED)

    def _edition_now(self) -> str:
        return self._room.verdicts.edition(self._room.ledger.meeting(self._meeting.id))

    async def _keep_looking(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            await self.look()
