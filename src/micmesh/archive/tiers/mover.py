"""A mover keeps one room of one server in two tiers. It knows no other server, and acts on no orders by itself.

NATS leaves the bytes of a purged message in its file, so sound leaves NATS a whole file at a time. Before a file is
emptied, each segment in it is gone, or has been put into NATS again, or has been read back from the store and entered
in the catalogue. So a mover can be stopped at any point.
"""

import zlib
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple, Protocol

import msgspec

from micmesh.archive.replica import FORMAT, Handle, Replica, State
from micmesh.archive.segment import PAGE_S, Label, Segment
from micmesh.archive.tiers import notes, requests
from micmesh.archive.tiers.notes import RefusedError, sure, taken
from micmesh.archive.tiers.objects import Name
from micmesh.archive.tiers.requests import UNKNOWN, Block, Entry, Reply, Request, read_catalogue
from micmesh.archive.tiers.room_store import Day, Offer, RoomStore
from micmesh.archive.tiers.slots import (
    PAGES_A_BLOCK,
    SOUNDLESS,
    Erasure,
    Erasures,
    Slot,
    day_of,
    greatest,
    mask_of,
    pages_of,
    time_of,
    time_of_day,
)
from micmesh.archive.tiers.store import StoreError
from micmesh.archive.tiers.text_catalogue import CataloguedTexts
from micmesh.archive.tiers.texts import day_of_hour
from micmesh.archive.writer import RECENT_PAGES
from micmesh.common import MALFORMED
from micmesh.orders.notary import Notary
from micmesh.orders.spans import Moments

_FILES_A_STEP = 8
_MOST_ADDED_BYTES = 256 << 20
_TRIES_AT_THE_STATE = 3  # which a gateway changes too
_NEWEST_DAYS = 3  # are surveyed at each start


class File(NamedTuple):
    """One of those in which NATS keeps a room's segments."""

    number: int
    first: int  # the sequence of its first message
    stop: int | None  # that of the next file's, unless this one still grows
    size_bytes: int
    age_s: float  # since it was last written
    is_begun: bool = False  # it has been partly emptied
    growing_s: float = 0.0  # for how long it has been seen to grow, if it still does


class Files(Protocol):
    """Methods give None or False if the server fails."""

    async def files(self) -> list[File]:
        """Oldest first."""

    async def close_file(self) -> bool | None:
        """Later messages go into a new one."""

    async def labels_in(self, file: File) -> dict[Handle, Label | None] | None: ...

    async def empty(self, file: File, last: Handle) -> bool | None:
        """Removes its messages up to that one, without overwriting them."""


