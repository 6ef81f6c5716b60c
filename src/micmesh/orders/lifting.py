"""A person's stop holds for the whole room, until some start is known to have come after it.

That start has then lifted it. Nodes keep the stops that they have confirmed, and do not listen until each is lifted.
A start lifts the stops of its own meeting by its version vector, and all others by a note in its own document.

Each giver numbers its orders in turn, so whatever came after one of them came after its earlier ones too.
So only the last stop of each giver matters.
"""

from micmesh.orders.facts import Fact, Listen, Note, Stop

_LIFTS = "lifts/"  # begins the key of such a note. The stop's giver, a slash and its number follow.


def is_asked_for(stop: Stop) -> bool:
    """Returns whether a person gave that stop."""
    return not (stop.is_presumed or stop.by_hours)


def lifting(meeting: str, stop: Stop) -> Note:
    """Returns the fact that says that a start of `meeting` came after the stop."""
    return Note(meeting, f"{_LIFTS}{stop.giver}/{stop.number}", 0, b"")


class RoomStops:
    """A ledger's index of the stops that people have asked for, and of how far starts have lifted them."""

    def __init__(self) -> None:
        self._last: dict[str, Stop] = {}  # by giver
        self._lifted_until: dict[str, int] = {}  # by giver, the number of an order that some start came after

    @property
    def last(self) -> list[Stop]:
        """The last stop of each giver, whether or not it is lifted."""
        return list(self._last.values())

    @property
    def holding(self) -> list[Stop]:
        """Those of the last stops that no start has lifted."""
        return [stop for stop in self._last.values() if not self.is_lifted(stop)]

    def is_lifted(self, stop: Stop) -> bool:
        return stop.number <= self._lifted_until.get(stop.giver, -1)

    def index(self, fact: Fact) -> None:
        """Takes each fact that is new to the ledger."""
        if isinstance(fact, Stop) and is_asked_for(fact):
            known = self._last.get(fact.giver, fact)
            self._last[fact.giver] = max(known, fact, key=lambda stop: stop.number)
        elif isinstance(fact, Listen):
            for giver, number in fact.seen:
                self._lift(giver, number)
        elif isinstance(fact, Note) and fact.key.startswith(_LIFTS):
            giver, _, digits = fact.key.removeprefix(_LIFTS).partition("/")
            if digits.isdecimal():
                self._lift(giver, int(digits))

    def _lift(self, giver: str, number: int) -> None:
        self._lifted_until[giver] = max(number, self._lifted_until.get(giver, -1))
