"""One holder's copy of a room's facts, and their ages.

A holder counts each age on its steady clock, and passes it on with the fact, as HTTP does with `Age`. Of two counts
the greater stands. Time in flight, on a disk or switched off is not counted, so an age is never too great.
"""

import math
from bisect import bisect_right, insort
from collections import Counter
from collections.abc import Callable, Collection, Hashable, Mapping
from itertools import filterfalse, groupby, takewhile
from operator import attrgetter
from typing import TypeVar

from msgspec import Struct

from micmesh.orders.facts import (
    LAST,
    ROOM,
    TOKENS,
    Clock,
    Delete,
    Extent,
    Fact,
    Horizon,
    Link,
    Listen,
    Mark,
    Name,
    Note,
    OfATake,
    Order,
    Seconds,
    Stop,
    Voice,
    as_it_travels,
    is_text,
)
from micmesh.orders.lifting import RoomStops
from micmesh.orders.meeting import NAME, Meeting
from micmesh.orders.notary import Notary, needs_a_seal
from micmesh.orders.spans import Moment
from micmesh.orders.takes import label_of, term_of_take

F = TypeVar("F", bound=OfATake)
T = TypeVar("T")

DRIFT = 100e-6  # of one steady clock against another, at most
_FREE_RANKS = 2**20
_NEAR_RANKS = 64
IN_STEP_S = 0.2  # two clocks of one family agree so well
MOST_VOICES = 6000  # and links, of one meeting, so that its document fits one message
_LEAP_S = 5.0


class Document(Struct, frozen=True, array_like=True):
    """A meeting's facts as they travel or are stored. With none, it only brings ages."""

    meeting: Name
    facts: tuple[Fact, ...] = ()
    ages: dict[Name, Seconds] = {}  # by the fact's id


