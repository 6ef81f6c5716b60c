"""Chooses each frame's epoch, so that a stream's epochs never fall and no node is in two streams of one epoch.

A frame has the epoch of a plan that gives its nodes to its stream. A fallback may be a microphone that no plan gives
it, such as another group's, or one that a stream of the past is fetched from. The gateway then lends that node to the
stream, under an epoch that no other stream has.
"""

import math
from dataclasses import dataclass

from micmesh.events import plan_id_of
from micmesh.gateway.terms import Names
from micmesh.gateway.versions import Version
from micmesh.protocol.plan import Plan
from micmesh.protocol.plan_follower import PlanFollower

_LOAN_LASTS_S = 5.0  # going back to the plans costs a `groups`, and fallbacks come in bursts


@dataclass(slots=True)
class _Last:
    epoch: int
    lent_at_s: float = -math.inf  # when the stream last needed a loan, if that is the epoch of one


class FrameEpochs:
    def __init__(self, plans: PlanFollower, names: Names) -> None:
        self._plans = plans
        self._names = names
        self._last: dict[str, _Last] = {}  # by open stream

    def of(self, stream: str, version: Version, now_s: float) -> int:
        """Call it for each frame of a stream, in order."""
        names, last = self._names, self._last.setdefault(stream, _Last(self._names.term))
        if not version.nodes:
            return last.epoch
        later = (it for it in self._plans.remembered if it.epoch >= version.epoch and names.epoch(it.epoch))
        fitting = [it.epoch for it in later if self._gives(it, stream, version)]
        if not fitting:
            last.epoch = last.epoch if last.lent_at_s > -math.inf else names.next_epoch()
            last.lent_at_s = now_s
        elif epoch := next((it for it in map(names.epoch, fitting) if it >= last.epoch), 0):
            last.epoch, last.lent_at_s = epoch, -math.inf
        elif now_s > last.lent_at_s + _LOAN_LASTS_S:
            names.renumber(fitting[0])
            last.epoch, last.lent_at_s = names.epoch(fitting[0]), -math.inf
        return last.epoch

    def forget(self, stream: str) -> None:
        self._last.pop(stream, None)

    def _gives(self, plan: Plan, stream: str, version: Version) -> bool:
        plan_id = plan_id_of(stream)
        own = {node for group in plan.published if group.stream == plan_id for node in group.nodes}
        is_the_groups = stream == self._names.stream(plan_id)
        return is_the_groups and own.issuperset(version.nodes) and own.isdisjoint(version.borrowed)
