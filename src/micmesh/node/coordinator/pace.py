"""How a coordinator judges its room's want of processor time, and paces its own tracker."""

import math
from collections.abc import Collection
from statistics import median_low

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.node.coordinator.membership import Membership
from micmesh.protocol.messages.groups import Shortage
from micmesh.protocol.room_wait import RoomWait
from micmesh.protocol.send_schedule import BATCH_SLOTS, STARVED_BATCHES
from micmesh.protocol.starvation import LATE_S, MOST_SLACK_S, RecentWorst, Starvation, slack_for

_SEVERELY_LATE_S = 0.035  # no head could be on time
_BARELY_LATE_S, _TOO_LATE_TO_SEND_S = 0.004, 0.02
_LATE_TO_SKETCH_S, _TOO_LATE_TO_SKETCH_S = 0.018, 0.045
_SEVERELY_LATE_SPARES_S = 0.07  # keepers and requests for the past then wait too, and frames come late
_SURGE_S = 6.0  # for which a boot, or the death of a head, shows in their reports
_SETTLED_S = 3.5  # a report tells of the last 3 s
_SHORTEST_HOLD_S, _LONGEST_HOLD_S, _RELAPSE_S = 5.0, 40.0, 10.0
_LONGEST_SEVERE_HOLD_S = 20.0  # nothing is filtered in it, and streams must be sound again within 30 s
_HARMLESS_REFRESH_S = 0.25  # no follower misses a heartbeat that is so late
_SLACK_PER_REFRESH = 3
_SLACK_STEP_S = 0.5  # every node must check the signature of a heartbeat that differs from the last
_LONGEST_REST_S = 0.3


class _Spell:
    """A shortage outlasts its signs, or the work that it leaves out would come back and cause it again.

    Each time that this happens all the same, the next is held twice as long.
    """

    def __init__(self, has_begun: bool, now_s: float, longest_s: float) -> None:
        self._longest_s = longest_s
        self._hold_s = _SHORTEST_HOLD_S
        self._until_s = now_s + self._hold_s if has_begun else -math.inf

    def lasts(self, shows: bool, now_s: float) -> bool:
        if shows and now_s > self._until_s:
            has_relapsed = now_s < self._until_s + _RELAPSE_S
            self._hold_s = min(2 * self._hold_s, self._longest_s) if has_relapsed else _SHORTEST_HOLD_S
        if shows:
            self._until_s = now_s + self._hold_s
        return now_s < self._until_s


class Pace:
    def __init__(self, starvation: Starvation, now_s: float) -> None:
        """It goes on from what its predecessor said."""
        self.shortage, self.slack_s = starvation.shortage, starvation.slack_s
        self._own = starvation.oversleeps
        self.strain = 0.0  # from 1 on, signals or sketches are too late for all the room's economies
        self.senders_slack_s = math.inf  # by their own lateness: every frame is degraded until a lone head is missed
        self.must_economise = False  # a shortage then ends only once most nodes are quite on time
        self.is_slow = False  # this node: its tracker would leave it no time for heartbeats
        self.hold_s = 0.0  # for which the access point holds multicast back
        self.room = RoomWait()
        self.rests_until_s = -math.inf  # the tracker
        self._starved = _Spell(self.shortage >= Shortage.STARVED, now_s, _LONGEST_HOLD_S)
        self._severe = _Spell(self.shortage >= Shortage.SEVERE, now_s, _LONGEST_SEVERE_HOLD_S)
        self._spares_coped_at_s = now_s
        self._sends_since_s: dict[int, float] = {}
        self._refreshes = RecentWorst()
        self.began_s: float | None = None  # the refresh of the last step

    @property
    def is_starved(self) -> bool:
        return bool(self.shortage)

    @property
    def lag_slots(self) -> int:
        """After which a slot's sketches have come."""
        batched_slots = BATCH_SLOTS * STARVED_BATCHES + 1 if self.is_starved else BATCH_SLOTS
        return batched_slots + math.ceil(self.hold_s / SLOT_S) + round(self.room.wait_s / SLOT_S)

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

    def review(self, members: Membership, now_s: float, senders: Collection[int] = ()) -> None:
        """Before each heartbeat. No other is sent during a refresh, so followers are told to wait that out."""
        lates_s = {it: members.reports[it].late_ms / 1000 for it in members.alive(now_s) & members.reports.keys()}
        late_s = median_low([*lates_s.values()] or [self._own.worst_s])
        # Senders may be given a processor first, but a new one still tells of its time as a spare.
        self._sends_since_s = {node: self._sends_since_s.get(node, now_s) for node in senders}
        settled = [node for node, since_s in self._sends_since_s.items() if now_s > since_s + _SETTLED_S]
        senders_late_s = median_low([lates_s[node] for node in settled if node in lates_s] or [0.0])
        senders_late_s = min(senders_late_s, late_s)
        are_punctual = 2 * len(settled) > len(senders) and senders_late_s <= LATE_S
        self.senders_slack_s = (
            slack_for(senders_late_s) if are_punctual and self.is_starved and not self.hold_s else math.inf
        )
        self.strain = max(senders_late_s / _TOO_LATE_TO_SEND_S, late_s / _TOO_LATE_TO_SKETCH_S)
        if late_s <= _SEVERELY_LATE_SPARES_S:
            self._spares_coped_at_s = now_s
        are_spares_swamped = now_s > self._spares_coped_at_s + _SURGE_S
        is_severe = self._severe.lasts(senders_late_s > _SEVERELY_LATE_S or are_spares_swamped, now_s)
        is_starved = senders_late_s > LATE_S or late_s > _LATE_TO_SKETCH_S or is_severe
        is_starved |= self.is_starved and self.must_economise and late_s > _BARELY_LATE_S
        self.shortage = Shortage(self._starved.lasts(is_starved, now_s) + is_severe)
        self._refreshes.forget_old(now_s)
        overrun_s = max(self._refreshes.worst_s - _HARMLESS_REFRESH_S, 0.0)
        slack_s = max(slack_for(late_s), _SLACK_STEP_S) * self.is_starved + _SLACK_PER_REFRESH * overrun_s
        self.slack_s = min(math.ceil((slack_s + self.hold_s) / _SLACK_STEP_S) * _SLACK_STEP_S, MOST_SLACK_S)
