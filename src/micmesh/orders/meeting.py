"""What one document's facts say of its meeting. It is a view of one moment, and a change makes a new one."""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import Literal, TypeVar, cast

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
    Stop,
    Suspect,
    is_text,
)

F = TypeVar("F", bound=Fact)

NAME = "name/"
BY_DATE = "date"  # as the cause of a `Release`: the meeting's dates were wrong, and count from its span's


class Meeting:
    def __init__(self, id: str, facts: Iterable[Fact]) -> None:
        self.id = id
        self.facts = list(facts)
        self._by_kind = defaultdict[type, list[Fact]](list)
        self._enders: dict[Listen, list[Stop]] = {}
        for fact in self.facts:
            self._by_kind[type(fact)].append(fact)

    def all(self, kind: type[F]) -> Sequence[F]:
        return cast(list[F], self._by_kind.get(kind, []))

    @cached_property
    def digest(self) -> bytes:
        return _digest(self.facts)

    @cached_property
    def digests(self) -> tuple[bytes, bytes]:
        """Of all but its text, and of that."""
        return _digest(it for it in self.facts if not is_text(it)), _digest(filter(is_text, self.all(Note)))

    @cached_property
    def orders(self) -> list[Order]:
        """Each after all that it has seen."""
        orders: list[Order] = [*self.all(Listen), *self.all(Stop), *self.all(Forget), *self.all(Delete)]
        return sorted(orders, key=lambda it: (sum(number for _, number in it.seen), it.id))

    @cached_property
    def seen(self) -> tuple[tuple[str, int], ...]:
        """For an order that is given now."""
        return tuple(dict(sorted(one for it in self.orders for one in (*it.seen, (it.giver, it.number)))).items())

    @cached_property
    def listens(self) -> list[Listen]:
        return sorted(self.all(Listen), key=lambda it: (it.rank, it.label))

    @cached_property
    def closes(self) -> list[Stop]:
        return [it for it in self.orders if isinstance(it, Stop) and it.closes]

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
        retentions = (math.inf if it.retention_s is None else it.retention_s for it in self.listens)
        return max(retentions, default=math.inf)

    def enders(self, listen: Listen) -> list[Stop]:
        """The stops that it has not seen, but for those that are known to come after another such."""
        if listen not in self._enders:
            found = self._enders[listen] = list[Stop]()
            for stop in (it for it in self.orders if isinstance(it, Stop) and not listen.has_seen(it)):
                found += [] if any(map(stop.has_seen, found)) else [stop]
        return self._enders[listen]

    def placements(self, listen: Listen) -> Sequence[Placement]:
        return [it for it in self.all(Placement) if it.listen == listen.label]

    def closes_of(self, listen: Listen) -> list[Stop]:
        """Those that surely came after it, so that its retention counts from them."""
        return [it for it in self.closes if it.has_seen(listen)]

    def overdue_after(self, listen: Listen, *, by_any_clock: bool = False) -> float:
        """The date. If several holders have each closed it, the latest, since one's clock may be behind.

        `by_any_clock`, a close counts from its floor on the room's clock, if that is the earlier.
        """
        closes = self.closes_of(listen)
        if self.is_deleted or not closes:
            return math.inf
        dates = [date for it in self.all(Release) if it.cause == BY_DATE for date, _ in it.spans]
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
        return self._bounds.get((Floor, order.id), {})

    def ceilings(self, order: Order) -> dict[int, float]:
        return self._bounds.get((Ceiling, order.id), {})

    @cached_property
    def _bounds(self) -> dict[tuple[type, str], dict[int, float]]:
        bounds = defaultdict[tuple[type, str], dict[int, float]](dict)
        both: list[Floor | Ceiling] = [*self.all(Floor), *self.all(Ceiling)]
        for it in both:
            bounds[type(it), it.order][it.term] = it.at
        return bounds


def _digest(facts: Iterable[Fact]) -> bytes:
    return hashlib.blake2b("".join(sorted(it.id for it in facts)).encode(), digest_size=8).digest()
