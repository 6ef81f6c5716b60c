"""How late a room's nodes are woken, by their own reports."""

from collections.abc import Collection
from statistics import median_low
from typing import NamedTuple

from micmesh.node.coordinator.membership import Membership
from micmesh.protocol.starvation import LATE_S

_BARELY_LATE_S = 0.004
_LATE_TO_SKETCH_S = 0.018
_TOO_LATE_TO_SEND_S = 0.02
_TOO_LATE_TO_SKETCH_S = 0.12  # the tracker then lacks some sketches
_SEVERELY_LATE_S = 0.035  # no head could be on time
_SWAMPED_S = 0.5
_SETTLED_S = 3.5  # a report tells of the last 3 s


class Lateness(NamedTuple):
    """Medians, of each node's second longest oversleep in the last 3 s."""

    nodes_s: float = 0.0  # of all. Most are spares, which in a starved room wait for the others.
    senders_s: float = 0.0
    knows_the_senders: bool = False

    @property
    def is_late(self) -> bool:
        """Whether repairs would come too late, and silence says little."""
        return self.senders_s > LATE_S or self.nodes_s > _LATE_TO_SKETCH_S

    @property
    def are_senders_on_time(self) -> bool:
        return self.knows_the_senders and self.senders_s <= _BARELY_LATE_S

    @property
    def is_severe(self) -> bool:
        """Whether filtering is in vain, or leaves the spares next to no time."""
        return self.senders_s > _SEVERELY_LATE_S or self.nodes_s > _SWAMPED_S

    @property
    def pressure(self) -> float:
        """From 1 on, signals come too late for the heads, or sketches for the tracker."""
        return max(self.senders_s / _TOO_LATE_TO_SEND_S, self.nodes_s / _TOO_LATE_TO_SKETCH_S)


class LatenessGauge:
    def __init__(self) -> None:
        self._sends_since_s: dict[int, float] = {}

    def read(self, members: Membership, senders: Collection[int], own_late_s: float, now_s: float) -> Lateness:
        """A new sender is left out, since it still tells of its time as a spare."""
        reporting = members.alive(now_s) & members.reports.keys()
        lates_s = {node: members.reports[node].late_ms / 1000 for node in reporting}
        nodes_s = median_low([*lates_s.values()] or [own_late_s])
        self._sends_since_s = {node: self._sends_since_s.get(node, now_s) for node in senders}
        settled = [node for node, since_s in self._sends_since_s.items() if now_s > since_s + _SETTLED_S]
        senders_s = median_low([lates_s[node] for node in settled if node in lates_s] or [0.0])
        return Lateness(nodes_s, min(senders_s, nodes_s), 2 * len(settled) > len(senders))
