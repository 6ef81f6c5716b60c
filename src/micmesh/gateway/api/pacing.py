"""Places each `groups` among a client's frames, so that the frames which it names show which plans it has had.

A client's position is the latest time of capture among its frames. It has had every plan from before its position, and
at most one more, so a resume that begins with that one neither misses a plan nor goes back to an older one.
A gateway publishes no plan while the archive is away, so its frames move a position only once it has published one.

Where its frames cannot show whether it has had a plan, and a later one too, that plan is sent as an `earlier_groups`.
"""

import math

from micmesh.events import EarlierGroups, Groups
from micmesh.gateway.replication.archive_writer import TOLD_WITHIN_S

_JITTER_S = 0.03  # of a position


class PlanPacer:
    def __init__(self, joined_at: float | None) -> None:
        """For a client that gives no `epoch=`. One that was told `joined_at` had the plan of then."""
        self._joined_at = -math.inf if joined_at is None else joined_at
        self._epoch = -1
        self._waiting: list[tuple[float, Groups]] = []  # with when each was published
        self._had_until = self._position = self._sent_at = -math.inf
        self._planned_term = -math.inf  # the frames of gateways up to this one move the position
        self._unpassed: list[tuple[float, int]] = []  # the time and epoch of each plan that no frame has followed
        self.told_epoch = math.inf  # a later plan may have been stored by a gateway that did not live to tell it
        self._unsure_until = math.inf  # it may have had any plan from before then

    def resume(self, position: float, term: float, unsure_until: float = -math.inf) -> None:
        """A client may name frames whose time is not known, but which were published by `unsure_until`."""
        self._position, self._planned_term = max(position, self._position), max(term, self._planned_term)
        self._had_until = position - TOLD_WITHIN_S
        if max(position, term) > -math.inf:
            # `before_frame` sends the plans up to then together, though `has_had` cannot count on the last of them.
            self._unsure_until = max(unsure_until, self._had_until + _JITTER_S)

    def has_had(self, published_at: float) -> bool:
        return published_at < max(self._had_until, self._joined_at)

    def add(self, plan: Groups, published_at: float) -> list[Groups | EarlierGroups]:
        """Returns the plans that may go now."""
        doubted: list[Groups] = []
        if plan.epoch > self._epoch and not self.has_had(published_at):
            if published_at < self._unsure_until:
                doubted, self._waiting = [it for _, it in self._waiting], []
            self._epoch = plan.epoch
            self._waiting.append((published_at, plan))
            self._unpassed.append((published_at, plan.epoch))
        elif plan.epoch == self._epoch:  # it was stored long before it was told, and a resume goes by the later date
            if self._waiting:
                self._waiting[-1] = max(self._waiting[-1][0], published_at), plan
            else:
                self._sent_at = max(self._sent_at, published_at)
        elif plan.epoch > max(self._epoch, self.told_epoch):
            doubted, self.told_epoch = [plan], plan.epoch
        earlier = [EarlierGroups(it.room, it.epoch, it.groups, it.inseparable) for it in doubted]
        return [*earlier, *([] if published_at < self._unsure_until else self.due())]

    def before_frame(self, term: int, captured_at: float) -> list[Groups]:
        """The plans that go before a frame, which is then taken to have gone out."""
        while self._unpassed and self._unpassed[0][0] < captured_at:
            self._planned_term = max(self._planned_term, self._unpassed.pop(0)[1])
        position = captured_at if term <= self._planned_term else -math.inf
        plans = self.due(passed_until=position - TOLD_WITHIN_S + _JITTER_S) if self._waiting else []
        self._position, self._unsure_until = max(self._position, position), -math.inf
        return plans

    def due(self, passed_until: float = -math.inf) -> list[Groups]:
        """Those from before `passed_until` go in any case, since the client could not ask for them again."""
        plans = []
        while self._waiting:
            has_passed_the_last = self._position >= self._sent_at + TOLD_WITHIN_S + _JITTER_S
            if not has_passed_the_last and self._waiting[0][0] >= passed_until:
                break
            self._sent_at, plan = self._waiting.pop(0)
            plans.append(plan)
        return plans
