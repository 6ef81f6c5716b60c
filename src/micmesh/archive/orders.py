"""Keeps a ledger in step with the copy on each of a room's servers, and knows which disks have yet to be swept.

A server has each document in two parts: its text, and the rest. An old version of the text is overwritten, so that an
erased name leaves the disk. That would cost too much for the rest, which changes with every page of sound.
A gateway writes both, so a thief could put an earlier version of them back. The few facts whose loss would destroy
sound are therefore also in a third part, which only the archive's token writes.
"""

import hashlib
import sys
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import filterfalse, islice
from operator import itemgetter

import msgspec

from micmesh.archive.replica import GUARDED, TEXT, Filed, Replica, View
from micmesh.archive.segment import PAGE_S, Label
from micmesh.common import MALFORMED
from micmesh.orders.facts import Erase, Extent, Fact, Horizon, Retention, is_text
from micmesh.orders.ledger import Document, Ledger
from micmesh.orders.meeting import Meeting
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import take_of
from micmesh.orders.verdict import Verdicts, frames_touching

_TRIES = 4  # to write a document that others are writing too
_AGED_IN_TURN = 2  # documents, at each look
_AGED_IF_DUE = 32  # parts. After a start all are due, and to write each one's ages again would take minutes.
_WORTH_A_BATCH = 32  # parts
_LAST_ORDERS = 16
_LAG_S, _LAG_SHARE = 5.0, 0.1  # by which the ages on a server may be behind, since it counts no time itself
UNFILED = Filed(digest=Meeting("", ()).digest)  # a part with no facts need not be stored


@dataclass
class _Copy:
    """What is known of one server's documents, since it last started. All but `unswept` go by their parts."""

    boot: str
    index: dict[str, Filed] = field(default_factory=dict)
    listed: int = 0  # the sequence up to which the index is whole
    noticed: int = 0  # the ledger's version up to which its changes are in `due`
    due: dict[str, None] = field(default_factory=dict)  # in order: documents that may differ from the ledger's
    unread: set[str] = field(default_factory=set)  # those of them that the ledger may lack something of
    unswept: set[str] = field(default_factory=set)  # and more, until they are next compared
    given: dict[str, int] = field(default_factory=dict)  # by document: the ledger's version that it last took
    turn: int = 0
    is_full: bool = False  # it refused the last part that it was given


