"""One room's part of a store: a folder for each day, with its objects and the lists of what was erased in it.

Several movers may share it, with no lock. An object is deleted only if all of it is gone, or once one with a greater
name has been read back, and has all that it had. An eraser writes its list and then looks for objects, and a writer
writes its object and then looks for lists, so one of the two sees the other.
"""

import os
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Protocol, TypeAlias, TypeVar

import msgspec

from micmesh.archive.segment import PAGES_A_DAY, Label, Segment
from micmesh.archive.tiers import objects
from micmesh.archive.tiers.objects import Chunk, Keys, Name
from micmesh.archive.tiers.order_copies import OrderCopies
from micmesh.archive.tiers.slots import PAGES_A_BLOCK, SOUNDLESS, Erasure, Erasures, Slot, greatest, mask_of
from micmesh.archive.tiers.store import Store, StoreError
from micmesh.archive.tiers.texts import TextName, TextStore
from micmesh.archive.versions import distinct, includes

T = TypeVar("T")

Offer: TypeAlias = tuple[Label, Callable[[], Awaitable[Segment | None]]]  # a segment, which is fetched only if needed

_ERASED = "erased_"
_TRIES = 6  # at a slot that other movers are changing too
_INDEXES_KEPT = 4


class Compute(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]:
        """Does long work without holding up readers."""


class _ReplacedError(StoreError):
    """An object that was listed is there no more."""


@dataclass(frozen=True, slots=True)
class Day:
    number: int
    names: list[Name]  # in order
    erasures: Erasures
    drafts: list[str]  # that a folder's writer has left behind
    texts: list[TextName]

    def in_slot(self, slot: Slot) -> list[Name]:
        return [it for it in self.names if it.slot == slot]

    def is_gone(self, slot: Slot, mask: int) -> bool:
        """Events without sound go with their block's last sound."""
        others = (it for it in self.names if it.slot.block == slot.block and it.slot != slot)
        return self.erasures.take_all(slot, mask) and not (slot.tag == SOUNDLESS and any(others))

    def lacks(self, slot: Slot, mask: int, counts: tuple[int, ...]) -> bool:
        """Whether its objects have fewer of a slot's segments than those, and no erasure accounts for that."""
        held = greatest(it.counts for it in self.in_slot(slot))
        return not self.is_gone(slot, mask) and greatest([held, self.erasures.owed(slot, counts)]) != held

    def is_unswept(self, name: Name) -> bool:
        return name.erased != self.erasures.in_slot(name.slot).digest or self.is_gone(name.slot, name.mask)


