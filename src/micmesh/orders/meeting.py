"""What one document's facts say of its meeting. It is a view of one moment, and a change makes a new one."""

import hashlib
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterable, Sequence
from functools import cached_property
from itertools import chain
from typing import Any, Literal, TypeVar

from micmesh.orders.facts import (
    Ceiling,
    Delete,
    Fact,
    Floor,
    Forget,
    Listen,
    Note,
    Order,
    Placement,
    Release,
    Retention,
    Stop,
    Suspect,
    id_of,
    is_text,
)

F = TypeVar("F", bound=Fact)

NAME = "name/"
REQUEST = "request/"  # and the key of one that has been carried out. For a start or a stop, `/` and its id follow.
SAVED = "saved/"  # and the label of an order to listen, once the archive has all the sound up to its stop
SPARED = "spared/"  # and a take; see `spared.py`
SHOWN = "shown/"  # and the giver's name of a proxy that has shown the meeting as listening
BY_DATE = "date"  # as the cause of a `Release`: the meeting's dates were wrong, and count from its span's
_FEW = 6


class _Table(list[Any]):
    """A document's facts of one kind. Later views share it, with its indexes, until that kind changes."""

    __slots__ = "_by_slot", "_indexes"

    def __init__(self, by_slot: dict[Hashable, Fact]) -> None:
        """A few facts get no indexes, which would take most of the memory of a year's meetings."""
        self[:] = by_slot.values()
        self._by_slot = by_slot if len(self) > _FEW else None
        self._indexes: dict[str, dict[Hashable, list[Any]]] | None = {} if self._by_slot else None

    @property
    def by_slot(self) -> dict[Hashable, Fact]:
        return self._by_slot or {it.slot: it for it in self}

    def where(self, field: str, value: Hashable) -> Sequence[Any]:
        if self._indexes is None:
            return [it for it in self if getattr(it, field) == value]
        if field not in self._indexes:
            index = self._indexes[field] = defaultdict(list)
            for fact in self:
                index[getattr(fact, field)].append(fact)
        return self._indexes[field].get(value, ())


class _History:
    """A document's orders. Later views share it until there is another."""

    def __init__(self, orders: list[Order]) -> None:
        self.orders = sorted(orders, key=lambda it: (sum(dict(it.seen).values()), it.id))
        starts = sorted((it for it in orders if isinstance(it, Listen)), key=lambda it: (it.rank, it.label))
        self.listens = [it for it in starts if it.rank] or starts
        self.renewals = starts[: len(starts) - len(self.listens)]  # unmutes of the open meeting, which begin no take
        self._stops = {it: place for place, it in enumerate(self.orders) if isinstance(it, Stop)}
        self.closes = [it for it in self._stops if it.closes]
        self._enders: dict[Listen, list[Stop]] = {}
        self._chains: list[list[Stop]] = []  # in which each has seen the one before. There is one, unless stops cross.
        for stop in self._stops:
            if (own := next((it for it in self._chains if stop.has_seen(it[-1])), None)) is None:
                self._chains.append(own := [])
            own.append(stop)

    def enders(self, listen: Listen) -> list[Stop]:
        if listen not in self._enders:
            unseen = (it[bisect_left(it, True, key=lambda stop: not listen.has_seen(stop)) :] for it in self._chains)
            found = self._enders[listen] = list[Stop]()
            for stop in sorted((it[0] for it in unseen if it), key=self._stops.__getitem__):
                found += [] if any(map(stop.has_seen, found)) else [stop]
        return self._enders[listen]


_NO_FACTS, _NO_ORDERS = _Table({}), _History([])


