"""Writes old meetings as facts. Their streams have no label, so they are one take, whose places are their dates."""

import hashlib
import time
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from typing import TypeVar

from micmesh.common import InputError
from micmesh.events import plan_id_of
from micmesh.orders.facts import (
    FIRST,
    LAST,
    ROOM,
    Ceiling,
    Clock,
    Delete,
    Erase,
    Floor,
    Forget,
    Link,
    Listen,
    Order,
    Placement,
    Release,
    Stop,
    Suspect,
    Voice,
    Withhold,
    bounded,
)
from micmesh.orders.takes import UNLABELLED
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.meetings.view import CHANNEL, CODE, CONFIRMED, DAY_S, FIRST_USE, SAVED, TITLE
from micmesh.upgrade.format_2 import Erasure, Meeting, Tombstone
from micmesh.upgrade.history import UNLISTED, Part

T = TypeVar("T", bound=Order)

_GIVER, _TERM = "upgrade", 0
_APART_S = 1e-3


def write_meetings(room: Room, parts: list[Part], *, stops_the_room: bool = True) -> None:
    """The folder may be a backup from before a mute or a new code, so an open meeting gets both."""
    ranks = defaultdict[str, list[tuple[int, Part]]](list)
    for rank, part in enumerate(parts, 1):
        ranks[part.meeting.id].append((rank, part))
    for its in ranks.values():
        _Conversion(room, its[0][1].meeting).write(its, stops_the_room)


def write_late_meetings(room: Room, meetings: Iterable[Meeting]) -> None:
    """For a folder that an earlier run was not given. Raises InputError if that run found no such meeting."""
    for old in meetings:
        if (known := room.view(old.id)) is None and not old.deleted:
            raise InputError(
                f"{room.name} was upgraded without its meeting {old.id}; move that file away, and run this again"
            )
        if known and known.title == UNLISTED:
            _Conversion(room, old).add_to_what_the_archive_knew()


def write_tombstones(room: Room, tombstones: Iterable[Tombstone], parts: list[Part]) -> None:
    """Each goes in the document of the meeting in which it begins."""
    spans, starts = defaultdict[tuple[str, str, str], list[tuple[float, float]]](list), [it.start for it in parts]
    for it in tombstones:
        part = parts[at - 1] if (at := bisect_right(starts, it.start)) else None
        document = part.meeting.id if part and it.start < part.stop else ROOM
        spans[document, it.stream or "", it.why].append((bounded(it.start), bounded(it.stop)))
    for (document, only, why), its in sorted(spans.items()):
        room.ledger.add(
            Erase(document, UNLABELLED, tuple(sorted(its)), only, "expired" if why == "expired" else "deleted")
        )


