"""The two places from which an archivist reads: the venue's servers, and the copy that a run leaves in its folder."""

import asyncio
import math
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing
from pathlib import Path
from typing import Protocol, TypeVar

from micmesh.archive.admin import ArchiveAdmin, Holding
from micmesh.archive.copy import read_batches
from micmesh.archive.jetstream import ArchiveUnreachableError
from micmesh.archive.log import Batch
from micmesh.common import InputError

T = TypeVar("T")


class Store(Protocol):
    async def rooms(self) -> list[str]: ...

    def batches(self, room: str, since: float = -math.inf) -> AsyncGenerator[Batch, None]:
        """All from that time on, and perhaps some from before."""


class RunCopy:
    def __init__(self, run: Path) -> None:
        self._folder = run / "archive"

    async def rooms(self) -> list[str]:
        if not self._folder.is_dir():
            raise InputError(f"there is no {self._folder}; give a run's folder, or the servers as nats://HOST:PORT,...")
        return sorted(path.stem for path in self._folder.glob("*.batches"))

    async def batches(self, room: str, since: float = -math.inf) -> AsyncGenerator[Batch, None]:
        try:
            for batch in read_batches(self._folder, room):
                yield batch
        except ValueError as error:
            raise InputError(f"the copy of {room} in {self._folder} has {error}") from None


class Servers:
    def __init__(self, urls: Sequence[str], token: str | None) -> None:
        self._urls = urls
        self._token = token

    async def rooms(self) -> list[str]:
        return sorted(holding.room for holding in await self.holdings())

    async def holdings(self) -> list[Holding]:
        return await self.ask("", ArchiveAdmin.holdings)

    async def batches(self, room: str, since: float = -math.inf) -> AsyncGenerator[Batch, None]:
        async with aclosing(self.numbered_batches(room, since)) as numbered:
            async for _, batch in numbered:
                yield batch

    async def numbered_batches(self, room: str, since: float) -> AsyncGenerator[tuple[int, Batch], None]:
        """Carries on from the next server if one fails halfway."""
        admin, last_position, failures = ArchiveAdmin(self._urls, room, self._token), 0, 0
        try:
            while True:
                try:
                    async for position, batch in admin.numbered_batches(since if math.isfinite(since) else None):
                        if position > last_position:
                            last_position, since, failures = position, batch.at, 0
                            yield position, batch
                    return
                except ArchiveUnreachableError as error:
                    await self._bear(error, failures := failures + 1)
        finally:
            await admin.close()

    async def ask(self, room: str, request: Callable[[ArchiveAdmin], Awaitable[T]]) -> T:
        admin, failures = ArchiveAdmin(self._urls, room, self._token), 0
        try:
            while True:
                try:
                    return await request(admin)
                except ArchiveUnreachableError as error:
                    await self._bear(error, failures := failures + 1)
        finally:
            await admin.close()

    async def _bear(self, error: ArchiveUnreachableError, failures: int) -> None:
        if failures >= 2 * len(self._urls):
            raise InputError(f"{error}; check {','.join(self._urls)} and the token, then try again") from None
        await asyncio.sleep(0.3)
