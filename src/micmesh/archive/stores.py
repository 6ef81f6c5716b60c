"""The two places on which an archivist works: the venue's servers, and the copy that a run leaves in its folder."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Sequence
from contextlib import aclosing
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from micmesh.archive import scrub
from micmesh.archive.copy import read_batches
from micmesh.archive.history import read_history
from micmesh.archive.jetstream import ArchiveUnreachableError, RoomArchive
from micmesh.archive.log import Batch
from micmesh.archive.nats_replica import rooms_of
from micmesh.archive.quorum import QuorumLog
from micmesh.common import InputError
from micmesh.tombstones import Tombstone

T = TypeVar("T")

_TRIES = 6
_RETRY_S = 0.3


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
    """Every method raises InputError if the servers do not answer after a few tries."""

    def __init__(self, urls: Sequence[str], token: str | None) -> None:
        self._urls = urls
        self._token = token

    async def rooms(self) -> list[str]:
        async def rooms(archive: RoomArchive) -> list[str]:
            names = await archive.log.ask(dict(enumerate(replica.stream_names() for replica in archive.replicas)))
            if not names:
                raise ArchiveUnreachableError("the archive does not answer")
            return sorted({room for streams in names.values() for room in rooms_of(streams)})

        return await self._ask("", rooms)

    async def knock(self, room: str) -> None:
        """Only logs in to the room's account."""

        async def knock(archive: RoomArchive) -> None:
            if not any(replica.is_connected for replica in archive.replicas):
                raise ArchiveUnreachableError("the archive does not answer")

        await self._ask(room, knock)

    async def batches(self, room: str, since: float = -math.inf) -> AsyncGenerator[Batch, None]:
        """Carries on where it was if servers fail halfway."""
        archive, after, failures = RoomArchive(self._urls, room, self._token), 0, 0
        try:
            while True:
                try:
                    await archive.connect()
                    async with aclosing(read_history(archive.log, room, since, after)) as history:
                        async for position, batch in history:
                            after, failures = position, 0
                            yield batch
                    return
                except ArchiveUnreachableError as error:
                    await self._bear(archive, error, failures := failures + 1)
        finally:
            await archive.close()

    async def tombstones(self, room: str) -> tuple[Tombstone, ...]:
        """All that has been deleted from a room, or has expired."""
        return (await self._ask(room, _settled)).tombstones

    async def delete(self, room: str, tombstones: Iterable[Tombstone]) -> None:
        """Returns when the servers that answer have erased the audio. It never reaches beyond the present."""
        now = time.time()
        past = [replace(it, start=max(it.start, 0.0), stop=min(it.stop, now)) for it in tombstones if it.start < now]
        await self._ask(room, lambda archive: scrub.delete(archive.log, past))

    async def retention_s(self, room: str) -> float:
        retention = (await self._ask(room, _settled)).retention
        return retention[1] if retention else math.inf

    async def retain(self, room: str, seconds: float) -> None:
        """From now on the servers themselves drop what is older."""

        async def retain(archive: RoomArchive) -> None:
            log = await _settled(archive)
            log.retention = max(time.time(), log.retention[0] + 1e-3 if log.retention else 0), seconds
            await log.settle()

        await self._ask(room, retain)

    async def scrub(self, room: str, *, repair: bool) -> scrub.Findings:
        """Reads every copy of every batch."""
        return await self._ask(room, lambda archive: scrub.Scrubber(archive.log).scrub(repair=repair))

    async def _ask(self, room: str, request: Callable[[RoomArchive], Awaitable[T]]) -> T:
        archive, failures = RoomArchive(self._urls, room, self._token), 0
        try:
            while True:
                try:
                    await archive.connect()
                    return await request(archive)
                except ArchiveUnreachableError as error:
                    await self._bear(archive, error, failures := failures + 1)
        finally:
            await archive.close()

    async def _bear(self, archive: RoomArchive, error: ArchiveUnreachableError, failures: int) -> None:
        problems = sorted({replica.problem for replica in archive.replicas if replica.problem})
        if failures >= _TRIES or any("authorization" in problem.lower() for problem in problems):
            said = "; ".join([str(error), *problems])
            raise InputError(f"{said}; check {','.join(self._urls)} and the token, then try again") from None
        await asyncio.sleep(_RETRY_S)


async def _settled(archive: RoomArchive) -> QuorumLog:
    await archive.log.settle()
    return archive.log
