"""What a gateway owes of the past: the slots in which logged plans name a talker, less those that streams cover."""

import math

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.logged_plans import Life
from micmesh.orders.spans import Moments
from micmesh.protocol.plan import EARLIEST_SLOT
from micmesh.protocol.timing import SPOOL_S

_LEAST_OWED_SLOTS = round(1.5 / SLOT_S)  # a shorter stream is a duplicate that the merging of plans has ended
_AWAY_SLOTS = round(2 / SLOT_S)
_BACK_SLOTS = round(1 / SLOT_S)  # by then it has heard of every node that is in reach
_LONG_BLIND_SLOTS = round(20 / SLOT_S)  # until then the nodes' memory is sure to have the sound


def owed_slots(life: Life, covered_until: float | None, missed: Moments) -> range:
    """`covered_until` is where that talker's streams end, or None if the gateway knows of none.

    Outside the `missed` slots, some gateway has followed the plans and has announced all that it did not publish.
    """
    if covered_until is not None:
        first_slot = min((first for first, _ in missed & [(covered_until, life.stop_slot)]), default=life.stop_slot)
    elif not life.is_begun and missed.overlap(life.first_slot, life.noticed_slot + 1):
        first_slot = life.first_slot
    else:
        return range(0)
    slots = range(max(int(first_slot), life.first_slot), life.stop_slot)
    return slots if len(slots) > _LEAST_OWED_SLOTS else range(0)


class MissedPlans:
    """The slots of which a gateway may not know every talker: it heard no coordinator, or only a blind one."""

    def __init__(self, unbegun_from_slot: int = 0) -> None:
        """That slot is its predecessor's, or 0 if none is known in this time base. Then all was missed."""
        self.slots = Moments()
        self._attended_slot = unbegun_from_slot or EARLIEST_SLOT
        self._unread_from = self._kept_from = self._long_blind_from = math.inf
        self._blind_from: int | None = None
        self._back_slot = 0

    def attend(self, slot: int, blind_from: int | None, has_few_nodes: bool) -> int | None:
        """Says that the gateway hears a coordinator now. If some missed slots have just ended, returns their first.

        While that coordinator `has_few_nodes`, the rest may have plans of their own.
        """
        firsts, was_long = [], self._long_blind_from
        is_long = blind_from is not None and (has_few_nodes or slot - blind_from > _LONG_BLIND_SLOTS)
        self._long_blind_from = max(blind_from or 0, slot - round(SPOOL_S / SLOT_S)) if is_long else math.inf
        if self._blind_from is not None and (blind_from != self._blind_from or (was_long < math.inf and not is_long)):
            firsts.append(self._blind_from)
            self._kept_from = min(self._kept_from, was_long)
        if (away_from := self.away_from(slot)) is not None:
            firsts.append(away_from)
            self._kept_from = min(self._kept_from, away_from)
        if firsts or blind_from is not None:
            self.slots |= [(first, slot + 1) for first in (*firsts, blind_from) if first is not None]
        self._attended_slot, self._blind_from = slot, blind_from
        self._unread_from, self._back_slot = min([self._unread_from, *firsts]), slot if firsts else self._back_slot
        return min(firsts, default=None)

    def note_read(self, now_slot: int) -> None:
        """The nodes that are in reach have told their logs."""
        if now_slot - self._back_slot > _BACK_SLOTS:
            self._unread_from = self._kept_from = math.inf

    def away_from(self, now_slot: int) -> int | None:
        """Since when it has heard no coordinator, if that is long."""
        return self._attended_slot if now_slot - self._attended_slot > _AWAY_SLOTS else None

    def unread_from(self, now_slot: int) -> float:
        """From where a stream may have been born that it has yet to hear of."""
        blind_from = math.inf if self._blind_from is None else self._blind_from
        return min(self.kept_from(now_slot), self._unread_from, blind_from)

    def kept_from(self, now_slot: int) -> float:
        """Likewise, but without short blind spells, for which no node need write to its disk."""
        away_from = self.away_from(now_slot)
        return min(math.inf if away_from is None else away_from, self._kept_from, self._long_blind_from)

    def began_before(self, slot: int) -> int | None:
        """Where the missed slots began that end at about that one, if that is known."""
        firsts = (first for first, stop in self.slots if EARLIEST_SLOT < first <= slot < stop + _BACK_SLOTS)
        return next(map(int, firsts), None)
