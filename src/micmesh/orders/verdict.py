"""The one function that says whether a frame is served, withheld or gone.

Two readers ask it: a gateway as it writes to a client, and the archive's reader. Whoever holds a copy of a frame
destroys that if it is gone, and for no other reason.
"""

import hashlib
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from functools import cached_property, partial
from itertools import filterfalse
from typing import Literal, NamedTuple, TypeAlias

from micmesh.events import RATE_HZ
from micmesh.orders.facts import (
    LAST,
    ROOM,
    Clock,
    Delete,
    Erase,
    Extent,
    Forget,
    Horizon,
    Listen,
    Note,
    Order,
    Placement,
    Release,
    Retention,
    Stop,
    Suspect,
    Why,
    Withhold,
)
from micmesh.orders.ledger import Ledger
from micmesh.orders.meeting import Meeting
from micmesh.orders.spans import ALWAYS, Moment, Moments
from micmesh.orders.spared import spared_in
from micmesh.orders.takes import BESIDE, UNLABELLED, UNORDERED, is_named, label_of, take_of, term_of_take

FRAME_S = 1024 / RATE_HZ
SLIVER_S = 1.0  # an order's floor and ceiling are so close unless something has failed
TOUCH_S = 1e-4  # a frame that reaches less far into a span has no sample in it
_REMEMBERED = 256  # takes. Each change of the ledger goes through them.

Kind: TypeAlias = Literal[
    "gone",
    "stopped",  # from after a mute or a close
    "searched",  # it may have an erased talker's voice, and has yet to be searched
    "suspected",  # the stream may be an erased talker's
    "held",  # see `Withhold`
    "unseen",  # its meeting has been deleted, by an order that did not know of it
    "unsealed",  # an order to erase it has no seal; see `notary.py`
    "orphaned",  # nobody knows by which order it was recorded
    "overdue",  # by the dates its meeting has expired
    "outdated",  # by the dates it is older than the room's retention
]


class Verdict(NamedTuple):
    """Why a frame is not served."""

    kind: Kind
    why: Why = "deleted"

    @property
    def is_pending(self) -> bool:
        """A proxy may yet spare the frame, with no person's decision."""
        return self.kind == "searched"

    @property
    def is_gone(self) -> bool:
        return self.kind == "gone"


class _Unplaced(Verdict):
    """Of a stop that has no floor on the frame's clock. Its giver writes one as soon as it has seen that clock."""

    @property
    def is_pending(self) -> bool:
        return True


@dataclass(frozen=True, slots=True)
class Cover:
    """It is for the frames that begin in `places`."""

    verdict: Verdict
    places: Moments
    only: str = ""  # as in `Erase`
    cause: str = ""  # what a `Release` must name

    def is_for(self, stream: str) -> bool:
        return is_named(stream, self.only)


