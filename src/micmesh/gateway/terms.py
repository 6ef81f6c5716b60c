"""A gateway's term, and the stream ids and epochs that it makes from it, which no other gateway can ever publish.

A term is the Unix time in ticks, and then ten random bits. So it is new even if the archive and every node have
forgotten the last one. A term's epochs count on in ticks, far slower than time does, so a later term's are all higher.
"""

from collections.abc import Iterable

from micmesh.orders.takes import UNORDERED, label_of, take_for, take_of
from micmesh.terms import AFTER_A_REST, CHECKED_CLOCK, OWN_CLOCK, TICK, TICKS_PER_S

_EPOCHS_UNHEARD_OF = 1024  # far more than a gateway can use after its last announcement
_REMEMBERED = 1024  # planned streams


def next_term(after: int, boot: int, now_s: float) -> int:
    """`after` is the highest term or epoch that is known. It matters only if the clock is behind."""
    return max(after // TICK + _EPOCHS_UNHEARD_OF, int(now_s * TICKS_PER_S)) * TICK + boot % TICK


class Names:
    """What clients know the plans' streams and epochs by. One epoch always means one grouping, under one set of ids."""

    def __init__(self, term: int, dates_alike: bool = True) -> None:
        """Each of its stream ids says whether its clock `dates_alike` with earlier gateways'."""
        self._mark = CHECKED_CLOCK if dates_alike else OWN_CLOCK
        self.term = self.last_epoch = term
        self._epochs: dict[int, int] = {}  # by a plan's epoch
        self._streams: dict[int, str] = {}  # by plan id: the stream that its group goes by
        self._further = 0
        self._label = UNORDERED  # of the present

    def epoch(self, plan_epoch: int) -> int:
        """0 for a plan that is long past."""
        return self._epochs.get(plan_epoch, 0)

    def number(self, plan_epochs: Iterable[int]) -> None:
        """Takes the plans that frames may still come under, in order. Each that is new gets the next epoch."""
        self._epochs = {plan_epoch: self.epoch(plan_epoch) or self.next_epoch() for plan_epoch in plan_epochs}

    def relabel(self, label: str) -> None:
        """A planned stream that has yet to open gets another id, so the plans get new epochs."""
        if label != self._label:
            self._label = label
            self.renumber()

    def stream(self, plan_id: int) -> str:
        """The id that a planned stream has, or will have once it opens."""
        return self._streams.get(plan_id) or f"{plan_id}-{take_for(self.term, self._label)}-{self._mark}"

    def is_own(self, stream: str) -> bool:
        take = take_of(stream)
        return bool(take) and take == take_for(self.term, label_of(take))

    def open(self, plan_id: int, label: str, follows_a_rest: bool = False) -> str:
        """The id of a new live stream for that group. If the group had another, the plans get new epochs."""
        may_have_had_one = self._streams.pop(plan_id, None) or len(self._streams) >= _REMEMBERED
        if may_have_had_one or label != self._label or follows_a_rest:
            self._streams[plan_id] = self.aside(plan_id, label, follows_a_rest)
            self.renumber()
        else:
            self._streams[plan_id] = self.stream(plan_id)
        if len(self._streams) > _REMEMBERED:
            del self._streams[next(iter(self._streams))]
        return self._streams[plan_id]

    def aside(self, plan_id: int, label: str, follows_a_rest: bool = False) -> str:
        """The id of a stream that only makes up for the past, so that no group goes by it."""
        self._further += 1
        marks = self._mark + AFTER_A_REST if follows_a_rest else self._mark
        return f"{plan_id}-{take_for(self.term, label)}-{marks}{self._further}"

    def renumber(self, from_plan_epoch: int = 0) -> None:
        """Gives that plan and the later ones new epochs."""
        self._epochs |= {it: self.next_epoch() for it in self._epochs if it >= from_plan_epoch}

    def next_epoch(self) -> int:
        self.last_epoch += TICK
        return self.last_epoch
