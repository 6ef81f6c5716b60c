"""Which microphones' sound the published streams have, and let through the gate, slot by slot.

A gateway notes its own frames as it publishes them. It reads those of any other time from the archive.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from micmesh.archive.exchange import Recalled
from micmesh.events import plan_id_of
from micmesh.gate import HANGOVER, LEAST_ACTIVE, LOOK_AHEAD
from micmesh.gateway.versions import Version
from micmesh.orders.spans import Moments

_GUESSED_ACTIVE = 0.5  # a head's `active`, while its talker may be speaking at another place


class Carrier(NamedTuple):
    plan_id: int
    reference: int | None  # None if the frame has been erased
    is_bare: bool  # it is not filtered, and so has whoever is near


class Carried:
    def __init__(self) -> None:
        self.start_over(math.inf)

    def start_over(self, from_slot: float) -> None:
        """From that slot of a new time base on, only this gateway publishes."""
        self.known = Moments([(from_slot, math.inf)])  # the slots of which it knows every frame
        self._sounding = defaultdict[int, list[Carrier]](list)  # by slot
        self._active = defaultdict[int, set[int]](set)  # likewise, the plan ids
        self._left_out = defaultdict[int, dict[int, int]](dict)  # likewise, plan ids by their tracks

    def note(self, plan_id: int, version: Version) -> None:
        if version.coded:
            is_bare = len(version.nodes + version.borrowed) == 1
            self._sounding[version.slot].append(Carrier(plan_id, version.reference, is_bare))
        if _opens_the_gate(version.active_percent / 100, version.degraded):
            self._active[version.slot].add(plan_id)

    def note_left_out(self, slot: int, track: int, plan_id: int) -> None:
        """A shut purse has kept that talker's frame back, though no head has said that they were silent."""
        self._left_out[slot][track] = plan_id

    def left_out_in(self, slots: Iterable[int]) -> dict[int, int]:
        """Returns the plan ids of the talkers who were so left out of any of those slots, by their tracks."""
        return {track: plan_id for slot in slots for track, plan_id in self._left_out.get(slot, {}).items()}

    def note_recalled(self, recalled: Recalled, slot_at: Callable[[float], int]) -> None:
        """`slot_at` gives the slot of a Unix time of capture."""
        for frame in recalled.sounding:
            carrier = Carrier(plan_id_of(frame.stream), frame.reference, len(frame.nodes + frame.borrowed) == 1)
            self._sounding[slot_at(frame.captured_at)].append(carrier)
        for frame in recalled.sounding + recalled.silent:
            if _opens_the_gate(frame.active, frame.degraded):
                self._active[slot_at(frame.captured_at)].add(plan_id_of(frame.stream))
        for stream, captured_at in recalled.erased:
            self._sounding[slot_at(captured_at)].append(Carrier(plan_id_of(stream), None, False))
            self._active[slot_at(captured_at)].add(plan_id_of(stream))
        first, stop = map(slot_at, recalled.span)
        self.known |= [(first - 1, stop + 1)]  # the two dates are rounded

    def at(self, slot: int) -> list[Carrier]:
        opened = set[int]()
        for near in range(slot - HANGOVER, slot + LOOK_AHEAD + 1):
            opened.update(self._active.get(near, ()))
        return [carrier for carrier in self._sounding.get(slot, ()) if carrier.plan_id in opened]

    def keep_only(self, slots: Moments) -> None:
        self.known &= slots
        for table in (self._sounding, self._active, self._left_out):
            for slot in [slot for slot in table if slot not in slots]:
                del table[slot]


def _opens_the_gate(active: float, is_degraded: bool) -> bool:
    is_a_guess = active == _GUESSED_ACTIVE and not is_degraded  # and mostly a wrong one
    return active >= LEAST_ACTIVE and not is_a_guess