class Piece:
    """The part of a take that is one `Listen`'s. Nearly every take is one piece."""

    def __init__(self, ledger: Ledger, take: str, label: str, span: Moment) -> None:
        self.take, self.term, self.span = take, term_of_take(take), span
        self.listen = ledger.listens.get(label)
        self.meeting = ledger.meeting(self.listen.meeting if self.listen else ROOM)
        self._ledger, self._label = ledger, label

    @cached_property
    def placement(self) -> Placement | None:
        return next((it for it in self.meeting.where(Placement, "listen", self._label) if it.take == self.take), None)

    @cached_property
    def stops(self) -> list[Stop]:
        return self.meeting.stops_against(self.listen) if self.listen else []

    @cached_property
    def proven(self) -> Moment:
        """The places in which its meeting's orders may destroy. A gateway's word gives them no other meeting's take."""
        ledger, nowhere = self._ledger, (0.0, 0.0)
        if not ledger.notary.is_guarded:
            return ALWAYS
        if self.listen is None or not ledger.is_sealed(self.listen):
            return nowhere
        recorded_for = ledger.listens.get(label_of(self.take))
        if recorded_for and ledger.is_sealed(recorded_for) and recorded_for.meeting == self.meeting.id:
            start, stop = ALWAYS
        elif self.placement and ledger.is_sealed(self.placement):
            start, stop = self.placement.start, self.placement.stop if self.take == UNLABELLED else math.inf
        else:
            return nowhere
        of_others = (it for it in spared_in(ledger, self.take) if it.label and it.meeting != self.meeting.id)
        return start, min([stop, *(it.start for it in of_others if it.start > start)])

    @cached_property
    def successor(self) -> Listen | None:
        """The next meeting's order, into which the take may have run on, unless its gateway has said where it ends."""
        has_ended = self.placement is not None and self.placement.stop < LAST
        return self._ledger.next_meetings(self.listen, self.term) if self.listen and not has_ended else None

    @cached_property
    def successor_from(self) -> float:
        """No earlier sound can be the successor's."""
        return self._ledger.floor(self.successor, self.term) if self.successor else math.inf

    @cached_property
    def next_meeting_from(self) -> float:
        """As that, also where its gateway has placed its end, since that is only a ceiling."""
        later = self._ledger.next_meetings(self.listen) if self.listen else None
        return min(self._ledger.floor(later, self.term) if later else math.inf, self._crossed_from)

    @cached_property
    def anothers_from(self) -> float:
        """Later sound follows a stop, and may be another meeting's. That stays so if a person keeps it."""
        floors = (self._ledger.floor(it, self.term) for it in self.stops)
        return max(min(floors, default=math.inf), self.next_meeting_from)

    @cached_property
    def _crossed_from(self) -> float:
        """A meeting whose rank does not tell when it was opened may have followed any stop that had not seen it."""
        others = [it for it in self._ledger.crossed if it.meeting != self.meeting.id]
        floors = (self._ledger.floor(it, self.term) for it in self.stops if not all(map(it.has_seen, others)))
        return min(floors, default=math.inf)

    @cached_property
    def covers(self) -> list[Cover]:
        """What its meeting's orders withhold or destroy. An order that has no floor here may be from before all."""
        if self.listen is None:
            is_lost = self._label not in (UNLABELLED, UNORDERED)
            return [self._withheld("orphaned", ALWAYS, self._label)] * is_lost
        stops = [*self.stops, *self._later_stops_of_its_take()]
        ends: list[tuple[Order, float]] = [(it, self._ledger.floor(it, self.term)) for it in stops]
        if self.successor and self.successor_from > -math.inf:
            ends.append((self.successor, self.successor_from))
        stopped = [self._stopped(order, floor) for order, floor in ends]
        for delete in self._ledger.meeting(self.successor.meeting).all(Delete) if self.successor else ():
            start = max(self.successor_from, min((floor for _, floor in ends), default=math.inf))
            stopped.append(self._withheld("unseen", (start, math.inf), delete.id, why=delete.why))
        return [it for it in (*self._deleted(self.listen), *stopped, *self._forgotten(self.listen)) if it.places]

    @cached_property
    def overdue_after(self) -> float:
        return self.meeting.overdue_after(self.listen) if self.listen else math.inf

    def named_by(self, forget: Forget) -> Moment | None:
        """The places in which it erases its talker. None if they are on another clock: then it can only withhold."""
        take, start, stop = forget.within or (self.take, *ALWAYS)
        if not forget.is_a_verdict:
            return ALWAYS if label_of(take) == label_of(self.take) else (0.0, 0.0)
        return (start, stop) if self._ledger.family(term_of_take(take)) == self._ledger.family(self.term) else None

    def _stopped(self, order: Order, floor: float) -> Cover:
        cover = self._withheld("stopped", (floor, self._lifted_at(order)), order.id)
        is_unplaced = floor == -math.inf and isinstance(order, Stop) and not (order.is_presumed or order.by_hours)
        return replace(cover, verdict=_Unplaced("stopped")) if is_unplaced else cover

    def _lifted_at(self, order: Order) -> float:
        renewals = self.meeting.renewals_after(order, self.listen) if self.listen and isinstance(order, Stop) else []
        floors = (self._ledger.floor(it, self.term) for it in renewals)
        return min((it for it in floors if it > -math.inf), default=math.inf)

    def _later_stops_of_its_take(self) -> list[Stop]:
        """A person's stop holds for a take of its meeting, also in a part that has been given to another meeting."""
        first = self._ledger.listens.get(label_of(self.take))
        if first is None or first.meeting == self.meeting.id:
            return []
        asked = (it for it in self._ledger.meeting(first.meeting).all(Stop) if not (it.is_presumed or it.by_hours))
        return [it for it in asked if self._ledger.floor(it, self.term) > self.span[0]]

    def _deleted(self, listen: Listen) -> Iterator[Cover]:
        for delete in self.meeting.all(Delete):
            if delete.has_seen(listen) and self._ledger.is_sealed(delete):
                places = Moments([(-math.inf, self._surely_its_until(listen, delete))]) & [self.span] & [self.proven]
                yield Cover(Verdict("gone", delete.why), places | self.sliver_of(delete))
            yield self._withheld("unseen", ALWAYS, delete.id, why=delete.why)

    def sliver_of(self, delete: Delete) -> Moments:
        """Returns what that deletion takes beyond the stop's floor: up to the gateway's own end, if that is near."""
        if not (self.listen and self.placement and delete.has_seen(self.listen) and self._ledger.is_sealed(delete)):
            return Moments()
        until = self._surely_its_until(self.listen, delete)
        if all(stop.is_presumed for stop in self.stops) or not until < self.placement.stop < until + SLIVER_S:
            return Moments()
        return Moments([(until, self.placement.stop)]) & [self.span] & [self.proven]

    def _surely_its_until(self, listen: Listen, delete: Delete) -> float:
        """Sound from after the first close may be the next meeting's, if the gateway missed both orders."""
        closes = [close for close in self.meeting.closes_of(listen) if delete.has_seen(close)]
        floor, asked = partial(self._ledger.floor, term=self.term), [it for it in closes if not it.is_presumed]
        until = min(map(floor, asked or closes), default=-math.inf)
        if self.successor and (floor(self.successor) > -math.inf or not asked):
            until = min(until, floor(self.successor))
        mutes, presumed = [it for it in self.stops if not it.is_presumed], [it for it in self.stops if it.is_presumed]
        until = max(until, min(map(floor, mutes), default=until))
        return min(until, self._crossed_from, *map(floor, presumed))  # the room may have listened for another since

    def _forgotten(self, listen: Listen) -> Iterator[Cover]:
        for forget in self.meeting.all(Forget):
            if not listen.has_seen(moment := self.meeting.moment_of(forget)):
                past = -math.inf, self._ledger.ceiling(moment, self.term)
                start, stop = self.named_by(forget) or past
                kind: Kind = "searched" if self._ledger.is_sealed(forget) else "unsealed"
                yield self._withheld(kind, (start, min(stop, past[1])), forget.id)
                for suspect in (it for it in self.meeting.all(Suspect) if it.order == forget.id):
                    yield self._withheld("suspected", past, suspect.id, every_stream_of(suspect.plan))

    def _withheld(self, kind: Kind, span: Moment, cause: str, only: str = "", why: Why = "deleted") -> Cover:
        reach = self.placement.reach - FRAME_S + TOUCH_S if self.placement else math.inf
        places = Moments([(max(span[0], self.span[0]), min(span[1], self.span[1], reach))])
        return Cover(Verdict(kind, why), places - _released(self.meeting, self.take, cause), only, cause)


