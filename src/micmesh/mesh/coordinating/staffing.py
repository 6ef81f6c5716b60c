"""How many heads a room may have, where its nodes share too few processors.

Every head models every talker, so one that stands in for another's stream saves nearly all of that head's work. The
coordinator halves their number when one says that it is starved, and adds one again after each spell of calm.
"""

import math

from micmesh.mesh.link import Heard
from micmesh.mesh.messages import Starved
from micmesh.mesh.plan import Plan

_FEWEST_HEADS = 2  # no node ever filters a whole room, or takes every stream with it when it dies
_SETTLE_S = 1.5  # for a smaller crew to be heard of, and to show whether it copes
_CALM_S = (20.0, 320.0)  # grows from the one to the other, since each try that fails degrades some frames
_PROVEN_S = 15.0


class Staffing:
    def __init__(self, inherited: Plan | None, now_s: float) -> None:
        self.most_heads: int | None = None
        self._starved = False
        self._calm_s = _CALM_S[0]
        self._calm_since_s = now_s
        self._cut_at_s = self._raised_at_s = -math.inf
        if inherited and any(it.nodes and it.reference not in (it.head, it.understudy) for it in inherited.groups):
            self.most_heads = max(len(inherited.filterers), _FEWEST_HEADS)

    def note(self, heard: Heard) -> None:
        if isinstance(heard.message, Starved):
            self._calm_since_s = heard.at_s
            self._starved |= heard.at_s > self._cut_at_s + _SETTLE_S

    def judge(self, plan: Plan, now_s: float) -> None:
        starved, self._starved = self._starved, False
        if starved and self.most_heads and now_s < self._raised_at_s + _PROVEN_S:
            self.most_heads -= 1
            self._cut_at_s, self._raised_at_s, self._calm_s = now_s, -math.inf, min(2 * self._calm_s, _CALM_S[1])
        elif starved:
            self.most_heads, self._cut_at_s = max(len(plan.filterers) // 2, _FEWEST_HEADS), now_s
        elif self.most_heads and now_s > self._calm_since_s + self._calm_s:
            if self._raised_at_s > self._cut_at_s:  # the last try held
                self._calm_s = _CALM_S[0]
            self.most_heads = self.most_heads + 1 if self.most_heads < len(plan.groups) else None
            self._calm_since_s = self._raised_at_s = now_s
