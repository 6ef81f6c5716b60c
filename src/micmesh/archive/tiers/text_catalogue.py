"""A server's catalogue of its texts, by which it misses those that its store has lost.

It is a note in NATS for each day. It has a stub of each correction, since nothing can make one again. Other lines can
be recognised again, so of those it has only a digest.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from micmesh.archive.replica import Replica
from micmesh.archive.tiers import notes
from micmesh.archive.tiers.notes import sure, taken
from micmesh.archive.tiers.texts import NO_TEXTS, Held, Text, TextName, TextStore, day_of_hour, digest_of_texts


class TextEntry(NamedTuple):
    """What a server has had of one hour."""

    digest: str  # of its texts, or nothing while it misses some
    erased: str  # a digest of the erasures that were applied to them
    stubs: tuple[Text, ...] = ()  # its corrections, without their bodies
    unread: tuple[str, ...] = ()  # the digests of objects that were damaged before they were entered


class Hour(Struct, omit_defaults=True):
    """As one server has it."""

    texts: list[Text] = []
    missed: list[Text] = []  # the stubs of corrections that it has had
    unread: tuple[str, ...] = ()  # with any, it cannot tell what else it has had
    flaws: list[str] = []
    seals: list[bytes] = []  # of the texts, for a gateway, which needs them to give those to another server


async def read_text_catalogue(replica: Replica, day: int) -> dict[int, TextEntry] | None:
    """By hour."""
    packed = await replica.get_note(f"texts.{day}")
    return None if packed is None else notes.unpacked(packed, dict[int, TextEntry]) or {}


def missed_among(stubs: Iterable[Text], texts: Iterable[Text]) -> list[Text]:
    versions = {it.key: it.version for it in texts}
    return [it for it in stubs if it.key not in versions or versions[it.key] < it.version]


class CataloguedTexts:
    """Coroutines raise StoreError. Run one at a time, but for `read`."""

    def __init__(self, replica: Replica, store: TextStore) -> None:
        self.flawed_hours: set[int] = set()
        self._replica, self._store = replica, store

    async def read(self, hour: int) -> Hour:
        """A text enters the store before the catalogue. So reading the catalogue first misses none that is coming."""
        entry = (await self._catalogue(day_of_hour(hour))).get(hour)
        return self._judge(hour, entry, await self._store.held(hour))[0]

    async def add(self, hour: int, texts: Sequence[Text], settled: Hour | None = None) -> None:
        """The flaws of a reading that is `settled` are forgotten, since those texts are all that can be had."""
        entry = (await self._catalogue(day_of_hour(hour))).get(hour)
        if entry is None:  # so that damage is noted before a new object can hide it
            entry = self._judge(hour, None, await self._store.held(hour))[1]
        await self._store.add(hour, texts, drops_the_damaged=settled is not None)
        if settled:
            entry = TextEntry("", "", tuple(it for it in entry.stubs if it not in settled.missed))
        await self._enter(day_of_hour(hour), {hour: self._judge(hour, entry, await self._store.held(hour))[1]})

    async def survey(self, day: int, names: Sequence[TextName]) -> dict[int, str]:
        """By hour, the digest of its texts, or nothing if it has a flaw. It reads only what is not as catalogued."""
        catalogue, news = await self._catalogue(day), dict[int, TextEntry]()
        hours = sorted(catalogue.keys() | {it.hour for it in names})
        for hour in hours:
            entry, digests = catalogue.get(hour), {it.digest for it in names if it.hour == hour} or {NO_TEXTS}
            if entry is None or digests != {entry.digest} or hour in self.flawed_hours:
                news[hour] = self._judge(hour, entry, await self._store.held(hour))[1]
        with suppress(notes.RefusedError):
            await self._enter(day, news)
        return {it: "" if it in self.flawed_hours else (catalogue | news)[it].digest for it in hours}

    async def is_catalogued(self, day: int) -> bool:
        return bool(sure(await self._replica.get_note(f"texts.{day}")))

    def _judge(self, hour: int, old: TextEntry | None, held: Held) -> tuple[Hour, TextEntry]:
        texts, erased = held.texts, held.erasures.digest
        damaged = [name for name, its in held.objects.items() if not its]
        digest = digest_of_texts(texts)
        known = {digest, *(name.digest for name, its in held.objects.items() if its)}
        unread = tuple(sorted({*(old.unread if old else (it.digest for it in damaged))} - known))
        missed = missed_among((it for it in (old.stubs if old else ()) if not it.is_gone(held.erasures)), texts)
        has_vanished = bool(old and not held.objects and old.erased == erased and old.digest != NO_TEXTS)
        flaws = [f"{self._store.path(it)} is damaged" for it in damaged]
        if (missed or unread or has_vanished) and not damaged:
            flaws.append(f"{self._store.pattern(hour)} is lost, or is an old version")
        (self.flawed_hours.add if flaws else self.flawed_hours.discard)(hour)
        stubs = {it.key: replace(it, body=b"") for it in (*texts, *missed) if it.is_correction}
        entry = TextEntry("" if flaws else digest, erased, tuple(stubs.values()), unread)
        return Hour(texts, missed, unread, flaws), entry

    async def _catalogue(self, day: int) -> dict[int, TextEntry]:
        return sure(await read_text_catalogue(self._replica, day))

    async def _enter(self, day: int, entries: dict[int, TextEntry]) -> None:
        old = await self._catalogue(day)
        if entries:
            await notes.note_the_day(self._replica, day)
        if old | entries != old or not (old or await self.is_catalogued(day)):
            taken(await self._replica.put_note(f"texts.{day}", notes.packed(old | entries)))