class Meeting:
    def __init__(
        self, id: str, facts: Iterable[Fact], earlier: "Meeting | None" = None, without: Collection[Fact] = ()
    ) -> None:
        """It also has the facts of an `earlier` view, but for those whose slots are taken, and those `without`."""
        self.id = id
        self._tables: dict[type, _Table] = earlier._tables.copy() if earlier else {}
        changed: dict[type, dict[Hashable, Fact]] = {}
        for fact in (*facts, *without):
            if (kind := type(fact)) not in changed:
                changed[kind] = self._tables[kind].by_slot.copy() if kind in self._tables else {}
            changed[kind][fact.slot] = fact
        for fact in without:
            del changed[type(fact)][fact.slot]
        self._tables.update(zip(changed, map(_Table, changed.values()), strict=True))
        self._history: _History = earlier._history if earlier else _NO_ORDERS
        if not changed.keys().isdisjoint((Listen, Stop, Forget, Delete)):
            self._history = _History([*self.all(Listen), *self.all(Stop), *self.all(Forget), *self.all(Delete)])
        self.orders = self._history.orders  # each after all that it has seen
        self.listens, self.closes = self._history.listens, self._history.closes

    @property
    def facts(self) -> list[Fact]:
        return [*chain.from_iterable(self._tables.values())]

    def all(self, kind: type[F]) -> Sequence[F]:
        return self._tables.get(kind, _NO_FACTS)

    def where(self, kind: type[F], field: str, value: Hashable) -> Sequence[F]:
        return self._tables.get(kind, _NO_FACTS).where(field, value)

    def in_the_slot_of(self, fact: F) -> F | None:
        return self._tables.get(type(fact), _NO_FACTS).by_slot.get(fact.slot)  # type: ignore[return-value]  # one kind

    @cached_property
    def digest(self) -> bytes:
        return _digest(map(id_of, self.facts))

    @cached_property
    def digests(self) -> tuple[bytes, bytes]:
        """Of all but its text, and of that."""
        text = {it.id for it in self.all(Note) if is_text(it)}
        return _digest({*map(id_of, self.facts)} - text), _digest(text)

    @cached_property
    def restraints(self) -> tuple[Retention | Note, ...]:
        """The facts without which more of its sound would be destroyed."""
        return *self.all(Retention), *(note for note in self.all(Note) if note.key.startswith(SPARED))

    @cached_property
    def seen(self) -> tuple[tuple[str, int], ...]:
        """For an order that is given now."""
        return tuple(dict(sorted(one for it in self.orders for one in (*it.seen, (it.giver, it.number)))).items())

    @property
    def is_deleted(self) -> bool:
        return bool(self.all(Delete))

    @property
    def is_kept_despite_its_deletion(self) -> bool:
        """A person has said since that some of its sound is to stay."""
        deletes = [it.id for it in self.orders if isinstance(it, Delete)]
        return any(it.cause in deletes[-1:] for it in self.all(Release))

    @property
    def state(self) -> Literal["open", "muted", "closed"]:
        if self.closes or self.is_deleted or not self.listens:
            return "closed"
        return "muted" if self.enders(self.listens[-1]) else "open"

    @property
    def retention_s(self) -> float:
        retentions = [it.seconds for it in self.all(Retention)] or [it.retention_s for it in self.listens]
        return max((math.inf if it is None else it for it in retentions), default=math.inf)

    def enders(self, listen: Listen) -> list[Stop]:
        """The stops that it has not seen, but for those that are known to come after another such."""
        return self._history.enders(listen)

    def stops_against(self, listen: Listen) -> list[Stop]:
        """Those that withhold its sound. A stop that was held up on its way ends it too, but withholds none."""
        if not any(self.precedes(it, listen) or self.renewals_after(it, listen) for it in self.enders(listen)):
            return self.enders(listen)
        return [it for it in self.all(Stop) if not (listen.has_seen(it) or self.precedes(it, listen))]

    def precedes(self, stop: Stop, listen: Listen) -> bool:
        """The two have crossed, but a person surely asked for that listening after they had asked for the stop."""
        if stop.has_seen(listen):
            return False
        starts = (it for it in self.all(Listen) if it.id in self.request_keys and (it == listen or listen.has_seen(it)))
        return any(map(listen.has_seen, self.repeats(stop))) or any(self._is_placed_before(stop, it) for it in starts)

    def renewals(self, listen: Listen) -> list[Listen]:
        """The unmutes that were given while that order seemed to hold."""
        later = (it for it in self._history.renewals if it.has_seen(listen))
        return [it for it in later if not any(map(it.has_seen, self.enders(listen)))]

    def renewals_after(self, stop: Stop, listen: Listen) -> list[Listen]:
        """Those that surely came after the stop, which withholds nothing from then on."""
        return [it for it in self.renewals(listen) if not stop.has_seen(it) and self._is_placed_before(stop, it)]

    def _is_placed_before(self, stop: Stop, start: Listen) -> bool:
        floors = self.floors(stop)  # one that is above its ceiling shows that a clock has stood still
        latest = {term: max(at, floors.get(term, at)) for term, at in self.ceilings(stop).items()}
        return any(at > latest.get(term, math.inf) for term, at in self.floors(start).items())

    def repeats(self, stop: Stop) -> list[Stop]:
        """The stops that other proxies have given for the same request. They are all one order."""
        return [it for it in self.stops_for(self.request_keys.get(stop.id, "")) if it != stop]

    def stops_for(self, key: str) -> list[Stop]:
        return self._stops_by_key[key] if key else []

    @cached_property
    def request_keys(self) -> dict[str, str]:
        """By the id of each start and stop that a person has asked for. A key is empty if the client sent none."""
        named = (it.key.split("/") for it in self.all(Note) if it.key.startswith(REQUEST))
        return {it[2]: it[1] for it in named if len(it) == 3}

    @cached_property
    def shown_by(self) -> set[str]:
        return {it.key.removeprefix(SHOWN) for it in self.all(Note) if it.key.startswith(SHOWN)}

    @cached_property
    def _stops_by_key(self) -> dict[str, list[Stop]]:
        found = defaultdict[str, list[Stop]](list)
        for stop in self.all(Stop):
            found[self.request_keys.get(stop.id, "")].append(stop)
        return found

    def placements(self, listen: Listen) -> Sequence[Placement]:
        return self.where(Placement, "listen", listen.label)

    def closes_of(self, listen: Listen) -> list[Stop]:
        """Those that surely came after it, so that its retention counts from them."""
        return [it for it in self.closes if it.has_seen(listen)]

    def overdue_after(self, listen: Listen, *, by_any_clock: bool = False) -> float:
        """The date. If several holders have each closed it, the latest, since one's clock may be behind.

        A person's close outweighs that of a holder which had missed it.
        `by_any_clock`, a close counts from its floor on the room's clock, if that is the earlier.
        """
        closes = [it for it in self.closes_of(listen) if not (it.is_presumed or it.by_hours)] or self.closes_of(listen)
        if self.is_deleted or not closes:
            return math.inf
        dates = [date for it in self.where(Release, "cause", BY_DATE) for date, _ in it.spans]
        for close in (it for it in closes if not any(map(it.has_seen, closes))):
            floor = max(self.floors(close).values(), default=math.inf) if by_any_clock else math.inf
            dates.append(min(close.date, floor))
        return max(dates) + self.retention_s

    def moment_of(self, forget: Forget) -> Forget:
        return next((it for it in self.all(Forget) if it.id == forget.moment_of), forget)

    def name_key(self, plan: int) -> str:
        """Of the note that has that plan id's name. An erasure changes it, so that no holder brings the name back."""
        return f"{NAME}{plan}/{self._erasures[plan]}"

    @cached_property
    def _erasures(self) -> Counter[int]:
        return Counter(
            [*(plan for it in self.all(Forget) for plan in it.plans), *(it.plan for it in self.all(Suspect))]
        )

    def floors(self, order: Order) -> dict[int, float]:
        """By term."""
        return {it.term: it.at for it in self.where(Floor, "order", order.id)}

    def ceilings(self, order: Order) -> dict[int, float]:
        return {it.term: it.at for it in self.where(Ceiling, "order", order.id)}


def _digest(ids: Iterable[str]) -> bytes:
    return hashlib.blake2b("".join(sorted(ids)).encode(), digest_size=8).digest()
