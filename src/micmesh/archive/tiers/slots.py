"""Where a segment belongs in a store, and what has been erased there.

A block is four minutes of pages. A slot is one take's part of a block, and is kept as one object.
"""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from micmesh.archive.segment import PAGE_S, PAGES_A_DAY, Label
from micmesh.orders.facts import Why
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import is_named, take_of
from micmesh.orders.verdict import TOUCH_S, Verdict, Verdicts

PAGES_A_BLOCK = 16
SOUNDLESS, MIXED = "none", "mixed"  # the tags of segments that have no take, and of those that have several


class Slot(NamedTuple):
    block: int
    tag: str  # a digest of the take

    @staticmethod
    def of(label: Label) -> "Slot":
        """Erasing must never move a segment to another slot, or its own would seem to have lost it."""
        streams = *label.audible, *label.emptied, *(run.stream for run in label.settled)
        takes = set(map(take_of, streams))
        tag = MIXED if len(takes) > 1 else tag_of(takes.pop()) if takes else SOUNDLESS
        return Slot(label.page // PAGES_A_BLOCK, tag)

    @property
    def day(self) -> int:
        return day_of(self.block)


def day_of(block: int) -> int:
    return block * PAGES_A_BLOCK // PAGES_A_DAY


def pages_of(block: int, mask: int = -1) -> list[int]:
    return [block * PAGES_A_BLOCK + bit for bit in range(PAGES_A_BLOCK) if mask >> bit & 1]


def mask_of(pages: Iterable[int]) -> int:
    """Some pages of one block, as a bit each."""
    return sum({1 << page % PAGES_A_BLOCK for page in pages})


def counts_of(pages: Iterable[int]) -> tuple[int, ...]:
    """How often each page of a block is among those."""
    counts = Counter(page % PAGES_A_BLOCK for page in pages)
    return tuple(counts[it] for it in range(PAGES_A_BLOCK))


def greatest(counts: Iterable[Sequence[int]]) -> tuple[int, ...]:
    """For each page of a block."""
    return tuple(map(max, zip(counts_of([]), *counts, strict=False)))


def time_of(pages: Iterable[int]) -> Moments:
    return Moments((page * PAGE_S, (page + 1) * PAGE_S) for page in pages)


def time_of_day(day: int) -> Moments:
    return Moments([(day * PAGES_A_DAY * PAGE_S, (day + 1) * PAGES_A_DAY * PAGE_S)])


def digest_of(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=10).hexdigest()


def tag_of(take: str) -> str:
    return digest_of(take.encode())


class Erasure(NamedTuple):
    """Places of a take in which the orders say that frames are gone. A mover is told these, and reads no orders."""

    take: str
    only: str  # as in `Erase`
    why: Why
    places: tuple[Moment, ...]


class Erasures:
    """A union of erasures. It answers a segment as `Verdicts` does."""

    def __init__(self, erasures: Iterable[Erasure] = ()) -> None:
        spans = defaultdict[tuple[str, str, Why], list[Moment]](list)
        for it in erasures:
            spans[it.take, it.only, it.why] += ((float(start), float(stop)) for start, stop in it.places)
        self._places = {key: places for key in sorted(spans) if (places := Moments(spans[key]))}
        self._void: dict[Slot, set[int]] = {}

    @staticmethod
    def by(verdicts: Verdicts, time: Moments) -> "Erasures":
        near = (verdicts.take(id) for id, extent in verdicts.ledger.extents.items() if time.overlap(*extent))
        takes = ((take, take.extent & time) for take in near)
        return Erasures(
            Erasure(take.id, it.only, it.verdict.why, tuple(it.places & stored))
            for take, stored in takes
            for it in take.gone
        )

    def __iter__(self) -> Iterator[Erasure]:
        return (Erasure(*key, tuple(places)) for key, places in self._places.items())

    def __bool__(self) -> bool:
        return bool(self._places)

    def __or__(self, others: Iterable[Erasure]) -> "Erasures":
        return Erasures([*self, *others])

    @property
    def time(self) -> Moments:
        return Moments(span for places in self._places.values() for span in places)

    @property
    def digest(self) -> str:
        return digest_of(repr([tuple(it) for it in self]).encode()) if self else "0"

    def within(self, time: Moments) -> "Erasures":
        return Erasures(Erasure(*key, tuple(places & time)) for key, places in self._places.items())

    def in_slot(self, slot: Slot) -> "Erasures":
        its = Erasures(it for it in self if slot.tag in (MIXED, tag_of(it.take)))
        return its and its.within(time_of(pages_of(slot.block)))

    def void_pages(self, slot: Slot) -> set[int]:
        """Those that are gone from end to end: for the slot's take or, if it has none, for some take.

        No server owes a slot's segments in such a page. It may drop them, and they are neither counted nor compared.
        """
        if slot not in self._void:
            whole = (it for it in self if not it.only and slot.tag in (SOUNDLESS, tag_of(it.take)))
            gone = Moments(span for it in whole for span in it.places)
            self._void[slot] = {
                it for it in pages_of(slot.block) if gone and not time_of([it]) - (gone & time_of([it]))
            }
        return self._void[slot]

    def take_all(self, slot: Slot, mask: int) -> bool:
        return self.void_pages(slot).issuperset(pages_of(slot.block, mask))

    def owed(self, slot: Slot, counts: Sequence[int]) -> tuple[int, ...]:
        void = self.void_pages(slot)
        return tuple(0 if page in void else it for page, it in zip(pages_of(slot.block), counts, strict=False))

    def is_void(self, label: Label) -> bool:
        return bool(self) and label.page in self.void_pages(Slot.of(label))

    def of(self, stream: str, captured_at: float) -> Verdict | None:
        return next((Verdict("gone", why) for why, places in self._of_stream(stream) if captured_at in places), None)

    def gone(self, stream: str, first: float, last: float) -> list[tuple[float, float, Why]]:
        return [(*span, why) for why, places in self._of_stream(stream) for span in places & [(first, last + TOUCH_S)]]

    def _of_stream(self, stream: str) -> Iterator[tuple[Why, Moments]]:
        for (take, only, why), places in self._places.items():
            if take == take_of(stream) and is_named(stream, only):
                yield why, places
