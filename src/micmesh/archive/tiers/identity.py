"""Tells a server's own store from any other place: a bare mount point, another service, or a proxy that answers 404.

Each of those looks like an empty store, in which a deletion finds nothing to do. So a store has an id, as the name of
an object. A server takes it, or draws it, when it first finds or puts anything there. A place without it is then away.
"""

import asyncio
import os
import re
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from micmesh import durable
from micmesh.archive.tiers.store import Store, StoreError

_ID = re.compile(r"id_[a-f0-9]{16}")


class KnownStore:
    def __init__(self, store: Store, memory: Path, complaint: str, place: str = "") -> None:
        """The file `memory` has the id. The store has a `place` if it is outside its server's folder."""
        self.unchecked, self._memory, self._complaint, self._place = store, memory, complaint, place
        self._id = memory.read_text(errors="replace") if memory.exists() else ""
        self._ids: list[str] = []  # with those of the stores that were moved into it
        self._adopting = asyncio.Lock()

    async def outer(self) -> tuple[list[str], str]:
        """All its ids, and its place, if it has both. Raises StoreError."""
        if self._id and self._place and not self._ids:
            self._ids = sorted(filter(_ID.fullmatch, await self.names("")))
        return self._ids, self._place

    async def is_here(self) -> bool:
        """Any place will do until the store has been used. Raises StoreError."""
        return not self._id or await self.unchecked.get(self._id, (0, 1)) is not None

    async def names(self, folder: str) -> list[str]:
        async with self._here():
            names = await self.unchecked.names(folder)
        if names:
            with suppress(StoreError):  # a full store must still be read
                await self._adopt()
        return names

    async def get(self, path: str, part: tuple[int, int] | None = None) -> bytes | None:
        if data := await self.unchecked.get(path, part):
            return data
        async with self._here():
            return await self.unchecked.get(path, part)

    async def put(self, path: str, data: bytes, *, erases: bool = False) -> None:
        await self._adopt()
        async with self._here():
            await self.unchecked.put(path, data, erases=erases)

    async def delete(self, path: str) -> None:
        async with self._here():
            await self.unchecked.delete(path)

    @asynccontextmanager
    async def _here(self) -> AsyncIterator[None]:
        """A disk may be mounted or unmounted at any moment."""
        if await self.is_here():
            yield
            if await self.is_here():
                return
        raise StoreError(self._complaint)

    async def _adopt(self) -> None:
        """Servers that begin to share a store at the same moment may each draw an id. It then has several."""
        async with self._adopting:
            if not self._id:
                if not (id := min(filter(_ID.fullmatch, await self.unchecked.names("")), default="")):
                    id = f"id_{os.urandom(8).hex()}"
                    await self.unchecked.put(id, b"micmesh knows its store by this file's name.\n", erases=True)
                try:
                    await asyncio.to_thread(durable.replace_file, self._memory, id.encode())
                except OSError as error:
                    raise StoreError(f"cannot write {self._memory}: {error.strerror}") from None
                self._id = id
