"""Which plans a station adopts: only a higher epoch, and not a smaller rival's while its own coordinator lives."""

import math
from collections import deque
from collections.abc import Sequence

from msgspec.structs import replace

from micmesh.protocol.fitness import Standing
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Frame, Heartbeat, HighestEpoch, LastPlan, Outdated, ReplicaSet, Topic, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID, Plan, counter_of
from micmesh.protocol.security.vetting import FREE_COUNTER
from micmesh.protocol.starvation import Starvation
from micmesh.protocol.station import Note
from micmesh.protocol.timing import REPLICA_SET_EVERY_S

SILENCE_S = 0.7  # a coordinator unheard for this long has no more claim on its followers
_PROTEST_EVERY_S = 1.0
_REMIND_EVERY_S = 0.2


class PlanFollower:
    def __init__(self, link: Link, standing: Standing | None = None) -> None:
        self._link = link
        self._plans: deque[Plan] = deque(maxlen=32)
        self.newest: Plan | None = None
        self.following = 0  # how many nodes follow the newest plan's author
        self._most_following: dict[int, int] = {}  # by epoch, of the plans that it remembers
        self._protested_at_s = self._vouched_at_s = self._reminded_at_s = -math.inf
        self.heard_at_s = -math.inf  # when the newest plan's author last spoke
        self.gateway_heard_at_s: float | None = None  # when a gateway did, if one ever has
        self.attended_s = 0.0  # for how long, in all, gateways have been heard
        self.congestion_level = 0
        self._is_air_short = False
        self.starvation = Starvation()
        self.standing = standing or Standing()
        self.blind_from: int | None = None  # see `Heartbeat`
        self.missed_opening: int | None = None  # a meeting's first slot, if the last one's streams outlasted that
        link.listen(self, lazy=[Topic.HEARTBEATS], urgent=[Topic.NEWS])

    @property
    def silence_s(self) -> float:
        """After which the coordinator is taken for gone."""
        return SILENCE_S + self.starvation.slack_s

    @property
    def has_spare_air(self) -> bool:
        """Whether there is air for what only hedges against loss or lateness, such as a frame's second copy."""
        return not (self.congestion_level or self._is_air_short)

    @property
    def remembered(self) -> Sequence[Plan]:
        """Oldest first."""
        return self._plans

    @property
    def epochs(self) -> list[int]:
        """Of the plans that it remembers, oldest first."""
        return [plan.epoch for plan in self._plans]

    def at(self, slot: int) -> Plan | None:
        """The plan in force for a slot: the newest that has begun."""
        for plan in reversed(self._plans):
            if plan.from_slot <= slot:
                return plan
        return None

    def had_a_minority(self, plan: Plan) -> bool:
        """Whether at most half as many followed it as follow the newest, as on the smaller side of a split room."""
        return 0 < 2 * self._most_following.get(plan.epoch, 0) <= self.following

    def authorises(self, sender: int, frame: Frame) -> bool:
        """Whether a plan made that sender the stream's head or its partner, and gave it the frame's nodes."""
        for plan in reversed(self._plans):
            if plan.epoch == frame.epoch:
                for group in plan.published:
                    if group.stream == frame.stream and {*group.nodes}.issuperset(frame.nodes):
                        return sender == group.head or sender == plan.partner_of(group.head)
        return False

    def receive(self, heard: Heard) -> None:
        if isinstance(beat := heard.message, Heartbeat) and beat.plan.coordinator == heard.sender:
            self._consider(beat, heard.at_s)
            if self._link.me == GATEWAY_ID:
                self._vouch(heard.at_s)
        elif isinstance(heard.message, ReplicaSet):
            self.gateway_heard_at_s = heard.at_s
            self.attended_s += REPLICA_SET_EVERY_S

    def obey(self, beat: Heartbeat, at_s: float) -> None:
        """Takes a heartbeat unquestioned, as a coordinator takes its own."""
        self._append(beat.plan)
        self.following, self.congestion_level = beat.following, beat.congestion_level
        self._is_air_short = beat.is_air_short
        self._most_following[beat.plan.epoch] = max(beat.following, self._most_following.get(beat.plan.epoch, 0))
        self.heard_at_s, self.blind_from = max(self.heard_at_s, at_s), beat.blind_from
        self.starvation.hear(beat.shortage, beat.slack_ms / 1000, at_s)
        self.standing.hear(beat.best_handicap, at_s)

    def adopt(self, plan: Plan) -> None:
        """Takes a plan known from elsewhere, so that no lower epoch is followed again."""
        self._append(plan)

    def remind(self, now_s: float) -> None:
        """A gateway repeats the last plan while no coordinator is heard, for nodes that have just booted."""
        if self.newest and now_s > max(self.heard_at_s + self.silence_s, self._reminded_at_s + _REMIND_EVERY_S):
            self._reminded_at_s = now_s
            self._link.send(Topic.HEARTBEATS, LastPlan(self.newest))

    def _vouch(self, at_s: float) -> None:
        if self.newest and counter_of(self.newest.epoch) >= FREE_COUNTER and at_s - self._vouched_at_s > SILENCE_S:
            self._vouched_at_s = at_s
            self._link.send(Topic.HEARTBEATS, HighestEpoch(self.newest.epoch))

    def _append(self, plan: Plan) -> None:
        if self.newest is None or plan.epoch > self.newest.epoch:
            self._plans.append(plan)
            self.newest = plan
            self._most_following = {it: self._most_following.get(it, 0) for it in self.epochs}
            groups = {str(group.stream): list(group.nodes) for group in plan.published}
            heads = {str(group.stream): group.head for group in plan.published}
            roles = {"coordinator": plan.coordinator, "heads": heads, "pair": list(plan.pair)}
            self._link.emit(Note("plan", {"epoch": plan.epoch, "groups": groups, **roles}))

    def _consider(self, beat: Heartbeat, at_s: float) -> None:
        newest = self.newest
        leaderless = at_s - self.heard_at_s > self.silence_s
        if newest is None or beat.plan.epoch == newest.epoch:
            self.obey(beat, at_s)
        elif beat.plan.epoch > newest.epoch:
            if leaderless or beat.plan.coordinator == newest.coordinator or beat.following >= self.following:
                self.obey(beat, at_s)
        elif leaderless and at_s - self._protested_at_s > _PROTEST_EVERY_S:
            self._protested_at_s = at_s
            self._link.send(inbox_topic(beat.plan.coordinator), Outdated(self._bequest(newest, beat.plan)))

    def _bequest(self, own: Plan, heard: Plan) -> Plan:
        """A room that has rebooted and found its talkers anew need only outbid the gateway's epoch.

        If it inherited the old streams too, its logs would make their sound owed for all the time between.
        """
        known = {*heard.ended, *(group.stream for group in heard.published)}
        has_begun_anew = heard.published and known.isdisjoint(group.stream for group in own.published)
        return replace(own, groups=(), scores_db=(), pair=()) if self._link.me == GATEWAY_ID and has_begun_anew else own
