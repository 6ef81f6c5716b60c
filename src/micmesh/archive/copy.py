"""A copy of a room's log in a file, which is how a run's archive outlives its servers."""

import asyncio
import struct
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from micmesh.archive.jetstream import ArchiveUnreachableError, RoomArchive
from micmesh.archive.log import Batch, pack, unpack
from micmesh.events import Event

_LENGTH = struct.Struct(">I")


def write_copy(folder: Path, room: str, batches: Iterable[Batch]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    with _path(folder, room).open("wb") as file:
        file.writelines(map(_framed, batches))


async def read_back(
    urls: Sequence[str], room: str, folder: Path, token: str | None = None, patience_s: float = 30
) -> None:
    """Copies what the servers hold, over a connection of its own. Raises ArchiveUnreachableError."""
    archive = RoomArchive(urls, room, token)
    give_up_at_s = time.monotonic() + patience_s
    folder.mkdir(parents=True, exist_ok=True)
    while True:
        try:
            with _path(folder, room).open("wb") as file:
                async for batch in archive.batches():
                    file.write(_framed(batch))
            return await archive.close()
        except ArchiveUnreachableError:
            if time.monotonic() > give_up_at_s:
                raise
            await asyncio.sleep(0.3)


def read_copy(folder: Path, room: str) -> Iterator[Event]:
    """Every stored event in order; none if there is no copy. Raises ValueError at a damaged batch."""
    return (event for batch in read_batches(folder, room) for event in batch.events)


def read_batches(folder: Path, room: str) -> Iterator[Batch]:
    if not _path(folder, room).exists():
        return
    with _path(folder, room).open("rb") as file:
        while len(header := file.read(_LENGTH.size)) == _LENGTH.size:
            yield unpack(file.read(_LENGTH.unpack(header)[0]))


def _path(folder: Path, room: str) -> Path:
    return folder / f"{room}.batches"


def _framed(batch: Batch) -> bytes:
    packed = pack(batch)
    return _LENGTH.pack(len(packed)) + packed