class Ledger:
    def __init__(self, steady_s: Callable[[], float], accepts: Callable[[Fact], bool] = lambda _: True) -> None:
        """It merges only the facts that it `accepts`."""
        self.steady_s = steady_s
        self.present: Callable[[], float] | None = None  # a gateway's own clock, if that runs on during a step
        self.notary = Notary()
        self.version = 0  # rises with each change of the facts
        self.changed: dict[str, int] = {}  # by document, in the order of the versions that last changed them
        self.unsaved: set[str] = set()  # documents whose facts have changed, or whose ages have leapt
        self.aged: set[str] = set()  # documents whose ages have risen, until the giver has placed its orders anew
        self.listens: dict[str, Listen] = {}  # by label
        self.learnt: dict[Listen | Stop, int] = {}  # in order, each with the version that brought it
        self.extents: dict[str, Moment] = {}  # by take: the archive has no frame of it outside this
        self.stops = RoomStops()
        self._accepts = accepts
        self._born_s: dict[str, dict[str, float]] = {}  # by document and id, on the steady clock
        self._learnt_at_s: dict[tuple[str, Hashable], float] = {}  # by document and slot, likewise
        self._own: list[Fact] = []  # that would have needed a seal, while it had no notary
        self._views: dict[str, Meeting] = {}
        self._holders: dict[str, tuple[str, ...]] = {}  # by take, the documents that speak of it
        self._in_step_with: dict[int, int] = {}  # by term
        self._ranked: list[Listen] | None = []
        self._crossed: list[Listen] | None = []
        self._top_rank = 0

    def meeting(self, id: str) -> Meeting:
        """One of which nothing is known has no facts."""
        return self._views.get(id) or Meeting(id, ())

    def changed_since(self, version: int) -> list[str]:
        """The documents, the last to change first."""
        return _since(version, self.changed)

    def learnt_since(self, version: int) -> list[Listen | Stop]:
        return _since(version, self.learnt)

    @property
    def ranked(self) -> list[Listen]:
        """The bound rises with each new one, so that a stolen gateway cannot write a rank that nobody can pass."""
        if self._ranked is None:
            credible = (it for it in self.listens.values() if 0 < it.rank <= _FREE_RANKS + 2 * len(self.listens))
            self._ranked = sorted(credible, key=_rank)
        return self._ranked

    @property
    def crossed(self) -> list[Listen]:
        """The orders to listen whose rank does not tell when they were given, since another has it too."""
        if self._crossed is None:
            counts = Counter([it.rank for it in self.ranked])
            self._crossed = [it for it in self.ranked if counts[it.rank] > 1]
        return self._crossed

    @property
    def latest(self) -> Listen | None:
        return self.ranked[-1] if self.ranked else None

    @property
    def is_contested(self) -> bool:
        """The latest order to listen was given without knowing of another meeting's, so its rank proves nothing."""
        latest = self.latest
        return bool(
            latest and latest.rivals is not None and latest.rivals < self.rivals_below(latest.rank, latest.meeting)
        )

    def rivals_below(self, rank: int, meeting: str) -> int:
        """Other meetings' orders to listen, of that rank and a little less."""
        near = takewhile(lambda it: it.rank > rank - _NEAR_RANKS, reversed(self.ranked))
        return sum(it.meeting != meeting for it in near)

    @property
    def live(self) -> Listen | None:
        """The order by which the room is to listen now."""
        is_open = self.latest and self.meeting(self.latest.meeting).state == "open"
        return self.latest if is_open and not self.is_contested else None

    @property
    def takes(self) -> list[str]:
        return list(self._holders)

    def documents_of(self, take: str) -> tuple[str, ...]:
        return self._holders.get(take, ())

    def document_for(self, take: str) -> str:
        """Where a fact about all of that take goes."""
        return listen.meeting if (listen := self.listens.get(label_of(take))) else ROOM

    def of_take(self, take: str, kind: type[F]) -> list[F]:
        return [it for id in self.documents_of(take) for it in self.meeting(id).where(kind, "take", take)]

    def family(self, term: int) -> int:
        """The first of the terms whose clocks are in step with this one's."""
        while 0 < self._in_step_with.get(term, 0) < term:
            term = self._in_step_with[term]
        return term

    def floor(self, order: Order, term: int) -> float:
        """On that term's clock, a place before which the order had not been given."""
        return self._bound(self.meeting(order.meeting).floors(order), term, -1)

    def ceiling(self, order: Order, term: int) -> float:
        return self._bound(self.meeting(order.meeting).ceilings(order), term, 1)

    def age_s(self, fact: Fact) -> float:
        now_s = self.steady_s()
        return max(now_s - self._born_s.get(fact.meeting, {}).get(fact.id, now_s), 0.0)

    def latest_place(self, order: Order, now: float) -> float:
        """Returns a place after which the order was surely not given, on the clock that has lately read `now`.

        A process can stand still between reading that clock and an age. So the clock is read again after the age.
        """
        age_s = self.age_s(order) * (1 - DRIFT)
        if self.present is None:
            return now - age_s
        return min(max(self.present(), now) - age_s, now)

    def known_for_s(self, fact: Listen | Stop | Mark | Extent) -> float:
        """Returns for how long this process has held the fact. Unlike an age, no other holder can overstate that."""
        now_s = self.steady_s()
        return now_s - self._learnt_at_s.get((fact.meeting, fact.slot), now_s)

    def has_passed(self, seconds: float, since: Fact) -> bool:
        """Surely, though the fastest holder's clock has done the counting."""
        return self.age_s(since) * (1 - DRIFT) > seconds

    def reached(self, clock: Clock) -> float:
        """A place that its term's clock has surely passed."""
        return clock.at + self.age_s(clock) * (1 - DRIFT)

    def next_meetings(self, listen: Listen, term: int | None = None) -> Listen | None:
        """Another meeting's first order to listen that outranks this one, unless it seems to have ended before `term`.

        A term's number may come from a wrong date. So a floor outweighs it, and whoever destroys gives no term.
        """

        def is_earlier(other: Listen) -> bool:
            placed = self.meeting(other.meeting).placements(other)
            if term is None or not any(it.stop < LAST and term_of_take(it.take) < term for it in placed):
                return False
            obeyed = (it for it in self.meeting(listen.meeting).placements(listen) if term_of_take(it.take) == term)
            return not any(it.start < self.floor(other, term) for it in obeyed)

        ranked, own = self.ranked, self.meeting(listen.meeting).listens
        first = bisect_right(ranked, _rank(listen), key=_rank)
        after_all = bisect_right(ranked, _rank(own[-1]), key=_rank)
        if ranked[first:after_all] == own[len(own) - (after_all - first) :]:  # so no other meeting's lies between
            first = after_all
        later = (ranked[at] for at in range(first, len(ranked)) if listen.rank)
        return next((it for it in later if it.meeting != listen.meeting and not is_earlier(it)), None)

    def add(self, *facts: Fact, age_s: float = 0.0) -> None:
        """This holder's own. They must be true, since nothing takes them back."""
        for fact in map(as_it_travels, facts):
            self.merge(Document(fact.meeting, (fact, *self.notary.seals_for(fact)), {fact.id: age_s}))
            if needs_a_seal(fact) and not self.notary.is_guarded:
                self._own.append(fact)

    def appoint(self, notary: Notary) -> None:
        """From now on that notary judges the facts, and seals this holder's own, with those it has added so far."""
        self.notary = notary
        self.seal(*self._own)
        self._own = []

    def seal(self, *facts: Fact) -> None:
        """Vouches for facts that it holds, if it has the key."""
        for id, its in groupby(facts, attrgetter("meeting")):
            self.merge(Document(id, tuple(seal for fact in its for seal in self.notary.seals_for(fact))))

    def is_sealed(self, fact: Fact) -> bool:
        return self.notary.is_sealed(fact, self.meeting(fact.meeting))

    def export(self, id: str, *, with_facts: bool = True) -> Document:
        meeting, now_s = self.meeting(id), self.steady_s()
        ages = {it: max(now_s - born_s, 0.0) for it, born_s in self._born_s.get(id, {}).items()}
        return Document(id, tuple(meeting.facts if with_facts else ()), ages)

    def merge(self, document: Document) -> None:
        id, now_s = document.meeting, self.steady_s()
        if document.facts and (news := self._news_in(document)):
            self._take(id, news.values(), now_s)
        births_s = self._born_s.get(id, {})
        for fact, age_s in document.ages.items():
            if (born_s := now_s - age_s) < births_s.get(fact, -math.inf):
                self.unsaved.update([id] if born_s < births_s[fact] - _LEAP_S else ())
                births_s[fact] = born_s
                self.aged.add(id)

    def _news_in(self, document: Document) -> dict[Hashable, Fact]:
        held, news = self.meeting(document.meeting), dict[Hashable, Fact]()
        has_orders, old = held.id != ROOM and not held.id.startswith(TOKENS), {*held.facts}
        for fact in filterfalse(old.__contains__, document.facts):
            if fact.meeting == held.id and (has_orders or not isinstance(fact, Order)) and self._accepts(fact):
                known = news.get(slot := fact.slot) or (held.in_the_slot_of(fact) if old else None)
                if not known or (fact := known.joined(fact)) != known:  # type: ignore[arg-type]  # one slot, one kind
                    news[slot] = fact
        return news

    def _take(self, id: str, news: Collection[Fact], now_s: float) -> None:
        merged = Meeting(id, news, held := self.meeting(id))
        if dropped := _not_worth_keeping(merged, self.notary):
            merged = Meeting(id, (), merged, without=dropped)
        if not (taken := [it for it in news if it not in dropped]):
            return
        if births_s := self._born_s.setdefault(id, {}):
            for replaced in filter(None, (*dropped, *map(held.in_the_slot_of, news))):
                births_s.pop(replaced.id, None)
        for fact in taken:
            self._index(fact, now_s)
        self.version += 1
        self.changed.pop(id, None)
        self._views[id], self.changed[id] = merged, self.version
        self.unsaved.add(id)

    def _index(self, fact: Fact, now_s: float) -> None:
        self.stops.index(fact)
        if fact.is_timed:
            self._born_s[fact.meeting][fact.id] = now_s
            self._learnt_at_s[fact.meeting, fact.slot] = now_s
        if isinstance(fact, Listen | Stop):
            self.learnt[fact] = self.version + 1
        if isinstance(fact, Listen):
            known = self.listens.get(fact.label, fact)
            self.listens[fact.label] = max(fact, known, key=lambda it: (it.rank > 0, it.id))
            self._top_rank, self._crossed = max(self._top_rank, fact.rank), None
            if known is not fact or self._top_rank > _FREE_RANKS:
                self._ranked = None
            elif self._ranked is not None and fact.rank:
                self._ranked = self._ranked.copy()
                insort(self._ranked, fact, key=_rank)
        elif isinstance(fact, Clock) and fact.in_step_with:
            self._in_step_with[fact.term] = fact.in_step_with
        elif isinstance(fact, OfATake):
            if fact.meeting not in (holders := self.documents_of(fact.take)):
                self._holders[fact.take] = tuple(sorted((*holders, fact.meeting)))
            if isinstance(fact, Extent):
                first, last = self.extents.get(fact.take, (fact.first, fact.last))
                self.extents[fact.take] = min(first, fact.first), max(last, fact.last)

    def _bound(self, by_term: Mapping[int, float], term: int, side: int) -> float:
        """The tightest, of that term's own and those that its family lends."""
        family = self.family(term)
        bounds = (side * at + IN_STEP_S * (it != term) for it, at in by_term.items() if self.family(it) == family)
        return side * min(bounds, default=math.inf)


