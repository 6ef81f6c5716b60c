"""A room's tombstones. Those of one order make a deletion, which is named by its hash and never changes."""

import hashlib
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from operator import attrgetter

import msgspec

from micmesh.tombstones import Tombstone

_MOST_TOMBSTONES = 10_000  # in one deletion: half of the megabyte that a NATS message may hold


class Deletions:
    def __init__(self) -> None:
        self.packed: dict[str, bytes] = {}  # by name
        self._by_stop: list[Tombstone] = []
        self._by_start: tuple[Tombstone, ...] | None = ()

    @property
    def tombstones(self) -> tuple[Tombstone, ...]:
        """In the order of their starts."""
        self._sort()
        return self._by_start or ()

    def add(self, name: str, packed: bytes) -> bool:
        """Returns False if those are not that deletion's tombstones."""
        if name not in self.packed and _name(packed) == name:
            self.packed[name], self._by_start = packed, None
            self._by_stop += self.of(name)
        return name in self.packed

    def of(self, name: str) -> list[Tombstone]:
        return msgspec.msgpack.decode(self.packed[name], type=list[Tombstone]) if name in self.packed else []

    def overlapping(self, start: float, stop: float) -> list[Tombstone]:
        self._sort()
        later = self._by_stop[bisect_right(self._by_stop, start, key=attrgetter("stop")) :]
        return [tombstone for tombstone in later if tombstone.start < stop]

    def _sort(self) -> None:
        if self._by_start is None:
            self._by_stop.sort(key=attrgetter("stop"))
            self._by_start = tuple(sorted(set(self._by_stop), key=_order))


def pack(tombstones: Iterable[Tombstone]) -> Iterator[tuple[str, bytes]]:
    """As deletions, with their names."""
    ordered = sorted(set(tombstones), key=_order)
    for first in range(0, len(ordered), _MOST_TOMBSTONES):
        packed = msgspec.msgpack.encode(ordered[first : first + _MOST_TOMBSTONES])
        yield _name(packed), packed


def _name(packed: bytes) -> str:
    return hashlib.blake2b(packed, digest_size=6).hexdigest()


def _order(tombstone: Tombstone) -> tuple[float, float, str]:
    return tombstone.start, tombstone.stop, tombstone.stream or ""
