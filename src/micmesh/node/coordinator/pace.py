"""How a coordinator paces its own tracker, and how much longer a late room's stations wait for each other."""

import math

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.node.coordinator.lateness import Lateness
from micmesh.protocol.room_wait import RoomWait
from micmesh.protocol.send_schedule import BATCH_SLOTS, STARVED_BATCHES
from micmesh.protocol.starvation import LATE_S, MOST_SLACK_S, RecentWorst, Starvation, slack_for

_HARMLESS_REFRESH_S = 0.25  # no follower misses a heartbeat that is so late
_SLACK_PER_REFRESH = 3
_SLACK_STEP_S = 0.5  # every node must check the signature of a heartbeat that differs from the last
_LONGEST_REST_S = 0.3
_BUSY_LOAD, _SURVEY_S = 0.3, 0.75


class Pace:
    def __init__(self, starvation: Starvation) -> None:
        """It goes on from what its predecessor said."""
        self.is_starved, self.slack_s = starvation.is_room_starved, starvation.slack_s
        self.senders_slack_s = math.inf  # by their own lateness: every frame is degraded until a lone head is missed
        self.is_slow = False  # this node: its tracker would leave it no time for heartbeats
        self.hold_s = 0.0  # for which the access point holds multicast back
        self.room = RoomWait()
        self.rests_until_s = -math.inf  # the tracker
        self._refreshes, self._lateness = RecentWorst(), RecentWorst()
        self.began_s: float | None = None  # the refresh of the last step

    @property
    def lag_slots(self) -> int:
        """After which a slot's sketches have come."""
        batched_slots = BATCH_SLOTS * STARVED_BATCHES + 1 if self.is_starved else BATCH_SLOTS
        return batched_slots + math.ceil(self.hold_s / SLOT_S) + round(self.room.wait_s / SLOT_S)

    def stride_slots(self, has_candidates: bool) -> int:
        """A starved or slow tracker's windows do not overlap, unless somebody is waiting for a stream."""
        return WINDOW_SLOTS if (self.is_starved or self.is_slow) and not has_candidates else REFRESH_SLOTS

    def expect_a_survey(self, load: float, now_s: float) -> None:
        """The survey of cards is the longest refresh. On a busy machine it would pass for the coordinator's death."""
        if load > _BUSY_LOAD:
            self._refreshes.note(_SURVEY_S, now_s)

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

    def review(self, lateness: Lateness, now_s: float) -> None:
        """Before each heartbeat. No other is sent during a refresh, so followers are told to wait that out."""
        is_late = self.is_starved or lateness.is_late
        are_punctual = lateness.knows_the_senders and lateness.senders_s <= LATE_S
        self.senders_slack_s = math.inf
        if are_punctual and is_late and not self.hold_s:
            self.senders_slack_s = slack_for(lateness.senders_s)
        self._refreshes.forget_old(now_s)
        self._lateness.forget_old(now_s)
        self._lateness.note(lateness.nodes_s, now_s)
        overrun_s = max(self._refreshes.worst_s - _HARMLESS_REFRESH_S, 0.0)
        slack_s = max(slack_for(self._lateness.worst_s), _SLACK_STEP_S) * is_late + _SLACK_PER_REFRESH * overrun_s
        self.slack_s = min(math.ceil((slack_s + self.hold_s) / _SLACK_STEP_S) * _SLACK_STEP_S, MOST_SLACK_S)
