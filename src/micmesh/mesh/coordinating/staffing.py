"""How many heads and senders a room may have, where its nodes share too few processors.

Every head models every talker, so one that stands in for another's stream saves nearly all of that head's work, for
little loss. Senders are dearer to give up, so a third go only when two heads are losing frames, and another third
when one has had to rest. Each spell of calm then gives something back, the senders first.
"""

import math

from micmesh.mesh.coordinating.grouping import SENDERS, Limits
from micmesh.mesh.link import Heard
from micmesh.mesh.messages import Hunger, Starved
from micmesh.mesh.plan import Plan

_FEWEST_HEADS = 2  # no node ever filters a whole room, or takes every stream with it when it dies
_SENDERS_A_STEP = 8
_KEPT_BY = {SENDERS - step * _SENDERS_A_STEP: hunger for step, hunger in enumerate(Hunger)}
_SETTLE_S = 1.5  # for new limits to be heard of, and to show whether they are enough
_CALM_S = (8.0, 256.0)  # grows from the one to the other, since each try that fails degrades some frames
_PROVEN_S = 8.0


class Staffing:
    def __init__(self, inherited: Plan | None, now_s: float) -> None:
        self.limits = Limits()
        self._before_the_try = self.limits
        self._starved = False
        self._calm_s = _CALM_S[0]
        self._calm_since_s = now_s
        self._cut_at_s = self._tried_at_s = -math.inf
        if inherited and any(it.nodes and it.reference not in (it.head, it.understudy) for it in inherited.groups):
            self.limits = Limits(max(len(inherited.filterers), _FEWEST_HEADS))

    def note(self, heard: Heard) -> None:
        """A hunger that would have called for the present limits also keeps them from being loosened."""
        if isinstance(message := heard.message, Starved):
            heads, senders = self.limits
            if message.hunger >= _KEPT_BY[senders]:
                self._calm_since_s = heard.at_s
            worth_a_cut = heads != _FEWEST_HEADS or message.hunger > _KEPT_BY[senders]
            self._starved |= worth_a_cut and heard.at_s > self._cut_at_s + _SETTLE_S

    def judge(self, plan: Plan, now_s: float) -> bool:
        """Returns whether the limits have changed."""
        before, starved, self._starved = self.limits, self._starved, False
        if starved and now_s < self._tried_at_s + _PROVEN_S:
            self.limits, self._calm_s = self._before_the_try, min(2 * self._calm_s, _CALM_S[1])
            self._cut_at_s, self._tried_at_s = now_s, -math.inf
        elif starved:
            self.limits, self._cut_at_s = self._tighter(plan), now_s
        elif self.limits != Limits() and now_s > self._calm_since_s + self._calm_s:
            if self._tried_at_s > self._cut_at_s:  # the last try held
                self._calm_s = _CALM_S[0]
            self.limits, self._before_the_try = self._looser(plan), before
            self._calm_since_s = self._tried_at_s = now_s
        return self.limits != before

    def _tighter(self, plan: Plan) -> Limits:
        heads, senders = self.limits
        if heads == _FEWEST_HEADS:
            return Limits(heads, senders - _SENDERS_A_STEP)
        return Limits(max(len(plan.filterers) // 2, _FEWEST_HEADS), senders)

    def _looser(self, plan: Plan) -> Limits:
        heads, senders = self.limits
        if senders < SENDERS:
            return Limits(heads, senders + _SENDERS_A_STEP)
        return Limits(heads + 1 if heads and heads + 1 < len(plan.groups) else None)
