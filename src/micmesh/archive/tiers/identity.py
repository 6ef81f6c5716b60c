"""Tells a server's own store from any other place: a bare mount point, another service, or a proxy that answers 404.

Each of those looks like an empty store, in which a deletion finds nothing to do. So a store has an id, as the name of
an object. A server takes it, or draws it, when it first finds or puts anything there. A place without it is then away.
"""

import asyncio
import math
import os
import re
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext, suppress
from pathlib import Path

from micmesh import durable
from micmesh.archive.replica import WITHOUT, is_id_of
from micmesh.archive.tiers.store import Store, StoreError

_ID = re.compile(r"id_[a-f0-9]{16}")
_LIST_EVERY_S = 10.0
_NOTICE = b"micmesh knows its store by this file's name.\n"


class KnownStore:
    def __init__(self, store: Store, memory: Path, complaint: str, place: str = "") -> None:
        """The file `memory` has the id. The store has a `place` if it is outside its server's folder."""
        self.unchecked, self._memory, self._complaint, self._place = store, memory, complaint, place
        self._id = memory.read_text(errors="replace") if memory.exists() else ""
        self._own = memory.with_suffix(".own")
        self._ids: list[str] = []  # with those of its other servers, and of the stores that were moved into it
        self._heard_of: set[str] = set()
        self._listed_at_s = 0.0
        self._adopting = asyncio.Lock()

    async def outer(self, in_use: list[str]) -> tuple[list[str], str]:
        """All its ids, and its place, if it has both. `in_use` are those of every server's store. Raises StoreError."""
        if not self._heard_of.issuperset(in_use):
            self._heard_of, self._listed_at_s = self._heard_of.union(in_use), -math.inf
        if self._id and self._place and not (self._ids and time.monotonic() < self._listed_at_s + _LIST_EVERY_S):
            self._listed_at_s = time.monotonic()
            with suppress(StoreError) if self._ids else nullcontext():
                others = {*self._heard_of}  # from before the listing, so that a shared store has them by then
                ids = {*filter(_ID.fullmatch, await self.names(""))}
                with suppress(StoreError):  # it may be full
                    ids.add(own := await self._sign(ids))
                    others |= {own + WITHOUT + it for it in filter(_ID.fullmatch, others)}
                self._ids = sorted(ids | {it for it in others if is_id_of(it, ids)})
        return self._ids, self._place

    async def _sign(self, ids: set[str]) -> str:
        """Adds an id of this server's. That tells its store from others that were restored from the same backup."""
        async with self._adopting:
            if not (id := self._own.read_text() if self._own.exists() else ""):
                await _remember(self._own, id := _draw())
            if id not in ids:
                await self.unchecked.put(id, _NOTICE, erases=True)
            return id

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
                    await self.unchecked.put(id := _draw(), _NOTICE, erases=True)
                await _remember(self._own, "")
                await _remember(self._memory, id)
                self._id = id


def _draw() -> str:
    return f"id_{os.urandom(8).hex()}"


async def _remember(memory: Path, id: str) -> None:
    try:
        await asyncio.to_thread(durable.replace_file, memory, id.encode())
    except OSError as error:
        raise StoreError(f"cannot write {memory}: {error.strerror}") from None
