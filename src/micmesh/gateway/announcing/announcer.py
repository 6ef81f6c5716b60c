"""Paces a leader's announcements, puts them on the air, and polls the keepers while their answer is awaited."""

import math

from micmesh.gateway.announcing.waits import LeaseWaits
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover.lease import Lease
from micmesh.gateway.replication.replica_set import ReplicaSetManager
from micmesh.gateway.replication.replicator import Replicator
from micmesh.protocol.messages import Part, Progress, ReplicaSet, Topic
from micmesh.protocol.parts import parts_of
from micmesh.protocol.timing import REPLICA_SET_EVERY_S

_HURRIED_S = 0.05  # between announcements, while something waits for one to be heard
_SHARED_S = 0.12  # likewise, while only streams of the past do
_NEWS_EVERY_S = 0.09
_UNCONFIRMED = 4  # announcements in a row
_APART_S = 0.04
_MOST_APART = 8  # more would take too much of a lease


class Announcer:
    def __init__(
        self,
        context: GatewayContext,
        term: int,
        lease: Lease,
        waits: LeaseWaits,
        keepers: ReplicaSetManager,
        replicator: Replicator,
    ) -> None:
        self.last = ReplicaSet(term, 0, (), progress=Progress(at=-math.inf))
        self.unanswered_since_s = math.inf  # it has polled its keepers since then
        self._context = context
        self._lease = lease
        self._waits = waits
        self._keepers = keepers
        self._replicator = replicator
        self._parts: list[tuple[Topic, Part]] = []  # of the last announcement, yet to be sent
        self._part_at_s = -math.inf

    @property
    def has_parts_left(self) -> bool:
        return bool(self._parts)

    def due_at_s(self, now_s: float) -> float:
        """Returns when to send the next part, or else the next announcement."""
        if self._parts:
            return self._part_at_s
        waits = self._waits
        every_s = _NEWS_EVERY_S if self._keepers.is_news(now_s) else REPLICA_SET_EVERY_S
        if waits.is_held_up_in_a_jam(now_s):
            every_s = 0 if waits.can_move_a_full_window(self.last, now_s) else _NEWS_EVERY_S
        if waits.is_waiting(now_s) and not self._lease.has_lapsed(now_s):
            hurried_s = 0 if waits.can_move_a_full_window(self.last, now_s) else _HURRIED_S
            hurried_s = _SHARED_S if waits.only_the_past_waits(now_s) else hurried_s
            every_s = min(every_s, max(hurried_s, self._context.budget.rtt.timeout_s))
        return max(self.last.progress.at + every_s, self._part_at_s)

    def send(self, announcement: ReplicaSet, now_s: float) -> None:
        """Only news wakes the whole room. Keepers hear the rest with the next frames, or when they are polled.

        In a full queue each part would have the next one dropped. So while none gets through, they go apart.
        """
        is_news = self._keepers.is_news(now_s) or announcement.wants_air != self.last.wants_air
        topic = Topic.NEWS if is_news else Topic.HEARTBEATS
        self.last = announcement
        is_stalled = announcement.number > self._lease.kept.number + _UNCONFIRMED
        if is_stalled and 1 < len(parts := parts_of(announcement, announcement.number)) <= _MOST_APART:
            self._parts = [(topic, part) for part in parts]
            self.send_a_part(now_s)
        else:
            self._context.link.send(topic, announcement)
        self._lease.announced(announcement)

    def send_a_part(self, now_s: float) -> None:
        self._context.link.send(*self._parts.pop())
        self._part_at_s = now_s + _APART_S
        if not self._parts and self._waits.is_waiting(now_s):
            self._replicator.poll(now_s)

    def needs_an_answer(self, now_s: float) -> bool:
        return self._waits.is_waiting(now_s) or self._waits.needs_keepers(self.last, now_s)

    def poll_if_needed(self, now_s: float) -> None:
        if self.needs_an_answer(now_s):
            self._replicator.poll(now_s)
            self.unanswered_since_s = min(self.unanswered_since_s, now_s)
        else:
            self.unanswered_since_s = math.inf

    def note_an_answer(self) -> None:
        self.unanswered_since_s = math.inf

    def unheard_for_s(self, now_s: float) -> float:
        """Returns for how long it has heard nodes, and not one has answered its polls."""
        return min(now_s - self.unanswered_since_s, self._context.received.channel.hearing_for_s(now_s))
