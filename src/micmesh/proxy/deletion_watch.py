"""Withholds an export or a clip if an archivist deletes some of its span from the archive while it is being made."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress

from micmesh import vital
from micmesh.archive.spans import Span
from micmesh.archive.stores import Servers
from micmesh.common import InputError
from micmesh.tombstones import Tombstone
from micmesh.web.access import RefusalError

_LOOK_EVERY_S = 0.5


class DeletionWatch:
    def __init__(self, archive: Servers, room: str, span: Span, require_allowed: Callable[[], None]) -> None:
        """`require_allowed` has the other reasons to withhold it."""
        self._archive = archive
        self._room = room
        self._span = span
        self._require_allowed = require_allowed
        self._before = self._found = frozenset[Tombstone]()

    @asynccontextmanager
    async def watching(self) -> AsyncIterator[None]:
        """Enter it before the sound is read."""
        await self.look()
        self._before = self._found
        async with vital.alongside(self._keep_looking()):
            yield

    async def look(self) -> None:
        with suppress(InputError):
            deleted = (it for it in await self._archive.tombstones(self._room) if it.why == "deleted")
            self._found = self._found.union(it for it in deleted if it.overlaps(self._span.start, self._span.stop))

    async def _keep_looking(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            await self.look()

    def require_allowed(self) -> None:
        """Raises RefusalError."""
        self._require_allowed()
        if self._found != self._before:
            raise RefusalError(409, "some of the meeting was erased while this was being made; ask again")