class _Conversion:
    def __init__(self, room: Room, old: Meeting) -> None:
        self._room, self._ledger, self._old, self._id = room, room.ledger, old, old.id
        self._count = 0

    def write(self, parts: list[tuple[int, Part]], stops_the_room: bool) -> None:
        old, label = self._old, ""
        for rank, part in parts:
            label = self._listen(rank, part)
        self._talkers()
        self._pending()
        self._stops(parts[-1][1].stop, stops_the_room)
        self._notes(label)
        if old.closed_at is None and stops_the_room:
            self._room.replace_code(self._id)
        if old.deleted:
            self._give(Delete(*self._head(), "expired" if old.expired else "deleted"))

    def add_to_what_the_archive_knew(self) -> None:
        self._count = max((it.number for it in self._ledger.meeting(self._id).orders), default=0)
        self._old.code = ""
        self._talkers()
        self._pending()
        self._notes(self._ledger.meeting(self._id).listens[-1].label)

    def _listen(self, rank: int, part: Part) -> str:
        old, label = self._old, "l" + hashlib.blake2b(f"{self._id} {rank}".encode(), digest_size=4).hexdigest()
        retention_s = None if old.retention_days is None else float(old.retention_days * DAY_S)
        for_s = None if old.closes_at is None else float(max(old.closes_at - time.time(), 0))
        date = max(old.opened_at, 0.0) if old.closed_at else time.time()
        self._give(self._room.seals.sealed(Listen(*self._head(date), label, rank, retention_s, for_s)))
        self._ledger.add(Placement(self._id, UNLABELLED, label, part.start, bounded(part.stop), LAST))
        return label

    def _stops(self, until: float, stops_the_room: bool) -> None:
        """A deleted meeting's close has no floor. So its deletion destroys no more than its tombstones name."""
        old = self._old
        if old.listening.stop is not None and old.listening.stop < (old.closed_at or LAST) and not old.deleted:
            self._give(Stop(*self._head(old.listening.stop), closes=False), old.listening.stop)
        if old.closed_at is None:
            self._ledger.add(Clock(self._id, _TERM, until, FIRST))
            if stops_the_room and (old.listening.stop is None or old.title == UNLISTED):
                self._give(Stop(*self._head(time.time()), old.title == UNLISTED, is_presumed=True), until)
        else:
            date = old.closing.by_proxy if old.closing else old.closed_at
            self._give(Stop(*self._head(date), closes=True), None if old.deleted else old.closed_at)

    def _talkers(self) -> None:
        """Each plan id has a number of its own, and a talker goes by their first's."""
        spare, order = max(self._old.talkers, default=0), 0
        for number, talker in self._old.talkers.items():
            plans = list(dict.fromkeys(map(plan_id_of, talker.streams)))
            numbers = dict(zip(plans, [number, *range(spare + 1, spare + len(plans))], strict=False))
            spare += len(plans) - 1
            for stream in talker.streams:
                began_at = self._old.opened_at + (order := order + 1) * _APART_S
                self._ledger.add(Voice(self._id, stream, began_at, numbers[plan_id_of(stream)]))
            self._ledger.add(*(Link(self._id, it, plans[0], int(not talker.is_guessed)) for it in plans[1:]))
            if talker.erased_at:
                forget = self._forget(plans, talker.erased_at)
                if not any(it.is_voice and it.stream in talker.streams for it in self._old.erasures):
                    self._ledger.add(Release(self._id, forget.id, UNLABELLED, ((FIRST, LAST),)))

    def _pending(self) -> None:
        """What was ordered is destroyed only if nothing had yet to be vetted. The rest is for a person."""
        old = self._old
        is_sure = old.guessed_from is None and all(it.is_cleared for it in old.blind_spans)
        for erasure in (it for it in old.erasures if not it.is_voice and not it.is_guess and is_sure):
            spans, why = ((erasure.start, erasure.stop),), "expired" if old.expired else "deleted"
            self._ledger.add(Erase(self._id, UNLABELLED, spans, erasure.stream or "", why))  # type: ignore[arg-type]
        unsure = (it for it in old.erasures if it.is_guess or not (is_sure or it.is_voice))
        for erasure in dict.fromkeys([*unsure, *old.watched, *(it.erasure for it in old.doubts)]):
            self._withhold(erasure)

    def _withhold(self, erasure: Erasure) -> None:
        if erasure.is_voice and erasure.stream:
            forget = self._forget([], erasure.stop)
            self._ledger.add(Suspect(self._id, forget.id, plan_id_of(erasure.stream)))
            self._ledger.add(Release(self._id, forget.id, UNLABELLED, ((FIRST, LAST),)))
        else:
            spans = ((bounded(erasure.start), bounded(erasure.stop)),)
            self._ledger.add(Withhold(self._id, UNLABELLED, spans, "older", erasure.stream or ""))

    def _forget(self, plans: list[int], until: float) -> Forget:
        forget = self._give(Forget(*self._head(until), tuple(sorted(plans))), until)
        self._ledger.add(Ceiling(self._id, forget.id, _TERM, until))
        return forget

    def _notes(self, label: str) -> None:
        old, notes = self._old, self._room.notes
        notes.write(self._id, TITLE, old.title)
        if old.code:
            notes.write(self._id, CODE, old.code)
        for talker in old.talkers.values():
            for plan in set(map(plan_id_of, talker.streams)):
                texts = {self._ledger.meeting(self._id).name_key(plan): talker.name, f"{CHANNEL}{plan}": talker.channel}
                for key, text in (it for it in texts.items() if it[1]):
                    notes.write(self._id, key, str(text))
        for token, at in old.first_used.items():
            notes.keep(self._id, FIRST_USE + token, f"{at:017.3f}")
        is_stopped = old.closed_at is not None or old.listening.stop is not None
        for key, is_so in (SAVED, not old.is_saving), (CONFIRMED, old.unconfirmed_stop is None):
            if is_stopped and is_so:
                notes.keep(self._id, key + label)

    def _head(self, date: float = 0.0) -> tuple[str, str, int, tuple[tuple[str, int], ...], float]:
        self._count += 1
        return self._id, _GIVER, self._count, ((_GIVER, self._count - 1),), float(max(date, 0))

    def _give(self, order: T, floor: float | None = None) -> T:
        self._ledger.add(order, age_s=self._old.age_s)
        self._ledger.add(*([] if floor is None else [Floor(self._id, order.id, _TERM, floor)]))
        return order
