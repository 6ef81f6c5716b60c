"""Keeps a copy of a server's orders in its store, so that a backup of the store has all that governs its sound.

Each document is one sealed object. Documents merge by union, both ways, so either tier may be old or empty. An object
is deleted only once NATS and another object have all of it, so movers share a store with no lock.
An open meeting has no copy, since a backup of that would switch the microphones on when it is restored.
"""

import os
import re
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, Protocol

import msgspec

from micmesh.archive.old_facts import sealed_before
from micmesh.archive.orders import UNFILED, digest_of_part, document_of, part_of
from micmesh.archive.replica import TEXT, Filed, Replica
from micmesh.archive.tiers.notes import sure
from micmesh.archive.tiers.objects import Keys
from micmesh.archive.tiers.requests import Entry
from micmesh.archive.tiers.slots import digest_of
from micmesh.archive.tiers.store import Store, StoreError
from micmesh.common import MALFORMED
from micmesh.orders.facts import Extent, Fact
from micmesh.orders.ledger import Document, Ledger
from micmesh.orders.meeting import Meeting
from micmesh.orders.notary import Notary
from micmesh.orders.spans import Moments

ORDERS = "orders"  # a folder beside a room's days
_NAME = re.compile(r"of_([a-f0-9]+)_([a-f0-9]+)_([a-f0-9]+)_([a-f0-9]+)")


class _Name(NamedTuple):
    tag: str  # a digest of the document's id
    digest: str  # of its facts
    nonce: str
    key: str  # the id of its key


class _Copy(Document, frozen=True):
    sound: tuple[Entry, ...] = ()  # what the store had of it, since a backup that is made file by file can lack that
    has_seals: bool = False  # it was written by a mover that had a token, and whose server had sealed its old facts


class Sound(Protocol):
    """Of the same store."""

    async def store_sound(self, time: Moments) -> list[Entry]:
        """Gives the store all that NATS has of that time. Returns what it then has, or should have."""

    async def expect_sound(self, entries: Sequence[Entry]) -> None:
        """What the store lacks of those counts as lost, unless it was erased."""


