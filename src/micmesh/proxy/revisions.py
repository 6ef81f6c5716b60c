"""The orders that a proxy has given a room. A gateway that has obeyed any other shows that it has been replaced."""

from itertools import count

from msgspec import Struct

_REMEMBERED = 256


class Revisions(Struct, frozen=True):
    settled: int = 0  # the orders up to this one are accounted for, whoever gave them
    own: tuple[int, ...] = ()  # later ones, in their order

    @property
    def last(self) -> int:
        return max((self.settled, *self.own))

    def is_anothers(self, revision: int) -> bool:
        return revision > self.settled and revision not in self.own

    def last_unknown_below(self, revision: int) -> int:
        """The highest lower revision that is not this proxy's own."""
        return next(it for it in count(revision - 1, -1) if it not in self.own)

    def with_own(self, revision: int) -> "Revisions":
        return Revisions(self.settled, (*self.own, revision)[-_REMEMBERED:])

    def settled_up_to(self, revision: int) -> "Revisions":
        return Revisions(max(self.settled, revision), tuple(it for it in self.own if it > revision))