class Take:
    """All that the facts say of one take."""

    def __init__(self, ledger: Ledger, take: str) -> None:
        self.id, self._ledger = take, ledger
        later = sorted((it.start, it.listen) for it in ledger.of_take(take, Placement) if it.listen != label_of(take))
        self._starts = [-math.inf, *(start for start, _ in later)]
        labels, stops = [label_of(take), *(label for _, label in later)], [*self._starts[1:], math.inf]
        self.pieces = [Piece(ledger, take, it, (a, b)) for it, a, b in zip(labels, self._starts, stops, strict=True)]

    @property
    def documents(self) -> set[str]:
        """Those on which it depends."""
        found = {*self._ledger.documents_of(self.id), self._ledger.document_for(self.id), self.pieces[0].meeting.id}
        return found.union(it.successor.meeting for it in self.pieces if it.successor)

    @cached_property
    def extent(self) -> Moments:
        """Where the archive may have its frames."""
        return Moments([self._ledger.extents.get(self.id, (0, 0))])

    @cached_property
    def horizon(self) -> float:
        """The room's retention has destroyed all before it."""
        sealed = filter(self._ledger.is_sealed, self._ledger.of_take(self.id, Horizon))
        return max((horizon.until for horizon in sealed), default=-math.inf)

    @cached_property
    def erased(self) -> list[Cover]:
        spans = defaultdict[tuple[Why, str], list[Moment]](list)
        for it in filter(self._ledger.is_sealed, self._ledger.of_take(self.id, Erase)):
            spans[it.why, it.only] += map(frames_touching, it.spans)
        spans["expired", ""].append((-math.inf, self.horizon))
        return [Cover(Verdict("gone", why), Moments(its), only) for (why, only), its in spans.items() if its]

    @cached_property
    def held(self) -> list[tuple[str, Cover]]:
        """What is withheld until a person decides, each with the key of its reason in `doubts.py`."""
        found = list[tuple[str, Cover]]()
        for erase in filterfalse(self._ledger.is_sealed, self._ledger.of_take(self.id, Erase)):
            places = Moments(map(frames_touching, erase.spans)) - self._kept(erase.id)
            found.append(("unsealed", Cover(Verdict("unsealed", erase.why), places, erase.only, erase.id)))
        for it in self._ledger.of_take(self.id, Withhold):
            released = self._kept(it.id)
            if it.only.startswith(BESIDE):  # it ends with their doubt, and other streams' frames begin between theirs
                released = [(start - FRAME_S, stop + FRAME_S) for start, stop in released]
                released += (span for gone in self.erased if BESIDE + gone.only == it.only for span in gone.places)
            places = Moments(map(frames_touching, it.spans)) - released
            found.append((it.reason, Cover(Verdict("held"), places, it.only, it.id)))
        return found

    def _kept(self, cause: str) -> list[Moment]:
        """Returns what has been released from that fact. A verdict is its sound's meeting's, which may be another."""
        return [span for it in self._ledger.of_take(self.id, Release) if it.cause == cause for span in it.spans]

    @cached_property
    def gone(self) -> list[Cover]:
        return [*self.erased, *(it for piece in self.pieces for it in piece.covers if it.verdict.is_gone)]

    def past_until(self, newest: Mapping[str, float]) -> float:
        """All of it before this place has been said, given each take's newest frame. Only its own clock can tell."""
        ledger, term = self._ledger, term_of_take(self.id)
        clocks = (it for id in self.documents for it in ledger.meeting(id).all(Clock) if it.term == term)
        kin = (at for id, at in newest.items() if ledger.family(term_of_take(id)) == ledger.family(term))
        has_ended = all(it.stop < LAST for it in ledger.of_take(self.id, Placement))
        return min(max(newest.values()), math.inf if has_ended else max([*kin, *map(ledger.reached, clocks)]))

    def piece_at(self, at: float) -> Piece:
        return self.pieces[bisect_right(self._starts, at) - 1]

    def pieces_in(self, first: float, last: float) -> list[Piece]:
        return self.pieces[bisect_right(self._starts, first) - 1 : bisect_right(self._starts, last)]

    @cached_property
    def by_meeting(self) -> dict[str, list[Piece]]:
        found = defaultdict[str, list[Piece]](list)
        for piece in self.pieces:
            found[piece.meeting.id].append(piece)
        return found

    def left_of(self, cover: Cover) -> Moments:
        """Its places in which the archive may still have a frame."""
        gone = (span for it in self.gone if it.only in ("", cover.only) for span in it.places)
        return (cover.places & self.extent) - gone


