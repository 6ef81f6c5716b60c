"""Which microphones' sound the published streams have, and let through the gate, slot by slot."""

from collections import defaultdict
from typing import NamedTuple

from micmesh.gate import HANGOVER, LEAST_ACTIVE, LOOK_AHEAD
from micmesh.gateway.versions import Version

_IN_DOUBT_PERCENT = 50  # a head's `active`, while its talker may be speaking at another place


class Carrier(NamedTuple):
    plan_id: int
    reference: int
    is_bare: bool  # it is not filtered, and so has whoever is near


class Carried:
    def __init__(self) -> None:
        self._sounding = defaultdict[int, list[tuple[int, int, bool]]](list)  # by slot, each as a `Carrier`
        self._active = defaultdict[int, set[int]](set)  # likewise, the plan ids

    def note(self, plan_id: int, version: Version) -> None:
        if version.coded:
            self._sounding[version.slot].append(
                (plan_id, version.reference, len(version.nodes + version.borrowed) == 1)
            )
        is_a_guess = version.active_percent == _IN_DOUBT_PERCENT and not version.degraded  # and mostly a wrong one
        if version.active_percent >= 100 * LEAST_ACTIVE and not is_a_guess:
            self._active[version.slot].add(plan_id)

    def at(self, slot: int) -> list[Carrier]:
        opened = set[int]().union(*(self._active.get(it, ()) for it in range(slot - HANGOVER, slot + LOOK_AHEAD + 1)))
        return [Carrier(*it) for it in self._sounding.get(slot, ()) if it[0] in opened]

    def keep_only(self, slots: range) -> None:
        for table in (self._sounding, self._active):
            for slot in [it for it in table if it not in slots]:
                del table[slot]