class OrderCopies:
    """Coroutines raise StoreError. Run one at a time."""

    def __init__(self, replica: Replica, sound: Sound, store: Store, folder: str, keys: Keys, notary: Notary) -> None:
        self._sound, self._notary = sound, notary
        self._replica, self._store, self._folder, self._keys = replica, store, f"{folder}/{ORDERS}", keys
        self._boot, self._index = "", dict[str, Filed]()  # of NATS, by part
        self._kept_at: tuple[str, int] | None = None  # the boot and the sequence up to which the tiers are alike
        self._copied: set[str] = set()  # tags
        self._drafts: set[str] = set()  # at the last listing
        self._damaged: set[_Name] = set()

    async def keep(self, declare: Callable[[], Awaitable[None]], *, afresh: bool = False) -> None:
        """Makes the tiers alike, if NATS has changed or if `afresh`. It calls `declare` once NATS lacks nothing.

        A meeting's sound goes first, or a backup could have a closed meeting that lacks its end and does not say so.
        """
        view = sure(await self._replica.look())
        if self._kept_at == (view.boot, view.orders_at) and not afresh:
            return
        await self._list_nats()
        names, drafts = await self._list_the_store()
        ids = self._ids
        alike = {tag: [it for it in its if self._is_current(it, ids.get(tag))] for tag, its in names.items()}
        merged = {it for tag, its in names.items() for it in its if it in alike[tag] or await self._restore(it)}
        if self._index:
            await declare()
        for draft in drafts:
            await self._store.delete(draft)
        failure = None
        for tag, id in self._ids.items():
            kept = max((it for it in names[tag] if self._is_current(it, id)), default=None)
            if kept is None:
                if (ledger := await self._from_nats(id)) is None:
                    continue
                sound = list[Entry]()
                try:
                    if time := _recorded_in(ledger.meeting(id)):
                        sound = await self._sound.store_sound(time)
                except StoreError as error:  # which must keep no deletion or revocation out
                    failure = error
                    if not names[tag]:
                        continue
                kept = None if ledger.meeting(id).state == "open" else await self._copy(tag, id, ledger, sound)
            (self._copied.add if kept else self._copied.discard)(tag)
            for name in (it for it in names[tag] if it in merged and it != kept):
                await self._store.delete(self._path(name))
        if failure:
            raise failure
        self._kept_at = view.boot, view.orders_at

    async def check(self, picked: int | None = None) -> list[str]:
        """Reads every object, or the one that any number picks, and tells the flaws. `keep` then mends them."""
        names, _ = await self._list_the_store()
        every = sorted(it for its in names.values() for it in its)
        for name in every if picked is None or not every else [every[picked % len(every)]]:
            await self._read(name)
        self._damaged.intersection_update(every)
        lost = [f"{self._folder}/of_{tag}_* is lost" for tag in sorted(self._copied - names.keys())]
        return lost + [f"{self._path(it)} is damaged" for it in sorted(self._damaged)]

    @property
    def _ids(self) -> dict[str, str]:
        """By tag."""
        return {digest_of(id.encode()): id for id in sorted(set(map(document_of, self._index)))}

    def _digest(self, id: str) -> str:
        return digest_of(b"".join(self._index.get(it, UNFILED).digest for it in (id, id + TEXT)))

    def _is_current(self, name: _Name, id: str | None) -> bool:
        return id is not None and name.digest == self._digest(id) and name not in self._damaged

    async def _list_nats(self) -> None:
        if (boot := sure(await self._replica.look()).boot) != self._boot:
            self._boot, self._index = boot, {}
        listed = max((it.sequence for it in self._index.values()), default=0)
        self._index |= sure(await self._replica.list_orders(boot, listed))

    async def _list_the_store(self) -> tuple[defaultdict[str, list[_Name]], list[str]]:
        """The objects that it has a key for, by tag, and the paths of drafts that a writer has left behind."""
        listed, names = await self._store.names(self._folder), defaultdict[str, list[_Name]](list)
        for name in (_Name(*it.groups()) for it in map(_NAME.fullmatch, listed) if it):
            if name.key in self._keys:
                names[name.tag].append(name)
        if any(it[1] not in names for it in map(_NAME.fullmatch, listed) if it):
            raise StoreError(
                f"the store's {self._folder} was written with another archive token; start this server once with that"
            )
        drafts, self._drafts = self._drafts, {f"{self._folder}/{it}" for it in listed if it.endswith(".draft")}
        return names, sorted(drafts & self._drafts)

    async def _restore(self, name: _Name) -> bool:
        """Gives NATS what it lacks of that object, and returns whether the object has no more to give."""
        if (document := await self._read(name)) is None:
            return name in self._damaged
        if (ledger := await self._from_nats(id := document.meeting)) is None:
            return False
        before = {part: digest_of_part(ledger, part) for part in (id + TEXT, id)}  # no meeting comes without its title
        ledger.merge(document)
        ledger.seal(*self._old_facts(name, document))
        is_taken = True
        for part in (it for it, digest in before.items() if digest_of_part(ledger, it) != digest):
            filed = self._index.get(part, Filed())._replace(digest=digest_of_part(ledger, part))
            packed = msgspec.msgpack.encode(part_of(ledger, part))
            is_taken &= bool(sure(await self._replica.put_orders(self._boot, part, filed, packed)))
        await self._list_nats()
        return is_taken

    def _old_facts(self, name: _Name, copy: _Copy) -> Sequence[Fact]:
        """Returns those that are to be sealed: it is from before there were seals, or before the token was changed."""
        if not copy.has_seals:
            return copy.facts
        if name.key == self._keys.current:
            return ()
        return sealed_before(Meeting(copy.meeting, copy.facts), self._keys, self._notary)

    async def _copy(self, tag: str, id: str, ledger: Ledger, sound: Sequence[Entry]) -> _Name:
        path = self._path(name := _Name(tag, self._digest(id), os.urandom(8).hex(), self._keys.current))
        copy = _Copy(id, (document := ledger.export(id)).facts, document.ages, tuple(sound), self._notary.can_seal)
        await self._store.put(path, self._keys.seal(copy, path), erases=True)
        return name

    async def _from_nats(self, id: str) -> Ledger | None:
        """A ledger with only that document, which counts no time. None if this version cannot read it."""
        ledger = Ledger(lambda: 0.0)
        ledger.appoint(self._notary)
        for part in id, id + TEXT:
            if packed := sure(await self._replica.get_orders(self._boot, part)):
                if (document := _decoded(packed)) is None:
                    return None
                ledger.merge(document)
        return ledger

    async def _read(self, name: _Name) -> _Copy | None:
        if (sealed := await self._store.get(self._path(name))) is None:
            return None
        if (packed := self._keys.open(name.key, sealed, self._path(name))) is None:
            self._damaged.add(name)
        if copy := _decoded(packed or b""):
            await self._sound.expect_sound(copy.sound)
        return copy

    def _path(self, name: _Name) -> str:
        return f"{self._folder}/of_{'_'.join(name)}"


def _recorded_in(meeting: Meeting) -> Moments:
    """Nothing unless it is closed, and kept."""
    is_kept = meeting.orders and meeting.state == "closed" and not meeting.is_deleted
    return Moments((it.first, it.last) for it in meeting.all(Extent) if is_kept)


def _decoded(packed: bytes) -> _Copy | None:
    try:
        return msgspec.msgpack.decode(packed, type=_Copy)
    except MALFORMED:
        return None