class StoredOrders:
    """Several connections to one room may share it. Each coroutine gives False if its server stopped answering."""

    def __init__(self, ledger: Ledger) -> None:
        self.ledger, self.verdicts = ledger, Verdicts(ledger)
        self._erasures = 0
        self._copies: dict[str, _Copy] = {}  # by the replica's name
        self._gone: dict[str, tuple[bytes, Moments]] = {}  # by document: a digest of what is, and its places
        self._gone_version = 0

    @property
    def erasures(self) -> int:
        """Rises whenever more of the archive is gone."""
        self._note_what_is_gone()
        return self._erasures

    def widen(self, label: Label) -> set[str]:
        """Puts a segment within its takes' extents. Returns their documents, which must be stored before it is."""
        ledger, first, documents = self.ledger, label.page * PAGE_S, set[str]()
        for take in set(map(take_of, label.audible)):
            extents = ledger.of_take(take, Extent)
            holder = next((it.meeting for it in extents if it.first <= first and first + PAGE_S <= it.last), None)
            if holder is None:
                ledger.add(Extent(holder := ledger.document_for(take), take, first, first + PAGE_S))
            documents.add(holder)
        return documents

    def has(self, replica: Replica, view: View, versions: Mapping[str, int]) -> bool:
        """Whether that server has each document as it was at that version of the ledger, or later."""
        copy = self._copy(replica, view)
        due = ((it, versions[id]) for it in copy.due if (id := document_of(it)) in versions)
        return all(copy.given.get(it, 0) >= version or not self._lacks(copy, it) for it, version in due)

    def seems_full(self, replica: Replica) -> bool:
        """Returns whether that server refused the last orders that it was given. It may have room by now."""
        return replica.name in self._copies and self._copies[replica.name].is_full

    def unswept(self, replica: Replica, view: View) -> dict[str, tuple[bytes, Moments]]:
        """The documents for which that disk may still have sound that is gone."""
        copy = self._copy(replica, view)
        self._note_what_is_gone()
        gone = {id: self._gone[id] for id in copy.unswept if id in self._gone}
        unswept = {id: it for id, it in gone.items() if id not in copy.index or copy.index[id].swept != it[0]}
        copy.unswept = set(unswept)
        return unswept

    async def read(self, replica: Replica, view: View) -> bool:
        copy = self._copy(replica, view)
        if copy.listed < view.orders_at and not await self._list(replica, copy):
            return False
        copy.listed = max(copy.listed, view.orders_at)
        return await self._fetch(replica, copy)

    async def write(self, replica: Replica, view: View, swept: dict[str, bytes] | None = None) -> bool:
        """Gives the server what it lacks, and notes what its disk has been `swept` of. A full one may refuse."""
        copy, ledger = self._copy(replica, view), self.ledger
        copy.turn = copy.turn + _AGED_IN_TURN if copy.turn + _AGED_IN_TURN < len(ledger.changed) else 0
        aged = [*islice(ledger.changed, copy.turn, copy.turn + _AGED_IN_TURN), *islice(reversed(ledger.changed), 1)]
        due = [it for turn, it in enumerate(reversed(copy.due)) if turn < _AGED_IF_DUE or self._lacks(copy, it)]
        copy.due = dict.fromkeys(reversed(due))
        for part in dict.fromkeys([*due, *(swept or ()), *aged]):
            if (is_taken := await self._write(replica, copy, part, (swept or {}).get(part))) is None:
                return False
            if not is_taken:
                break
        copy.due = {it: None for it in copy.due if self._lacks(copy, it)}
        return True

    async def _write(self, replica: Replica, copy: _Copy, part: str, swept: bytes | None) -> bool | None:
        for _ in range(_TRIES):
            if not await self._fetch(replica, copy):
                return None
            filed = copy.index.get(part, Filed())
            new = Filed(filed.sequence, digest_of_part(self.ledger, part), self._age_s(part), swept or filed.swept)
            is_behind = new.age_s > filed.age_s * (1 + _LAG_SHARE) + _LAG_S
            is_relabelled = part in self.ledger.changed and (is_behind or new.swept != filed.swept)
            if not (self._lacks(copy, part) or is_relabelled):
                return True
            packed, version = msgspec.msgpack.encode(part_of(self.ledger, part)), self.ledger.version
            if (sequence := await replica.put_orders(copy.boot, part, new, packed)) is None:
                return None
            if sequence:
                copy.index[part] = max(new._replace(sequence=sequence), copy.index.get(part, new))
                copy.given[part] = max(version, copy.given.get(part, 0))
                copy.is_full = False
                return True
            if not await self._list(replica, copy):
                return None
            if copy.index.get(part, Filed()).sequence == filed.sequence:  # so nobody else was quicker
                copy.is_full = True
                break
        return False

    async def _list(self, replica: Replica, copy: _Copy) -> bool:
        if (found := await replica.list_orders(copy.boot, copy.listed)) is None:
            return False
        in_order = sorted(found.items(), key=itemgetter(1))
        new = {sys.intern(id): it for id, it in in_order if it.sequence > copy.index.get(id, UNFILED).sequence}
        copy.index |= new
        copy.due |= self._parts_of(map(document_of, new))
        copy.unread.update(new)
        copy.unswept.update(new)
        copy.listed = max([copy.listed, *(it.sequence for _, it in in_order[-1:])])
        return True

    async def _fetch(self, replica: Replica, copy: _Copy) -> bool:
        """One that is damaged counts as empty, so whoever has it writes it again."""
        while copy.unread:
            copy.unread = {it for it in copy.unread if self._has_news(copy.index[it], it)}
            is_many, ahead = len(copy.unread) > _WORTH_A_BATCH, dict[int, bytes]()
            for part in sorted(copy.unread, key=copy.index.__getitem__) if is_many else sorted(copy.unread):
                filed = copy.index[part]
                if part in copy.unread and (filed.sequence in ahead or self._has_news(filed, part)):
                    if is_many and filed.sequence not in ahead:
                        ahead = await replica.get_orders_from(copy.boot, filed.sequence) or {}
                    if (packed := ahead.get(filed.sequence) or await replica.get_orders(copy.boot, part)) is None:
                        return False
                    try:
                        self.ledger.merge(msgspec.msgpack.decode(packed, type=Document))
                    except MALFORMED:
                        copy.index[part] = filed = filed._replace(digest=b"")
                if copy.index[part] == filed:
                    copy.unread.discard(part)
        return True

    def _has_news(self, filed: Filed, part: str) -> bool:
        is_unknown = document_of(part) not in self.ledger.changed and filed.digest != UNFILED.digest
        return (
            is_unknown or filed.digest != digest_of_part(self.ledger, part) or 1 < filed.age_s > self._age_s(part) + 1
        )

    def _copy(self, replica: Replica, view: View) -> _Copy:
        copy = self._copies.get(replica.name)
        if copy is None or copy.boot != view.boot:
            copy = self._copies[replica.name] = _Copy(view.boot)
        changed, copy.noticed = self.ledger.changed_since(copy.noticed), self.ledger.version
        copy.due |= self._parts_of(reversed(changed))
        copy.unswept.update(changed)
        return copy

    def _lacks(self, copy: _Copy, part: str) -> bool:
        if part.endswith(GUARDED) and not _guarded(self.ledger, document_of(part)):
            return False
        is_known = document_of(part) in self.ledger.changed
        return is_known and copy.index.get(part, UNFILED).digest != digest_of_part(self.ledger, part)

    def _parts_of(self, documents: Iterable[str]) -> dict[str, None]:
        """They are written from the last to the first, so a server never has a meeting without its title."""
        parts = dict[str, None]()
        for id in documents:
            parts[id] = parts[id + TEXT] = None
            if self.ledger.meeting(id).restraints:
                parts[id + GUARDED] = None
        return parts

    def _age_s(self, id: str) -> float:
        """Of its newest order, or else of its newest fact that has one."""
        meeting = self.ledger.meeting(id)
        newest = meeting.orders[-_LAST_ORDERS:] or (it for it in meeting.facts if it.is_timed)
        return min(map(self.ledger.age_s, newest), default=0.0)

    def _note_what_is_gone(self) -> None:
        for id in self.ledger.changed_since(self._gone_version):
            if gone := sorted((take, only, it.spans) for take, only, it in self._gone_by(id) if it):
                digest = hashlib.blake2b(repr(gone).encode(), digest_size=8).digest()
                self._erasures += self._gone.get(id, (b"",))[0] != digest
                self._gone[id] = digest, Moments(span for *_, spans in gone for span in spans)
        self._gone_version = self.ledger.version

    def _gone_by(self, id: str) -> list[tuple[str, str, Moments]]:
        """By take and streams, the places of the archive that this document's facts destroy."""
        meeting, found = self.ledger.meeting(id), list[tuple[str, str, list[Moment]]]()
        for erase in filter(self.ledger.is_sealed, meeting.all(Erase)):
            found.append((erase.take, erase.only, [*map(frames_touching, erase.spans)]))
        for horizon in filter(self.ledger.is_sealed, meeting.all(Horizon)):
            found.append((horizon.take, "", [(0.0, horizon.until)]))
        for take, piece in self.verdicts.pieces_of(meeting) if meeting.is_deleted else ():
            found += [(take.id, "", it.places.spans) for it in piece.covers if it.verdict.is_gone]
        return [(take, only, Moments(spans) & self.verdicts.take(take).extent) for take, only, spans in found]