class Verdicts:
    """It follows its ledger, and works a take out anew only when a document that speaks of it has changed."""

    def __init__(self, ledger: Ledger) -> None:
        self.ledger = ledger
        self._takes: dict[str, Take] = {}
        self._retention = -1, math.inf  # a version of the ledger, and `retention_s` then
        self._version, self._listens = ledger.version, len(ledger.listens)

    def of(self, stream: str, captured_at: float, date: float = -math.inf, stored_at: float = 0.0) -> Verdict | None:
        """None if the frame is served. `date` is today's, and `stored_at` may show the frame to be newer."""
        take = self.take(take_of(stream))
        piece = take.piece_at(captured_at)
        covers = (*take.erased, *piece.covers, *(it for _, it in take.held))
        if verdicts := [it.verdict for it in covers if captured_at in it.places and it.is_for(stream)]:
            return min(verdicts, key=lambda it: (not it.is_gone, it.is_pending))
        if date > self.dated_at(stream, captured_at, stored_at) + self.retention_s:
            return Verdict("outdated", "expired")
        return Verdict("overdue", "expired") if date > piece.overdue_after else None

    def dated_at(self, stream: str, captured_at: float, stored_at: float) -> float:
        """From when the room's retention counts. A frame that was stored late may be new, if its clock was behind."""
        if stored_at and self.is_on_time(term := term_of_take(take := take_of(stream))):
            clocks = (it for id in self.ledger.documents_of(take) for it in self.ledger.meeting(id).all(Clock))
            stored_at *= not any(it.term == term and it.true_from <= captured_at for it in clocks)
        return max(captured_at + FRAME_S, stored_at)

    def is_on_time(self, term: int) -> bool:
        return self.ledger.meeting(ROOM).in_the_slot_of(on_time(term)) is not None

    def gone(self, stream: str, first: float = -math.inf, last: float = math.inf) -> list[tuple[float, float, Why]]:
        """In order, the places from `first` to `last` in which that stream's frames are gone."""
        take = self.take(take_of(stream))
        covers = (*take.erased, *(it for piece in take.pieces_in(first, last) for it in piece.covers))
        gone = (it for it in covers if it.verdict.is_gone and it.is_for(stream))
        return sorted((*span, it.verdict.why) for it in gone for span in it.places & [(first, last + TOUCH_S)])

    def unserved(self, stream: str, first: float, last: float, date: float = -math.inf) -> Moments:
        """The places from `first` to `last` for which `of` has a verdict."""
        take, asked = self.take(take_of(stream)), [(first, last + TOUCH_S)]
        pieces = take.pieces_in(first, last)
        covers = (*take.erased, *(it for piece in pieces for it in piece.covers), *(it for _, it in take.held))
        expired = [
            (-math.inf, date - self.retention_s - FRAME_S),
            *(it.span for it in pieces if date > it.overdue_after),
        ]
        return Moments(expired) & asked | (span for it in covers if it.is_for(stream) for span in it.places & asked)

    def served_until(self, meeting: Meeting, since: float) -> float:
        """The last date that withholds nothing of that meeting from that place on."""
        overdue = (piece.overdue_after for _, piece in self.pieces_of(meeting) if piece.span[1] > since)
        return min([since + FRAME_S + self.retention_s, *overdue])

    def meeting_of(self, stream: str, captured_at: float) -> str:
        """Its id, or `ROOM` if the frame is of none that is known."""
        return self.take(take_of(stream)).piece_at(captured_at).meeting.id

    @property
    def retention_s(self) -> float:
        """Of the whole room."""
        if self._retention[0] != self.ledger.version:
            settings = (it.seconds for it in self.ledger.meeting(ROOM).all(Retention) if it.seconds is not None)
            self._retention = self.ledger.version, next(settings, math.inf)
        return self._retention[1]

    def take(self, id: str) -> Take:
        if self._version != self.ledger.version:
            self._forget_what_has_changed()
        if id not in self._takes:
            if len(self._takes) >= _REMEMBERED:
                del self._takes[next(iter(self._takes))]
            self._takes[id] = Take(self.ledger, id)
        return self._takes[id]

    def takes_of(self, meeting: Meeting) -> list[Take]:
        """Those of which some piece is that meeting's."""
        placed = {*(it.take for it in meeting.all(Placement)), *(it.take for it in meeting.all(Extent))}
        labels = {it.label for it in meeting.listens}
        placed.update(it.take for it in self.ledger.meeting(ROOM).all(Extent) if label_of(it.take) in labels)
        return [self.take(it) for it in sorted(placed)]

    def pieces_of(self, meeting: Meeting) -> list[tuple[Take, Piece]]:
        return [(take, it) for take in self.takes_of(meeting) for it in take.by_meeting.get(meeting.id, ())]

    def hidden(self, meeting: Meeting) -> list[tuple[str, str, Kind, list[Moment]]]:
        """Where that meeting's stored sound is withheld or gone, but by a stop: the take, its streams, why, places."""
        return sorted(
            (take.id, it.only, it.verdict.kind, places.spans)
            for take, piece in self.pieces_of(meeting)
            for it in (*take.erased, *piece.covers, *(cover for _, cover in take.held))
            if (places := it.places & [piece.span]) & take.extent
            if it.verdict.kind != "stopped"
        )

    def edition(self, meeting: Meeting) -> str:
        """It changes when any of that meeting's stored sound is withheld, released or destroyed, but by a stop."""
        return hashlib.blake2b(repr((meeting.is_deleted, self.hidden(meeting))).encode(), digest_size=8).hexdigest()

    def _forget_what_has_changed(self) -> None:
        ledger, changed = self.ledger, set(self.ledger.changed_since(self._version))
        self._version = ledger.version
        is_reranked, self._listens = self._listens != len(ledger.listens), len(ledger.listens)
        kept = () if is_reranked else (it for it in self._takes.values() if it.pieces[0].meeting.id not in changed)
        self._takes = {it.id: it for it in kept if changed.isdisjoint(it.documents)}


def on_time(term: int) -> Note:
    """That term's clock has been seen not to be behind the archive's."""
    return Note(ROOM, f"on-time/{term}", 0, b"")


def every_stream_of(plan_id: int) -> str:
    return f"{plan_id}-*"


def frames_touching(span: Moment) -> Moment:
    """Where the frames begin that have a sample in that span."""
    return span[0] - FRAME_S + TOUCH_S, span[1]


def touched_by(places: Moment) -> Moment:
    """The span of which `frames_touching` gives those places."""
    return places[0] + FRAME_S - TOUCH_S, places[1]


def _released(meeting: Meeting, take: str, cause: str) -> list[Moment]:
    return [span for it in meeting.where(Release, "take", take) if it.cause == cause for span in it.spans]
