"""How a coordinator judges its room's want of processor time, and paces its own tracker."""

import math
from statistics import median_low

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.node.coordinator.membership import Membership
from micmesh.protocol.messages.groups import Shortage
from micmesh.protocol.send_schedule import BATCH_SLOTS, STARVED_BATCHES
from micmesh.protocol.starvation import LATE_S, MOST_SLACK_S, RecentWorst, Starvation, slack_for

_STARVED_FOR_S = 5.0  # or the work that it leaves out would end the lateness, come back, and cause it again
_SEVERELY_LATE_S = 0.035  # no head could be on time
_LONGEST_SEVERE_S, _RELAPSE_S = 40.0, 20.0
_HARMLESS_REFRESH_S = 0.25  # no follower misses a heartbeat that is so late
_SLACK_PER_REFRESH = 3
_SLACK_STEP_S = 0.5  # every node must check the signature of a heartbeat that differs from the last
_LONGEST_REST_S = 0.3


class Pace:
    def __init__(self, starvation: Starvation, now_s: float) -> None:
        """It goes on from what its predecessor said."""
        self.shortage, self.slack_s = starvation.shortage, starvation.slack_s
        self._own = starvation.oversleeps
        self.hold_s = 0.0  # for which the access point holds multicast back
        self.rests_until_s = -math.inf  # the tracker
        self._starved_until_s = now_s + _STARVED_FOR_S if self.shortage else -math.inf
        self._severe_until_s = now_s + _STARVED_FOR_S if self.shortage is Shortage.SEVERE else -math.inf
        self._severe_for_s = _STARVED_FOR_S
        self._refreshes = RecentWorst()
        self.began_s: float | None = None  # the refresh of the last step

    @property
    def is_starved(self) -> bool:
        return bool(self.shortage)

    @property
    def lag_slots(self) -> int:
        """After which a slot's sketches have come."""
        batched_slots = BATCH_SLOTS * STARVED_BATCHES + 1 if self.is_starved else BATCH_SLOTS
        return batched_slots + math.ceil(self.hold_s / SLOT_S)

    def stride_slots(self, has_candidates: bool) -> int:
        """A starved tracker's windows do not overlap, unless somebody is waiting for a stream."""
        return WINDOW_SLOTS if self.is_starved and not has_candidates else REFRESH_SLOTS

    def refresh_begins(self, now_s: float) -> None:
        self.began_s = now_s

    def step(self, now_s: float) -> None:
        """A step has no clock, so only the next shows how long a refresh took. A starved tracker rests as long."""
        if self.began_s is None:
            return
        took_s, self.began_s = now_s - self.began_s, None
        if took_s < MOST_SLACK_S:  # or the node was paused
            self._refreshes.note(took_s, now_s)
        if self.is_starved:
            self.rests_until_s = now_s + min(took_s, _LONGEST_REST_S)

    def review(self, members: Membership, now_s: float) -> None:
        """Before each heartbeat. No other is sent during a refresh, so followers are told to wait that out."""
        reports = [members.reports[node] for node in members.alive(now_s) & members.reports.keys()]
        late_s = median_low([report.late_ms / 1000 for report in reports] or [self._own.worst_s])
        self._judge(late_s, now_s)
        self._refreshes.forget_old(now_s)
        overrun_s = max(self._refreshes.worst_s - _HARMLESS_REFRESH_S, 0.0)
        slack_s = max(slack_for(late_s), _SLACK_STEP_S) * self.is_starved + _SLACK_PER_REFRESH * overrun_s
        self.slack_s = min(math.ceil((slack_s + self.hold_s) / _SLACK_STEP_S) * _SLACK_STEP_S, MOST_SLACK_S)

    def _judge(self, late_s: float, now_s: float) -> None:
        """A severe shortage that comes back as soon as the heads do is held for twice as long."""
        if late_s > _SEVERELY_LATE_S:
            if now_s > self._severe_until_s:
                has_relapsed = now_s < self._severe_until_s + _RELAPSE_S
                self._severe_for_s = min(2 * self._severe_for_s, _LONGEST_SEVERE_S) if has_relapsed else _STARVED_FOR_S
            self._severe_until_s = now_s + self._severe_for_s
        if late_s > LATE_S:
            self._starved_until_s = max(now_s + _STARVED_FOR_S, self._severe_until_s)
        self.shortage = Shortage((now_s < self._starved_until_s) + (now_s < self._severe_until_s))
