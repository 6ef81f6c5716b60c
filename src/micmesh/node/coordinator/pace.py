"""How a coordinator judges its room's want of processor time, and paces its own tracker."""

import math
from statistics import median_low

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.node.coordinator.membership import Membership
from micmesh.protocol.messages.groups import Shortage
from micmesh.protocol.send_schedule import BATCH_SLOTS, STARVED_BATCHES
from micmesh.protocol.starvation import LATE_S, MOST_SLACK_S, RecentWorst, Starvation, slack_for

_SEVERELY_LATE_S = 0.035  # no head could be on time
_SHORTEST_HOLD_S, _LONGEST_HOLD_S, _RELAPSE_S = 5.0, 40.0, 10.0
_HARMLESS_REFRESH_S = 0.25  # no follower misses a heartbeat that is so late
_SLACK_PER_REFRESH = 3
_SLACK_STEP_S = 0.5  # every node must check the signature of a heartbeat that differs from the last
_LONGEST_REST_S = 0.3


class _Spell:
    """A shortage outlasts its signs, or the work that it leaves out would come back and cause it again.

    Each time that this happens all the same, the next is held twice as long.
    """

    def __init__(self, has_begun: bool, now_s: float) -> None:
        self._hold_s = _SHORTEST_HOLD_S
        self._until_s = now_s + self._hold_s if has_begun else -math.inf

    def lasts(self, shows: bool, now_s: float) -> bool:
        if shows and now_s > self._until_s:
            has_relapsed = now_s < self._until_s + _RELAPSE_S
            self._hold_s = min(2 * self._hold_s, _LONGEST_HOLD_S) if has_relapsed else _SHORTEST_HOLD_S
        if shows:
            self._until_s = now_s + self._hold_s
        return now_s < self._until_s


class Pace:
    def __init__(self, starvation: Starvation, now_s: float) -> None:
        """It goes on from what its predecessor said."""
        self.shortage, self.slack_s = starvation.shortage, starvation.slack_s
        self._own = starvation.oversleeps
        self.late_share = 0.0  # of the nodes, which have lately been woken late at all
        self.is_slow = False  # this node: its tracker would leave it no time for heartbeats
        self.hold_s = 0.0  # for which the access point holds multicast back
        self.rests_until_s = -math.inf  # the tracker
        self._starved = _Spell(self.shortage >= Shortage.STARVED, now_s)
        self._severe = _Spell(self.shortage >= Shortage.SEVERE, now_s)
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
        """A starved or slow tracker's windows do not overlap, unless somebody is waiting for a stream."""
        return WINDOW_SLOTS if (self.is_starved or self.is_slow) and not has_candidates else REFRESH_SLOTS

    def refresh_begins(self, now_s: float) -> None:
        self.began_s = now_s

    def step(self, now_s: float) -> None:
        """A step has no clock, so the next shows how long a refresh took. A starved or slow tracker rests as long."""
        if self.began_s is None:
            return
        took_s, self.began_s = now_s - self.began_s, None
        if took_s < MOST_SLACK_S:  # or the node was paused
            self._refreshes.note(took_s, now_s)
        if self.is_starved or self.is_slow:
            self.rests_until_s = now_s + min(took_s, _LONGEST_REST_S)

    def review(self, members: Membership, now_s: float) -> None:
        """Before each heartbeat. No other is sent during a refresh, so followers are told to wait that out."""
        reports = [members.reports[node] for node in members.alive(now_s) & members.reports.keys()]
        late_s = median_low([report.late_ms / 1000 for report in reports] or [self._own.worst_s])
        self.late_share = sum(report.late_ms > 0 for report in reports) / max(len(reports), 1)
        is_severe = self._severe.lasts(late_s > _SEVERELY_LATE_S, now_s)
        self.shortage = Shortage(self._starved.lasts(late_s > LATE_S or is_severe, now_s) + is_severe)
        self._refreshes.forget_old(now_s)
        overrun_s = max(self._refreshes.worst_s - _HARMLESS_REFRESH_S, 0.0)
        slack_s = max(slack_for(late_s), _SLACK_STEP_S) * self.is_starved + _SLACK_PER_REFRESH * overrun_s
        self.slack_s = min(math.ceil((slack_s + self.hold_s) / _SLACK_STEP_S) * _SLACK_STEP_S, MOST_SLACK_S)