def document_of(part: str) -> str:
    return part.removesuffix(TEXT).removesuffix(GUARDED)


def digest_of_part(ledger: Ledger, part: str) -> bytes:
    id = document_of(part)
    if part.endswith(GUARDED):
        return Meeting(id, _guarded(ledger, id)).digest
    return ledger.meeting(id).digests[part.endswith(TEXT)]


def part_of(ledger: Ledger, part: str) -> Document:
    id = document_of(part)
    if part.endswith(GUARDED):
        return Document(id, tuple(_guarded(ledger, id)))
    whole = ledger.export(id)
    if part.endswith(TEXT):
        return Document(id, tuple(filter(is_text, whole.facts)))
    return Document(id, tuple(filterfalse(is_text, whole.facts)), whole.ages)


def _guarded(ledger: Ledger, id: str) -> list[Fact]:
    """Returns that part's facts, with their seals. There are none if this holder is not to write it.

    That is so without the key, and if a thief's retention has taken the true one's place in this ledger.
    """
    meeting = ledger.meeting(id)
    if not (ledger.notary.can_seal and all(map(ledger.is_sealed, meeting.all(Retention)))):
        return []
    sealed = [fact for fact in meeting.restraints if ledger.is_sealed(fact)]
    return [*sealed, *(seal for fact in sealed for seal in ledger.notary.seals_for(fact))]