class RoomStore:
    """Coroutines raise StoreError."""

    def __init__(self, store: Store, folder: str, keys: Keys, compute: Compute) -> None:
        self.damaged: dict[Name, set[int]] = {}  # the objects that were last found so, with their bad chunks
        self._store, self._folder, self._keys, self._compute = store, folder, keys, compute
        self._indexes: dict[Name, list[Chunk]] = {}
        self._listed: dict[int, Day] = {}  # for readers
        self.texts = TextStore(store, folder, keys, self.day)
        self.orders_of = partial(OrderCopies, store=store, folder=folder, keys=keys)

    async def days(self) -> set[int]:
        return {int(it) for it in await self._store.names(self._folder) if it.isdecimal()}

    async def day(self, number: int) -> Day:
        folder = f"{self._folder}/{number}"
        listed, erasures = await self._store.names(folder), list[Erasure]()
        names = sorted(it for it in map(Name.parse, listed) if it and it.slot.day == number)
        lists = {f"{folder}/{it}": it.rpartition("_")[2] for it in listed if it.startswith(_ERASED) and "." not in it}
        if any(key not in self._keys for key in (*lists.values(), *(it.key for it in names))):
            raise StoreError(
                f"the store's {folder} was written with another archive token; if that was this archive's, start "
                "this server once with it, or copy store.keys from a server that ran with it"
            )
        for path, key in lists.items():  # one that is damaged is written again, by a server that has a note of it
            if packed := self._keys.open(key, await self._store.get(path) or b"", path):
                erasures += msgspec.msgpack.decode(packed, type=list[Erasure])
        self.damaged = {it: bad for it, bad in self.damaged.items() if it.slot.day != number or it in names}
        drafts = [f"{folder}/{it}" for it in listed if it.endswith(".draft")]
        return Day(number, names, Erasures(erasures), drafts, [*filter(None, map(TextName.parse, listed))])

    def forget_listings(self) -> None:
        self._listed = {}

    async def labels(self, page: int) -> list[tuple[str, int, Label]]:
        """With each, its object's name and its position there."""
        number, block = page // PAGES_A_DAY, page // PAGES_A_BLOCK
        for _ in range(_TRIES):
            if number not in (listed := self._listed):
                listed[number] = await self.day(number)
            with suppress(_ReplacedError):
                return [
                    (str(name), position, label)
                    for name in listed[number].names
                    if name.slot.block == block and name.mask & mask_of([page])
                    for chunk in await self._index(name)
                    if chunk.labels[0].page == page
                    if chunk.first not in self.damaged.get(name, ()) or await self.bodies(name, chunk.first)
                    for position, label in enumerate(chunk.labels, chunk.first)
                ]
        raise StoreError("the store lists an object that it does not give")

    async def bodies(self, name: Name, position: int) -> dict[int, bytes]:
        """By position, those of the chunk that has this one. There are none if it is damaged or replaced."""
        with suppress(_ReplacedError):
            for chunk in await self._index(name):
                if chunk.first <= position < chunk.first + len(chunk.labels):
                    sealed = await self._get(name, (chunk.start, chunk.stop))
                    if not (segments := objects.open_chunk(self._keys, name, self.path(name), chunk, sealed)):
                        self.damaged.setdefault(name, set())
                    return {at: it.body for at, it in enumerate(segments, chunk.first)}
        return {}

    async def check(self, names: Iterable[Name]) -> None:
        """Reads them whole, and notes which are `damaged`."""
        for name in names:
            with suppress(_ReplacedError):
                await self._read(name)

    async def has_any(self, name: Name, erasures: Erasures) -> bool:
        """Whether an object has frames that those erasures take."""
        with suppress(_ReplacedError):
            _, segments = await self._read(name)
            return await self._compute(lambda: any(it.erased(erasures) is not it for it in segments))
        return False

    async def sweep(self, number: int, erasures: Erasures) -> Day:
        """Adds to a day's erasures, and carries them all out. It also finishes what a mover left half done."""
        day = await self.day(number)
        if (day.erasures | erasures).digest != day.erasures.digest:
            path = f"{self._folder}/{number}/{_ERASED}{os.urandom(8).hex()}_{self._keys.current}"
            sealed, told = self._keys.seal([*erasures], path), replace(day, erasures=day.erasures | erasures)
            try:
                await self._store.put(path, sealed, erases=True)
            except StoreError:  # a full store takes not even the list, until what goes whole has made room
                if not (gone := [it for it in day.names if told.is_gone(it.slot, it.mask)]):
                    raise
                for name in gone:
                    await self._store.delete(self.path(name))
                await self._store.put(path, sealed, erases=True)
            day = await self.day(number)
            if (day.erasures | erasures).digest != day.erasures.digest:
                raise StoreError(f"the store does not give back {path}")
        for draft in day.drafts:
            await self._store.delete(draft)
        due = list[Slot]()  # what goes whole comes first, and makes room for the rest
        for name in sorted(day.names, key=lambda it: (it.slot.tag == SOUNDLESS, not day.is_gone(it.slot, it.mask))):
            is_due = day.is_unswept(name) or day.erasures.take_all(name.slot, name.mask)
            if name == (names := day.in_slot(name.slot))[0] and (is_due or len(names) > 1):
                due.append(name.slot)
        await self.try_each([*(partial(self.merge, it) for it in due), partial(self.texts.sweep, number, day)])
        return await self.day(number)

    async def try_each(self, steps: Iterable[Callable[[], Awaitable[object]]]) -> None:
        """Raises the first failure only at the end, unless the store is away. A later step may be what makes room."""
        failures = list[StoreError]()
        for step in steps:
            if failures:
                await self.days()
            try:
                await step()
            except StoreError as failure:
                failures.append(failure)
        if failures:
            raise failures[0]

    async def drop_the_damaged(self, kept: Name) -> None:
        """Of a slot that a sound store has refilled. An object with no index tells only how many segments it had."""
        day = await self.day(kept.slot.day)
        for name in day.in_slot(kept.slot):
            is_covered = greatest([kept.counts, day.erasures.owed(name.slot, name.counts)]) == kept.counts
            if name < kept and name in self.damaged and is_covered:
                await self._store.delete(self.path(name))
        self.forget_listings()

    async def merge(self, slot: Slot, offers: Sequence[Offer] = (), *, believes: bool = False) -> Name | None:
        """Makes one object of all that a slot has or is offered, less what is gone, and reads it back.

        If it `believes`, an object whose index lists all that is offered is not read.
        """
        try:
            for _ in range(_TRIES):
                with suppress(_ReplacedError):
                    kept = await self._merge(day := await self.day(slot.day), slot, offers, believes)
                    if kept is None or kept in day.names or not (await self.day(slot.day)).is_unswept(kept):
                        return kept
        finally:
            self.forget_listings()
        raise StoreError("the store does not give back an object that it has listed or taken")

    def path(self, name: Name) -> str:
        return f"{self._folder}/{name.slot.day}/{name}"

    def pattern(self, slot: Slot) -> str:
        """Of the paths of its objects."""
        return f"{self._folder}/{slot.day}/{slot.block}_{slot.tag}_*"

    async def _merge(self, day: Day, slot: Slot, offers: Sequence[Offer], believes: bool) -> Name | None:
        names, offered = day.in_slot(slot), [label for label, _ in offers]
        if all(day.is_gone(slot, it) for it in (mask_of(it.page for it in offered), *(it.mask for it in names))):
            for name in names:
                await self._store.delete(self.path(name))
            return None
        kept = names[-1] if names and not day.is_unswept(names[-1]) else None
        if believes and kept and _has_all(_labels_in(await self._index(kept)), offered, day):
            return kept
        held = {name: await self._read(name) for name in names}
        copies = [segment for _, segments in held.values() for segment in segments]
        copies += filter(None, [await fetch() for _, fetch in offers])
        best = list((await self._compute(partial(distinct, copies, day.erasures.in_slot(slot)))).values())
        owed = [segment for segment in best if not day.erasures.is_void(segment.label)]
        if not owed:  # all the rest is damaged
            return None
        if not (kept and len(held[kept][1]) == sum(kept.counts) and _includes_all(held[kept][1], owed)):
            generation = names[-1].generation + 1 if names else 0
            kept = await self._write(slot, generation, best, day.erasures.in_slot(slot), erases=not offers)
        labels = [segment.label for segment in owed]
        for name, (listed, _) in held.items():
            if name < kept and (name.digest == kept.digest or (listed and _has_all(labels, listed, day))):
                await self._store.delete(self.path(name))
        return kept

    async def _write(
        self, slot: Slot, generation: int, segments: list[Segment], erasures: Erasures, *, erases: bool
    ) -> Name:
        wanted = (it for it in segments if it.label.has_notices or not erasures.is_void(it.label))
        left = await self._compute(lambda: [it.erased(erasures) for it in wanted])
        name = Name.draw(slot, generation, [it.label for it in left], erasures.digest, self._keys.current)
        path = self.path(name)
        await self._store.put(path, await self._compute(partial(objects.pack, self._keys, path, left)), erases=erases)
        if sum(it.is_intact for it in (await self._read(name))[1]) != len(left):
            raise StoreError(f"the store has damaged {path} as it was written")
        return name

    async def _read(self, name: Name) -> tuple[list[Label], list[Segment]]:
        """What its index lists, and the segments that are intact."""
        data, path = await self._get(name), self.path(name)
        index = objects.open_index(self._keys, name, path, data)
        chunks = {it.first: objects.open_chunk(self._keys, name, path, it, data[it.start : it.stop]) for it in index}
        self.damaged.pop(name, None)
        self._indexes.pop(name, None)
        if not (index and all(chunks.values())):
            self.damaged[name] = {first for first, segments in chunks.items() if not segments}
        return _labels_in(index), [it for segments in chunks.values() for it in segments]

    async def _index(self, name: Name) -> list[Chunk]:
        if not (index := self._indexes.pop(name, [])):
            stop = objects.index_stop(await self._get(name, (0, objects.HEAD_BYTES)))
            if not (index := objects.open_index(self._keys, name, self.path(name), await self._get(name, (0, stop)))):
                self.damaged.setdefault(name, set())
        self._indexes = dict([*self._indexes.items(), (name, index)][-_INDEXES_KEPT:])
        return index

    async def _get(self, name: Name, part: tuple[int, int] | None = None) -> bytes:
        if (data := await self._store.get(self.path(name), part)) is None:
            self.forget_listings()
            raise _ReplacedError
        return data


def _includes_all(held: list[Segment], wanted: list[Segment]) -> bool:
    by_name = {segment.label.name: segment for segment in held}
    return all(it.label.name in by_name and includes(by_name[it.label.name], it) for it in wanted)


def _labels_in(index: list[Chunk]) -> list[Label]:
    return [label for chunk in index for label in chunk.labels]


def _has_all(held: Iterable[Label], wanted: Iterable[Label], day: Day) -> bool:
    """Returns whether the names of all those that are owed are held."""
    names = {label.name for label in held}
    return all(label.name in names for label in wanted if not day.erasures.is_void(label))
