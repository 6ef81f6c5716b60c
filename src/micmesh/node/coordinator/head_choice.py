"""Whether a room's filters run on a pair of nodes, or on a head for each group. See journal/two-heads.md.

A room begins with the pair, since its nodes may share a machine that could carry no more. It gives each group a head
after an unbroken spell with time to spare. The later that spell begins, the longer it must last, so a room settles in
its first seconds. One that has had to go back to the pair waits many minutes, and longer each time.
The pair stays for as long as some nodes are fitter for the work than the microphones.
"""

import math
from typing import NamedTuple

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.node.settings import Heads
from micmesh.protocol.plan import Plan

_LEAST_CALM_S, _CALM_PER_UNREST = 10.0, 4
_WARIER, _MOST_WARINESS = 4, 16


class _Policy(NamedTuple):
    calm_s: float  # that it takes to leave the pair again
    calm_load: float = math.inf  # of the machine meanwhile: a head for each group can more than double it
    crowded_load: float = math.inf  # with more than this it goes back to the pair, before any frame is late
    heeds_hardware: bool = False


_POLICIES: dict[Heads, _Policy] = {
    "auto": _Policy(600.0, 0.3, 0.9, True),
    "each": _Policy(90.0),
    "2": _Policy(math.inf),
}


class HeadChoice:
    def __init__(self, heads: Heads, inherited: Plan | None, now_s: float) -> None:
        """It goes on from its predecessor's choice."""
        self.is_paired = heads != "each"
        self._policy = _POLICIES[heads]
        self._is_settling = heads == "auto"
        self.are_nodes_alike = True  # see `Membership.are_alike`
        self._retreats = 0
        self._began_s = self._calm_since_s = now_s
        if inherited and inherited.filterers:
            self.is_paired = heads == "2" or bool(inherited.pair)
            self._began_s -= SLOT_S * (inherited.from_slot - min(group.born_slot for group in inherited.groups))

    def retreat(self) -> None:
        """To the pair."""
        if not self.is_paired:
            self.is_paired, self._is_settling = True, False
            self._retreats += 1

    def review(self, plan: Plan, is_strained: bool, load: float, now_s: float) -> None:
        """`load` is that of the coordinator's machine, which the other nodes may share."""
        if load > self._policy.crowded_load or (self._policy.heeds_hardware and not self.are_nodes_alike):
            self.retreat()
            is_strained = True
        if self._is_settling and not plan.filterers:  # a room that filters nothing shows nothing
            self._began_s = self._calm_since_s = now_s
        elif is_strained or load > self._policy.calm_load or not self.is_paired:
            self._calm_since_s = now_s
        elif now_s > self._calm_since_s + self._needed_calm_s:
            self.is_paired = False

    @property
    def _needed_calm_s(self) -> float:
        if self._is_settling:
            return min(max(_CALM_PER_UNREST * (self._calm_since_s - self._began_s), _LEAST_CALM_S), self._policy.calm_s)
        return self._policy.calm_s * min(math.pow(_WARIER, max(self._retreats - 1, 0)), _MOST_WARINESS)
