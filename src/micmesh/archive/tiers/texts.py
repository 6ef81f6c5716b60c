"""Text that was made from sound, as a store keeps it: one sealed object for each hour of a room.

A text names the frames that it came from, and is gone when any of them is. So the erasures that a mover is told reach
it, and the mover need not know what it says. Texts merge by union. An object is deleted only once another has all of it
that is not gone, so movers share a store with no lock.
"""

import os
import re
import zlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Annotated, NamedTuple, Protocol

import msgspec
from msgspec import Meta, Struct

from micmesh.archive.segment import PAGE_S, PAGES_A_DAY
from micmesh.archive.tiers.objects import Keys
from micmesh.archive.tiers.slots import Erasures, digest_of
from micmesh.archive.tiers.store import Store, StoreError
from micmesh.orders.facts import Seconds
from micmesh.orders.spans import Moments
from micmesh.orders.verdict import FRAME_S, TOUCH_S, Verdicts

HOUR_S = 3600
LONGEST_S = 120.0  # from a text's first frame to its last
_HOURS_A_DAY = round(PAGES_A_DAY * PAGE_S / HOUR_S)
_NAME = re.compile(r"text_([0-9]+)_([a-f0-9]+)_([a-f0-9]+)_([a-f0-9]+)_([a-f0-9]+)")
_TRIES = 8  # at an hour that other movers are changing too


class Source(NamedTuple):
    """Some frames in a row, by the `captured_at` of the first and of the last."""

    stream: Annotated[str, Meta(max_length=64)]  # as it was published, so it names the take
    first: Seconds
    last: Seconds


class Text(Struct, frozen=True, array_like=True, order=True, omit_defaults=True):
    """Of two with one key, the greater stands."""

    key: str
    version: int
    body: bytes
    sources: Annotated[tuple[Source, ...], Meta(min_length=1)]
    is_wordless: bool = False  # it tells nothing of what was said, and so stays while any of its frames does

    @property
    def hour(self) -> int:
        return hour_of(min(it.first for it in self.sources))

    @property
    def is_correction(self) -> bool:
        """A person's work, under its line's key, a slash and more. Any other text can be made again from the sound."""
        return "/" in self.key

    def reaches_into(self, start: float, stop: float) -> bool:
        return any(it.first < stop and it.last + FRAME_S > start for it in self.sources)

    def is_gone(self, by: Verdicts | Erasures) -> bool:
        if not self.is_wordless:
            return any(by.gone(*it) for it in self.sources)
        left = (Moments([(it.first, it.last + TOUCH_S)]) - (span[:2] for span in by.gone(*it)) for it in self.sources)
        return not any(left)


class TextName(NamedTuple):
    hour: int
    nonce: str
    digest: str  # of its texts
    erased: str  # a digest of the erasures that were applied to it
    key: str  # the id of its key

    @staticmethod
    def parse(name: str) -> "TextName | None":
        return TextName(int(it[1]), it[2], it[3], it[4], it[5]) if (it := _NAME.fullmatch(name)) else None


class Listing(Protocol):
    """Of one day's folder."""

    @property
    def texts(self) -> Sequence[TextName]: ...

    @property
    def erasures(self) -> Erasures: ...


class Held(NamedTuple):
    """What a store has of an hour."""

    objects: dict[TextName, list[Text]]  # one that is damaged has no texts
    erasures: Erasures

    @property
    def texts(self) -> list[Text]:
        return _left(self.objects.values(), self.erasures)


def day_of_hour(hour: int) -> int:
    return hour // _HOURS_A_DAY


def digest_of_texts(texts: list[Text]) -> str:
    return digest_of(msgspec.msgpack.encode(texts))


NO_TEXTS = digest_of_texts([])