def _since(version: int, versions: dict[T, int]) -> list[T]:
    return [*takewhile(lambda it: versions[it] > version, reversed(versions))]


def _rank(listen: Listen) -> tuple[int, str]:
    return listen.rank, listen.label


def _is_erased(key: str, meeting: Meeting) -> bool:
    key = key.partition("@")[0]  # what follows names the secret under which it is sealed
    plan = key.removeprefix(NAME).partition("/")[0]
    current = meeting.name_key(int(plan)) if plan.isascii() and plan.isdecimal() else key
    return (len(key), key) < (len(current), current)


def _not_worth_keeping(meeting: Meeting, notary: Notary) -> set[Fact]:
    """A deleted meeting has no text and no talkers, whoever still holds them."""
    dropped: set[Fact] = {it for it in meeting.all(Note) if it.key.startswith(NAME) and _is_erased(it.key, meeting)}
    if len(meeting.all(Voice)) + len(meeting.all(Link)) > MOST_VOICES:
        dropped.update(sorted(meeting.all(Voice), key=lambda it: (it.began_at, it.stream))[MOST_VOICES:])
        dropped.update(sorted(meeting.all(Link), key=lambda it: (-it.merge, it.plan, it.into))[MOST_VOICES:])
    if any(notary.is_sealed(delete, meeting) for delete in meeting.all(Delete)):
        dropped.update(meeting.all(Voice), meeting.all(Link), filter(is_text, meeting.all(Note)))
    for horizon in (fact for fact in meeting.all(Horizon) if notary.is_sealed(fact, meeting)):
        dropped.update(it for it in meeting.where(Mark, "take", horizon.take) if it.until <= horizon.until)
    return dropped
