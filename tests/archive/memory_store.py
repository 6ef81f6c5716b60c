"""A store in memory, and the real mover between it and any replica."""

import zlib
from collections import defaultdict
from collections.abc import Callable
from typing import TypeVar

import msgspec

from micmesh.archive.replica import Handle, Replica
from micmesh.archive.segment import Label, Segment
from micmesh.archive.tiers.mover import File, Mover
from micmesh.archive.tiers.objects import Keys, Name, open_chunk, open_index
from micmesh.archive.tiers.requests import Request
from micmesh.archive.tiers.store import StoreError
from micmesh.archive.tiers.texts import Text

T = TypeVar("T")

KEYS = Keys([bytes(32)])
_SEGMENTS_A_FILE = 24


class MemoryStore:
    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}
        self.is_away = self.is_full = False

    async def names(self, folder: str) -> list[str]:
        self._refuse(self.is_away)
        below = (it.removeprefix(f"{folder}/") for it in self.objects if it.startswith(folder and f"{folder}/"))
        return sorted({it.partition("/")[0] for it in below})

    async def get(self, path: str, part: tuple[int, int] | None = None) -> bytes | None:
        self._refuse(self.is_away)
        return self.objects[path][slice(*part or (None,))] if path in self.objects else None

    async def put(self, path: str, data: bytes, *, erases: bool = False) -> None:
        self._refuse(self.is_away or self.is_full)
        self.objects[path] = data

    async def delete(self, path: str) -> None:
        self._refuse(self.is_away)
        self.objects.pop(path, None)

    def _refuse(self, refuses: bool) -> None:
        if refuses:
            raise StoreError("the store is away or full")


class MemoryFiles:
    """Takes each run of a few sequences for a file."""

    def __init__(self, replica: Replica, remover: Replica | None = None) -> None:
        self._replica, self._remover = replica, remover or replica

    async def files(self) -> list[File]:
        runs = defaultdict[int, list[int]](list)
        for handle in sorted(await self._labels() or ()):
            runs[handle.sequence // _SEGMENTS_A_FILE].append(handle.sequence)
        return [File(number, run[0], run[-1] + 1, len(run), max(runs) - number) for number, run in runs.items()]

    async def close_file(self) -> bool:
        return True

    async def labels_in(self, file: File) -> dict[Handle, Label | None] | None:
        every = await self._labels()
        return every and {it: every[it] for it in sorted(every) if it.sequence in range(file.first, file.stop or 0)}

    async def empty(self, file: File, last: Handle) -> bool | None:
        for sequence in range(file.first, last.sequence + 1):
            if not await self._remover.remove(Handle(last.boot, sequence)):
                return None
        return True

    async def _labels(self) -> dict[Handle, Label | None] | None:
        replica = self._replica
        if (days := await replica.days()) is None:
            return None
        pages = [await replica.pages(day) for day in sorted(days)]
        held = [await replica.labels(page) for its in pages for page in its or ()]
        return None if None in pages or None in held else {key: its[key] for its in held if its for key in its}


def segments_in(store: MemoryStore) -> list[Segment]:
    return [it for path, data in store.objects.items() for it in unsealed(KEYS, path, data)]


def unsealed(keys: Keys, path: str, data: bytes) -> list[Segment]:
    if not (name := Name.parse(path.rpartition("/")[2])):
        return []
    chunks = open_index(keys, name, path, data)
    return [it for chunk in chunks for it in open_chunk(keys, name, path, chunk, data[chunk.start : chunk.stop])]


def texts_in(keys: Keys, objects: dict[str, bytes]) -> list[Text]:
    opened = (keys.open(keys.current, data, path) for path, data in objects.items() if "/text_" in path)
    packed = (zlib.decompress(msgspec.msgpack.decode(it)) for it in opened)
    return [text for it in packed for text in msgspec.msgpack.decode(it, type=list[Text])]


async def at_hand(work: Callable[[], T]) -> T:
    return work()


async def answer(mover: Mover, packed: bytes) -> bytes:
    """As `Replica.ask_mover`."""
    _, request = msgspec.msgpack.decode(packed, type=tuple[str, Request])
    return msgspec.msgpack.encode(await mover.answer(request))
