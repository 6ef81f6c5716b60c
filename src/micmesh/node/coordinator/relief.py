"""Which nodes are to be no heads for a while, since they could not keep up as one."""

import math

from micmesh.protocol.messages import Overloaded

_RELIEVED_FOR_S = 120.0
_SHARED_WITHIN_S = 5.0  # complaints that come so close together are of one shortage


class Relief:
    def __init__(self) -> None:
        self._complained_at_s: dict[int, float] = {}  # by head
        self._relieved_until_s: dict[int, float] = {}

    def note(self, head: int, complaint: Overloaded, can_shed: bool, at_s: float) -> None:
        """If other heads complain too, relief waits until nothing is left to shed: all nodes may share one machine."""
        others_s = (it for other, it in self._complained_at_s.items() if other != head)
        is_shared = complaint.level and at_s <= max(others_s, default=-math.inf) + _SHARED_WITHIN_S
        if complaint.gives_up and not (is_shared and can_shed):
            self._relieved_until_s[head] = at_s + _RELIEVED_FOR_S
        if complaint.level:
            self._complained_at_s[head] = at_s

    def relieved(self, now_s: float) -> frozenset[int]:
        return frozenset(node for node, until_s in self._relieved_until_s.items() if now_s < until_s)