class Mover:
    """Coroutines raise StoreError. Run one at a time, but for `answer` to one of `requests.READS`."""

    def __init__(
        self,
        replica: Replica,
        files: Files,
        store: RoomStore,
        kept_pages: int = RECENT_PAGES,
        outer: Callable[[list[str]], Awaitable[tuple[list[str], str]]] | None = None,
        notary: Notary | None = None,
    ) -> None:
        """The newest `kept_pages` stay in NATS, so that a gateway starts and saves without the store.

        See `KnownStore` for `outer`.
        """
        self._outer = outer
        self.problem = ""  # why its own work last failed, for `Status`
        self._replica, self._files, self._store, self._kept_pages = replica, files, store, kept_pages
        self._texts = CataloguedTexts(replica, store.texts)
        self._orders = store.orders_of(replica, self, notary=notary or Notary())
        self._copied: set[tuple[int, int]] = set()  # files, by number and size
        self._expected: dict[Slot, Entry] = {}  # what the store had once those were copied. It may be restored since.
        self._copied_growing: dict[int, float] = {}  # by number, the last file's `growing_s` when it was copied
        self._added: list[Segment] = []
        self._flawed_days: set[int] = set()
        self._untended: list[int] = []  # days
        self._started_for = ""  # the server's boot

    async def answer(self, request: Request) -> Reply:
        """Does not raise StoreError."""
        try:
            return await (self._read if isinstance(request, requests.READS) else self._carry_out)(request) or Reply()
        except StoreError as error:
            return Reply(problem=str(error))
        except (zlib.error, *MALFORMED) as error:  # a stolen gateway can write anything to its own room
            return Reply(problem=f"the archive holds something that is malformed ({error})")

    async def _read(self, request: Request) -> Reply | None:
        store = self._store
        match request:
            case requests.Labels(page):
                return Reply(labels=await store.labels(page))
            case requests.Bodies(text, position) if name := Name.parse(text):
                return Reply(bodies=await store.bodies(name, position))
            case requests.Status():
                days = self._flawed_days.union(it.slot.day for it in store.damaged)
                days.update(map(day_of_hour, self._texts.flawed_hours))
                return Reply(problem=self.problem, flawed_days=sorted(days))
            case requests.Check(block):
                await store.check(it for it in (await store.day(day_of(block))).names if it.slot.block == block)
            case requests.ReadTexts(hour):
                held = await self._texts.read(hour)
                return Reply(texts=held.texts, hour=msgspec.structs.replace(held, texts=[]))
        return None

    async def _carry_out(self, request: Request) -> Reply | None:
        match request:
            case requests.Sweep(erasures, every_day):
                await self._sweep(Erasures(erasures), every_day)
            case requests.Survey(day, erasures):
                blocks = await self._survey(listed := await self._store.day(day), erasures)
                return Reply(blocks=blocks, hours=await self._texts.survey(day, listed.texts))
            case requests.Add(segments):
                self._added = self._added if sum(len(it.body) for it in self._added) < _MOST_ADDED_BYTES else []
                self._added += (Segment(*it) for it in segments)
            case requests.Merge(block, is_whole):
                await self._merge_added(block, is_whole)
            case requests.Move():
                await self.keep_orders()
                return Reply(left_bytes=await self.move(0, 0))
            case requests.AddTexts(hour, texts, settled):
                await self._declare_the_store()
                await self._texts.add(hour, texts, settled)
            case requests.KeepOrders():
                await self.keep_orders(afresh=True)
            case requests.CheckOrders():
                return Reply(flaws=await self._orders.check())
        return None

    async def keep_orders(self, *, afresh: bool = False, checked: int | None = None) -> None:
        """See `OrderCopies`."""
        if checked is not None:
            await self._orders.check(checked)
        await self._orders.keep(self._declare_the_store, afresh=afresh)

    async def store_sound(self, time: Moments) -> list[Entry]:
        """See `order_copies.Sound`."""
        await self._refill(time)
        files = [it for it in await self._files.files() if (it.number, it.size_bytes) not in self._copied]
        held = [sure(await self._files.labels_in(it)) for it in files]
        for block in sorted({slot.block for its in held for slot in _by_slot(its)}):
            if time & time_of(pages_of(block)):
                await self._copy(block, {}, believes=True)
        entries = list[Entry]()
        for day in await self._store.days() | sure(await self._replica.days()):
            if time & time_of_day(day):
                entries += sure(await read_catalogue(self._replica, day))
                entries += (Entry(it.slot, it.mask, it.counts) for it in (await self._store.day(day)).names)
        sound = {it for it in entries if it.slot.tag not in (SOUNDLESS, UNKNOWN)}
        return sorted(it for it in sound if time & time_of(pages_of(it.slot.block)))

    async def expect_sound(self, entries: Sequence[Entry]) -> None:
        """See `order_copies.Sound`."""
        days = {number: await self._store.day(number) for number in sorted({it.slot.day for it in entries})}
        await self._enter([it for it in entries if days[it.slot.day].lacks(*it)])

    async def move(self, copy_after_s: float, leave_after_s: float) -> int:
        """Empties a few of the files that are old enough, or else copies a few. Returns how many bytes are left."""
        self._store.forget_listings()
        with suppress(RefusedError):
            await self._rewrite([it for it in await self._files.files() if it.is_begun], Erasures())
        await self._start()
        files = await self._files.files()
        self._copied &= {(it.number, it.size_bytes) for it in files}
        due = [
            it for it in files if self._waited_s(it) >= copy_after_s and (it.number, it.size_bytes) not in self._copied
        ]
        leaving = await self._without_the_newest([it for it in files if it.age_s >= leave_after_s])
        for first in range(0, len(leaving), _FILES_A_STEP):
            if await self._evict(leaving[first : first + _FILES_A_STEP]):
                return sum(it.size_bytes for it in {*due, *leaving}.difference(leaving[: first + _FILES_A_STEP]))
        held = [sure(await self._files.labels_in(it)) for it in due[:_FILES_A_STEP]]
        for block in sorted({slot.block for its in held for slot in _by_slot(its)}):
            await self._declare_the_store()
            await self._copy(block, {}, believes=True)
        self._copied.update((it.number, it.size_bytes) for it in due[:_FILES_A_STEP])
        self._copied_growing = {
            it.number: it.growing_s for it in due[:_FILES_A_STEP] if it.growing_s
        } or self._copied_growing
        return sum(it.size_bytes for it in due[_FILES_A_STEP:])

    def _waited_s(self, file: File) -> float:
        """In a quiet meeting one file grows for hours, and so never gets old."""
        return max(file.age_s, file.growing_s - self._copied_growing.get(file.number, 0.0))

    async def tend(self, checked: int | None = None) -> None:
        """Sweeps and surveys the next day in turn. Any number as `checked` picks an object, which is read whole."""
        await self._start()
        await self._refill()
        self._untended = self._untended or sorted(await self._store.days() | sure(await self._replica.days()))
        if self._untended:
            day = await self._sweep_day(self._untended.pop(), Erasures())
            if checked is not None and day.names:
                await self._store.check([day.names[checked % len(day.names)]])
            if checked is not None and day.texts:
                await self._texts.read(day.texts[checked % len(day.texts)].hour)

    async def _refill(self, time: Moments | None = None) -> None:
        """Copies again what the store has lost of the sound that is still in NATS: that of some time, or all."""
        for number in sorted({slot.day for slot in self._expected}):
            if time is not None and not time & time_of_day(number):
                continue
            hot = {page // PAGES_A_BLOCK for page in sure(await self._replica.pages(number))}
            self._expected = {  # the catalogue has the others
                slot: entry for slot, entry in self._expected.items() if slot.day != number or slot.block in hot
            }
            for block in sorted({entry.slot.block for entry in self._lost_in(await self._store.day(number))}):
                await self._copy(block, {}, believes=True)

    def _lost_in(self, day: Day) -> list[Entry]:
        """Returns the entries that the store has had of that day, and has no more."""
        return [entry for entry in self._expected.values() if entry.slot.day == day.number and day.lacks(*entry)]

    async def _start(self) -> None:
        """A server that has lost its disk finds again what its store has."""
        if (view := sure(await self._replica.look())).boot != self._started_for:
            days, self._copied, self._expected = await self._store.days(), set(), {}
            due = {*sorted(days)[-_NEWEST_DAYS:], *(days - sure(await self._replica.days()))}
            due.update([it for it in sorted(days - due) if not await self._texts.is_catalogued(it)])
            await self._store.try_each(partial(self._sweep_day, day, Erasures()) for day in sorted(due))
            self._started_for, view = view.boot, sure(await self._replica.look())
        if view.revision and (state := await self._with_its_store(view.state)) != view.state:
            await self._replica.put_state(view, state)  # or else the next time

    async def _newest_pages(self, count: int) -> list[int]:
        pages = list[int]()
        for day in sorted(sure(await self._replica.days()), reverse=True):
            if len(pages) >= count:
                break
            pages += sorted(sure(await self._replica.pages(day)), reverse=True)
        return pages[:count]

    async def _without_the_newest(self, files: list[File]) -> list[File]:
        kept = await self._labels(await self._newest_pages(self._kept_pages)) if files else {}
        return [it for it in files if not _has_any(it, kept)]

    async def _labels(self, pages: Iterable[int]) -> dict[Handle, Label | None]:
        return {handle: it for page in pages for handle, it in sure(await self._replica.labels(page)).items()}

    async def _labels_of(self, block: int) -> dict[Handle, Label | None]:
        return await self._labels(sorted(sure(await self._replica.pages(day_of(block))).keys() & pages_of(block)))

    async def _fetch(self, handle: Handle, label: Label) -> Segment | None:
        return await _if_intact(Segment(label, sure(await self._replica.get(handle))))

    async def _closed(self, files: list[File]) -> list[File]:
        if all(it.stop is not None for it in files):
            return files
        await self._files.close_file()
        numbers = {it.number for it in files}
        return [it for it in await self._files.files() if it.number in numbers and it.stop is not None]

    async def _declare_the_store(self) -> None:
        """An older version would neither read it nor erase it."""
        for _ in range(_TRIES_AT_THE_STATE):
            view = sure(await self._replica.look())
            state = await self._with_its_store(msgspec.structs.replace(view.state, format=FORMAT, has_store=True))
            if state == view.state or await self._replica.put_state(view, state):
                return
        taken(False)

    async def _with_its_store(self, state: State) -> State:
        """A server that has its disk leaves a store only if that is empty, or a person has given it up."""
        rules = state.rules
        ids, place = await self._outer([it.id for it in rules.stores if it.place]) if self._outer else ([], "")
        for id in *state.outer_ids, *ids:
            rules = rules.with_store(id, place if id in ids else "")
        return msgspec.structs.replace(state, rules=rules, outer_ids=tuple(ids))

    async def _copy(
        self, block: int, held: Mapping[Handle, Label | None], added: Sequence[Segment] = (), *, believes: bool = False
    ) -> dict[Slot, Name | None]:
        """Gives the store all that NATS has of a block."""
        offers = defaultdict[Slot, list[Offer]](list)
        for slot, labels in _by_slot({**held, **await self._labels_of(block)}).items():
            offers[slot] += ((it, partial(self._fetch, handle, it)) for handle, it in labels.items())
        for segment in added:
            offers[Slot.of(segment.label)].append((segment.label, partial(_if_intact, segment)))
        slots = sorted((it for it in offers if it.block == block), key=lambda it: (it.tag == SOUNDLESS, it))
        kept = {slot: await self._store.merge(slot, offers[slot], believes=believes) for slot in slots}
        self._expected = {slot: entry for slot, entry in self._expected.items() if slot.block != block}
        self._expected |= {slot: Entry(slot, name.mask, name.counts) for slot, name in kept.items() if name}
        return kept

    async def _evict(self, files: list[File]) -> bool:
        """Returns whether they had anything."""
        listed = {file: sure(await self._files.labels_in(file)) for file in await self._closed(files)}
        every, kept = {handle: it for held in listed.values() for handle, it in held.items()}, dict[Slot, Name | None]()
        for file, held in listed.items():
            entries = list[Entry]()
            for slot, labels in _by_slot(held).items():
                if slot not in kept:
                    kept |= await self._copy(slot.block, every)
                if name := kept[slot]:
                    entries.append(Entry(slot, mask_of(it.page for it in labels.values()), name.counts))
            for handle in held:  # a full server takes not even a note, until a few segments have made room
                with suppress(RefusedError):
                    await self._enter(entries)
                    taken(await self._files.empty(file, max(held)))
                    break
                taken(await self._replica.remove(handle))
            else:
                await self._enter(entries)
        return bool(every)

    async def _merge_added(self, block: int, is_whole: bool) -> None:
        added = [it for it in self._added if Slot.of(it.label).block == block]
        self._added = [it for it in self._added if Slot.of(it.label).block != block]
        kept = await self._copy(block, {}, added)
        places = {(Slot.of(it.label), it.label.page) for it in added}
        await self._enter([Entry(slot, mask_of([page]), it.counts) for slot, page in places if (it := kept[slot])])
        for name in filter(None, {kept[slot] for slot, _ in places if is_whole}):
            await self._store.drop_the_damaged(name)

    async def _enter(self, entries: Sequence[Entry]) -> None:
        for day in sorted({it.slot.day for it in entries}):
            old = sure(await read_catalogue(self._replica, day))
            await self._write_catalogue(day, old, [*old, *(it for it in entries if it.slot.day == day)])

    async def _write_catalogue(self, day: int, old: list[Entry], entries: Iterable[Entry]) -> None:
        replica, new = self._replica, dict[Slot, Entry]()
        for it in sorted(entries):
            other = new.get(it.slot, it)
            new[it.slot] = Entry(it.slot, it.mask | other.mask, greatest([it.counts, other.counts]))
        if [*new.values()] != old:
            await self._declare_the_store()
            self._store.forget_listings()
            taken(await replica.put_note(f"moved.{day}", msgspec.msgpack.encode([*new.values()])))
        if new:
            await notes.note_the_day(replica, day)

    async def _catalogue(self, day: Day) -> list[Entry]:
        """It loses what is gone, and gains the pages of which the store has more than NATS."""
        old, hot = sure(await read_catalogue(self._replica, day.number)), sure(await self._replica.pages(day.number))
        entries = [it for it in old if it.slot.tag != UNKNOWN and not day.is_gone(it.slot, it.mask)]
        hot = {} if any(it.slot.tag == UNKNOWN for it in old) else hot
        stored = Counter[int]()
        for name in {it.slot: it for it in day.names}.values():
            stored.update(dict(zip(pages_of(name.slot.block), day.erasures.owed(name.slot, name.counts), strict=True)))
        for name in day.names:
            if mask := mask_of(it for it in pages_of(name.slot.block, name.mask) if stored[it] > hot.get(it, 0)):
                entries.append(Entry(name.slot, mask, name.counts))
        entries = [it._replace(counts=day.erasures.owed(it.slot, it.counts)) for it in entries]
        with suppress(RefusedError):
            await self._write_catalogue(day.number, old, entries)
        self._store.forget_listings()
        return entries

    async def _survey(self, day: Day, erasures: Sequence[Erasure] = ()) -> dict[int, Block]:
        entries, blocks, store = await self._catalogue(day), defaultdict[int, Block](Block), self._store
        day = replace(day, erasures=day.erasures | erasures)
        entries += self._lost_in(day)
        for name in day.names:
            (block := blocks[name.slot.block]).digests.add(name.digest)
            if name in store.damaged:
                block.flaws.append(f"{store.path(name)} is damaged")
            elif erasures and day.is_unswept(name) and await store.has_any(name, day.erasures):
                block.flaws.append(f"{store.path(name)} still has erased sound")
        for slot in sorted({it.slot for it in entries} | {it.slot for it in day.names}):
            held = day.erasures.owed(slot, greatest(it.counts for it in day.in_slot(slot)))
            owed = day.erasures.owed(slot, greatest([held, *(it.counts for it in entries if it.slot == slot)]))
            blocks[slot.block].owed[slot.tag] = owed
            if owed != held:
                blocks[slot.block].flaws.append(f"{store.pattern(slot)} is lost, or is an old version")
        (self._flawed_days.add if any(it.flaws for it in blocks.values()) else self._flawed_days.discard)(day.number)
        return dict(blocks)

    async def _sweep(self, erasures: Erasures, days: Iterable[int]) -> None:
        with suppress(RefusedError):  # whoever sweeps goes through the pages next, and a full server allows that
            await self._sweep_nats(erasures)
        time, unswept = erasures.time, list[Name]()

        async def sweep(number: int) -> None:
            day = await self._sweep_day(number, erasures.within(time_of_day(number)))
            unswept.extend(it for it in day.names if it in self._store.damaged and day.is_unswept(it))

        due = [it for it in sorted(sure(await self._replica.days()).union(days)) if time & time_of_day(it)]
        await self._store.try_each([self._start, *(partial(sweep, it) for it in due)])
        if unswept := [it for it in unswept if erasures.in_slot(it.slot)]:
            path = self._store.path(unswept[0])
            raise StoreError(f"the store's {path} is damaged, so it cannot be erased in part; scrub it, or remove it")
        await self._rewrite([it for it in await self._files.files() if it.is_begun], erasures)
        if any(it.is_begun for it in await self._files.files()):
            raise StoreError("NATS still has an emptied file, which it compacts within two minutes")

    async def _sweep_day(self, number: int, erasures: Erasures) -> Day:
        """NATS has a note of the day's erasures too, so either tier may be rolled back."""
        noted = Erasures(notes.unpacked(sure(await self._replica.get_note(f"erased.{number}")), list[Erasure]) or ())
        day = await self._store.sweep(number, noted | erasures)
        if day.erasures.digest != noted.digest:
            sure(await self._replica.put_note(f"erased.{number}", notes.packed([*day.erasures])))
        await self._survey(day)
        await self._texts.survey(number, day.texts)
        return day

    async def _sweep_nats(self, erasures: Erasures) -> None:
        """NATS writes a whole file for each message that it overwrites. This writes each file's other segments once."""
        time, blocks = erasures.time, set[int]()
        for day in sure(await self._replica.days()):
            pages = sure(await self._replica.pages(day)) if time & time_of_day(day) else {}
            blocks.update(it // PAGES_A_BLOCK for it in pages if time.overlap(it * PAGE_S, (it + 1) * PAGE_S))
        newest = await self._newest_pages(2 * bool(blocks))  # they have the room's summary
        touched, dropped = set[Handle](), set[Handle]()
        for block in sorted(blocks):
            for slot, labels in _by_slot(await self._labels_of(block)).items():
                goes_whole = erasures.take_all(slot, mask_of(it.page for it in labels.values()))
                void = erasures.void_pages(slot).difference(newest) if slot.tag != SOUNDLESS else set()
                for handle, label in labels.items():
                    if await self._has_gone_frames(handle, label, erasures):
                        touched.add(handle)
                        dropped.update([handle] * (label.page in void and (goes_whole or not label.has_notices)))
        await self._rewrite([it for it in await self._files.files() if _has_any(it, touched)], erasures, dropped)

    async def _has_gone_frames(self, handle: Handle, label: Label, erasures: Erasures) -> bool:
        """Only a segment at the edge of an erasure has to be read."""
        spans = [span for stream in label.audible for span in erasures.gone(stream, label.earliest, label.latest)]
        if not spans or any(start <= label.earliest and label.latest < stop for start, stop, _ in spans):
            return bool(spans)
        return (segment := await self._fetch(handle, label)) is not None and segment.erased(erasures) is not segment

    async def _rewrite(self, files: list[File], erasures: Erasures, dropped: Iterable[Handle] = ()) -> None:
        for file in await self._closed(files):
            for handle, label in (held := sure(await self._files.labels_in(file))).items():
                if label and handle not in dropped and (segment := await self._fetch(handle, label)):
                    taken(await self._replica.put(segment.erased(erasures)))
            if held:
                taken(await self._files.empty(file, max(held)))


def _by_slot(held: Mapping[Handle, Label | None]) -> dict[Slot, dict[Handle, Label]]:
    slots = defaultdict[Slot, dict[Handle, Label]](dict)
    for handle, label in held.items():
        if label:
            slots[Slot.of(label)][handle] = label
    return slots


def _has_any(file: File, handles: Iterable[Handle]) -> bool:
    return any(file.first <= it.sequence and (file.stop is None or it.sequence < file.stop) for it in handles)


async def _if_intact(segment: Segment) -> Segment | None:
    return segment if segment.is_intact else None