def hour_of(at: float) -> int:
    return int(max(at, 0) // HOUR_S)


def merged(texts: Iterable[Text]) -> dict[str, Text]:
    """By key, in order."""
    return {it.key: it for it in sorted(texts)}


class TextStore:
    """Coroutines raise StoreError."""

    def __init__(self, store: Store, folder: str, keys: Keys, list_day: Callable[[int], Awaitable[Listing]]) -> None:
        self._store, self._folder, self._keys, self._list_day = store, folder, keys, list_day

    async def read(self, hour: int) -> list[Text]:
        return (await self.held(hour)).texts

    async def add(self, hour: int, texts: Sequence[Text] = (), *, drops_the_damaged: bool = False) -> None:
        """Makes one object of all that the hour has or is given, less what is gone."""
        held, erasures = await self.held(hour)
        reach = _time_of(hour)  # of its erasures
        if not all(at in reach for it in texts for _, *ends in it.sources for at in ends):
            raise StoreError("a text is not of the hour for which it was given")
        left = _left([*held.values(), texts], erasures)
        packed = msgspec.msgpack.encode(left)
        new = TextName(hour, os.urandom(8).hex(), digest_of(packed), erasures.digest, self._keys.current)
        if [it._replace(nonce=new.nonce) for it in held] == [new] and all(held.values()):
            return
        if left:
            path = self.path(new)
            await self._store.put(path, self._keys.seal(zlib.compress(packed, 1), path), erases=not texts)
            if (sealed := await self._store.get(path)) is not None and not self._open(new, sealed):
                await self._store.delete(path)
                raise StoreError(f"the store has damaged {path} as it was written")
        known = {new.digest, *(name.digest for name, its in held.items() if its)}
        for name in held:  # one that is damaged stays until it is replaced, or may have erased words
            if drops_the_damaged or name.digest in known or name.erased != new.erased:
                await self._store.delete(self.path(name))
        if (await self._list(hour))[1].digest != new.erased:  # another mover has swept meanwhile
            await self.add(hour)

    async def sweep(self, number: int, day: Listing) -> None:
        """Carries out a day's erasures, also on a text that began before its midnight."""
        hours = {it.hour for it in day.texts if it.erased != day.erasures.within(_time_of(it.hour)).digest}
        if day.erasures.within(_time_of(before := number * _HOURS_A_DAY - 1)):
            hours.add(before)
        for hour in sorted(hours):
            await self.add(hour)

    async def _list(self, hour: int) -> tuple[list[TextName], Erasures]:
        day = await self._list_day(hour // _HOURS_A_DAY)
        later = day if (hour + 1) % _HOURS_A_DAY else await self._list_day(hour // _HOURS_A_DAY + 1)
        return [it for it in day.texts if it.hour == hour], (day.erasures | later.erasures).within(_time_of(hour))

    async def held(self, hour: int) -> Held:
        for _ in range(_TRIES):
            names, erasures = await self._list(hour)
            sealed = {it: await self._store.get(self.path(it)) for it in names}
            if None not in sealed.values():
                return Held({name: self._open(name, it or b"") for name, it in sealed.items()}, erasures)
        raise StoreError("the store lists an object that it does not give")

    def _open(self, name: TextName, sealed: bytes) -> list[Text]:
        """It is empty if it is damaged."""
        if name.key not in self._keys:
            raise StoreError(f"the store's {self.path(name)} was written with another archive token")
        if (packed := self._keys.open(name.key, sealed, self.path(name))) is None:
            return []
        return msgspec.msgpack.decode(zlib.decompress(msgspec.msgpack.decode(packed)), type=list[Text])

    def pattern(self, hour: int) -> str:
        """Of the paths of its objects."""
        return f"{self._folder}/{day_of_hour(hour)}/text_{hour}_*"

    def path(self, name: TextName) -> str:
        return f"{self._folder}/{name.hour // _HOURS_A_DAY}/text_{'_'.join(map(str, name))}"


def _time_of(hour: int) -> Moments:
    return Moments([(hour * HOUR_S, (hour + 1) * HOUR_S + LONGEST_S)])


def _left(held: Iterable[Sequence[Text]], erasures: Erasures) -> list[Text]:
    return [it for it in merged(it for some in held for it in some).values() if not (erasures and it.is_gone(erasures))]
