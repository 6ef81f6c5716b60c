"""The coordinator: finds the talkers in everyone's sketches, and is the only author of its plans."""

from collections import deque

from msgspec.structs import replace

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.talker_tracker import TalkerTracker
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from micmesh.node.coordinator.handover import Handover
from micmesh.node.coordinator.load_shedding import LoadShedder
from micmesh.node.coordinator.membership import Membership
from micmesh.node.coordinator.node_status import node_status_reports
from micmesh.protocol import grouping
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import (
    Closed,
    Heartbeat,
    Outdated,
    Rankings,
    Ready,
    Relabel,
    Sketches,
    Topic,
    Verdict,
    signal_topic,
)
from micmesh.protocol.plan import Group, Plan, next_serial
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.rate_control import RateController
from micmesh.protocol.send_schedule import BATCH_SLOTS
from micmesh.protocol.timesync.timekeeper import Timekeeper

_BEAT_EVERY_S = 2 * SLOT_S
_JAMMED_BEAT_EVERY_S = 0.027  # a jam drops whatever comes at the wrong time in a slot, and only a beat can end it
_NOTICE_SLOTS = 1  # from a plan's announcement to its start; a slot's frame is made two slots later still
_IMPROVE_EVERY_S = 6.0
_REPORT_EVERY_S = 2.0
_RANKED_NODES = 40  # so many that some are left on either side of a partition
_ENDED_REMEMBERED = _RELABELS_REMEMBERED = 12


class Coordinator:
    def __init__(
        self, link: Link, plans: PlanFollower, time: Timekeeper, snapshots: dict[int, bytes], now_s: float
    ) -> None:
        self._link = link
        self._plans = plans
        self._time = time
        self._members = Membership(now_s)
        self._rate_control = RateController(now_s, plans.congestion_level)
        self._load_shedder = LoadShedder(plans.newest, now_s)
        self._tracker = TalkerTracker(self._new_serial)
        self._handover = Handover(link, self._tracker, snapshots, now_s)
        self._serial = 0
        self._groups: dict[int, Group] = {}
        self._ended = deque[int](maxlen=_ENDED_REMEMBERED)
        self._ready: set[tuple[int, int]] = set()
        self._relabelled = deque[int](maxlen=_RELABELS_REMEMBERED)
        self._outbid = True  # whether a new plan is due even if the groups stay as they are
        self._has_new_scores = False
        self._news = 0  # how many more beats must wake their hearers
        self._tracked_slot = 0
        self._beat_at_s = self._improve_at_s = self._report_at_s = now_s
        self.following = 0
        if plans.newest:
            self._inherit(plans.newest, now_s)

    def receive(self, heard: Heard) -> None:
        if self._time.locked:
            self._members.note(heard)
            self._load_shedder.note(heard)
            self._rate_control.note(heard, self._time.room_s(heard.at_s))
        match heard.message:
            case Sketches(first_slot=first_slot, sketches=sketches):
                for slot, sketch in enumerate(sketches, first_slot):
                    self._tracker.add(heard.sender, slot, sketch)
            case Heartbeat(plan=plan) | Outdated(plan=plan):
                self._inherit(plan, heard.at_s)
            case Ready(stream=stream):
                self._ready.add((stream, heard.sender))
            case Closed(stream=stream):
                self._tracker.relabel({stream: self._new_serial()} if stream in self._tracker.talkers else {})
                self._handover.orphaned_since_s.pop(stream, None)
            case Relabel(number=number) as relabel if number not in self._relabelled:
                self._relabelled.append(number)
                self._relabel(relabel.verdict, relabel.stream, relabel.other)

    def step(self, now_s: float) -> float:
        slot = int(self._time.room_s(now_s) / SLOT_S) if self._time.locked else 0
        self.following = self._members.following(self._link.me, now_s)
        self._rate_control.update(now_s, self._plans.gateway_heard_at_s)
        if self._plans.newest and self._load_shedder.update(self._plans.newest, now_s):
            self._improve_at_s = now_s
        self._members.jammed = self._rate_control.needed > 0
        self._handover.adopt(slot - BATCH_SLOTS - REFRESH_SLOTS, self._time.locked, now_s)
        self._replan(slot, now_s)
        if now_s >= self._beat_at_s or self._rate_control.level > self._plans.congestion_level:
            self._beat(now_s)
            self._handover.broadcast(self._groups, now_s)
            self._handover.ask(self._members, now_s)
            self._report_status(now_s)
            return now_s  # sends all that before the tracker's long work
        if (sketched_slot := slot - BATCH_SLOTS) >= self._tracked_slot + REFRESH_SLOTS:
            self._tracked_slot = max(self._tracked_slot + REFRESH_SLOTS, sketched_slot - REFRESH_SLOTS)
            if not self._handover.orphaned_since_s:  # or their talkers would be found again, under other ids
                self._refresh(now_s)
            return now_s
        refresh_at_s = self._time.local_s((self._tracked_slot + REFRESH_SLOTS + BATCH_SLOTS + 0.01) * SLOT_S)
        return min(self._beat_at_s, refresh_at_s) if self._time.locked else self._beat_at_s

    def resign(self) -> None:
        self._link.listen(self)

    def _refresh(self, now_s: float) -> None:
        doubts = self._tracker.doubts
        self._tracker.refresh(self._tracked_slot)
        heard = [stream for stream, it in self._tracker.talkers.items() if it.last_heard_slot == self._tracked_slot]
        self._handover.tell_heads(stream for stream in heard if stream in self._groups)
        self._has_new_scores = True
        for stream in self._tracker.moved & self._groups.keys():
            self._groups[stream] = replace(self._groups[stream], moves=(self._groups[stream].moves + 1) % 256)
            self._outbid = True
        if self._tracker.doubts != doubts:
            self._beat_at_s = now_s

    def _relabel(self, verdict: Verdict, stream: int, other: int | None) -> None:
        """The gateway has heard whose voice a stream carries."""
        live = self._tracker.talkers.keys() & self._groups.keys()
        if stream not in live:
            return
        if verdict in (Verdict.STRANGER, Verdict.NOBODY):
            self._tracker.relabel({stream: self._new_serial() if verdict is Verdict.STRANGER else None})
            if stream in self._tracker.talkers:  # it was only borrowed, and is back with its talker
                self._groups[stream], self._outbid = _moved(self._groups[stream], self._groups[stream]), True
                self._handover.tell_heads([stream])
        elif other is not None and other in live - {stream}:
            moving = {stream: other, other: stream if verdict is Verdict.SWAPPED else None}
            self._tracker.relabel(moving)
            # The groups always swap: a duplicate that was only borrowed lives on, and may not share its nodes.
            here, there = self._groups[stream], self._groups[other]
            self._groups |= {stream: _moved(here, there), other: _moved(there, here)}
            self._handover.tell_heads(new for new in moving.values() if new is not None)
            self._outbid = True

    def _new_serial(self) -> int:
        self._serial = next_serial(self._serial, self._link.me, self._link.boot)
        return self._serial

    def _inherit(self, plan: Plan, now_s: float) -> None:
        """Takes over the streams of a predecessor or a weaker rival, and outbids its epoch."""
        if plan.epoch > (self._plans.newest.epoch if self._plans.newest else 0):
            self._outbid = True
        self._serial = max(self._serial, plan.epoch)
        self._ended.extend(stream for stream in plan.ended if stream not in {*self._ended, *self._groups})
        taken = {node for group in self._groups.values() for node in group.nodes}
        for group in plan.groups:
            if group.stream not in self._groups and group.stream not in self._ended:
                clashes = not taken.isdisjoint(group.nodes)
                self._groups[group.stream] = Group(group.stream, group.born_slot, (), None) if clashes else group
                self._handover.orphaned_since_s[group.stream] = now_s
                self._outbid = True

    def _replan(self, slot: int, now_s: float) -> None:
        groups = self._follow_talkers(slot + _NOTICE_SLOTS)
        if self._members.is_taken(now_s):
            situation = self._situation(now_s)
            if now_s >= self._improve_at_s:
                groups, self._improve_at_s = grouping.improve(groups, situation), now_s + 1
            elif self._has_new_scores:
                groups = grouping.follow(groups, situation)
            groups, self._has_new_scores = grouping.mend(groups, situation), False
        if self._outbid or groups != tuple(self._groups.values()):
            self._publish(groups, slot + _NOTICE_SLOTS, now_s)

    def _follow_talkers(self, from_slot: int) -> tuple[Group, ...]:
        """The groups as they are, less those of talkers who have gone, plus empty ones for talkers just found."""
        talkers, orphaned = self._tracker.talkers, self._handover.orphaned_since_s
        kept = [group for stream, group in self._groups.items() if stream in talkers or stream in orphaned]
        leads = {
            stream: from_slot - it.first_heard_slot for stream, it in talkers.items() if stream not in self._groups
        }
        return (
            *kept,
            *(Group(it, from_slot, (), None, lead_slots=min(max(lead, 0), 255)) for it, lead in leads.items()),
        )

    def _situation(self, now_s: float) -> grouping.Situation:
        scores_db = {stream: talker.scores for stream, talker in self._tracker.talkers.items()}
        for stream in self._handover.orphaned_since_s:
            scores_db[stream] = dict.fromkeys(self._groups[stream].nodes, 0.0)
        usable = self._members.alive(now_s) - self._tracker.faulty - {self._link.me}
        if len(usable) < 3 * len(scores_db):  # tracking would delay this node's signal, but it cannot be spared
            usable |= {self._link.me} - self._tracker.faulty
        unsteady = {node for node, report in self._members.reports.items() if not report.steady}
        return grouping.Situation(scores_db, usable, self._ready, unsteady, self._load_shedder.limits)

    def _publish(self, groups: tuple[Group, ...], from_slot: int, now_s: float) -> None:
        before, self._groups = self._groups, {group.stream: group for group in groups}
        begun, ended = self._groups.keys() - before.keys(), before.keys() - self._groups.keys()
        self._ended += ended
        self._handover.follow(begun, ended)
        self._ready &= {(group.stream, group.standby) for group in groups}
        plan = Plan(self._new_serial(), from_slot, self._link.me, groups, tuple(self._ended))
        self._plans.adopt(plan)
        self._rate_control.follow(plan)
        self._link.listen(self, lazy=[Topic.SKETCHES, *map(signal_topic, plan.senders)])
        self._outbid, self._news = False, 3
        self._beat_at_s = now_s
        self._improve_at_s = now_s + _IMPROVE_EVERY_S

    def _beat(self, now_s: float) -> None:
        """A new plan is announced three times, further apart than a spell of loss, before it begins."""
        assert self._plans.newest
        beat = Heartbeat(self._plans.newest, self.following, self._rate_control.level, self._tracker.doubts)
        is_news = self._news or beat.congestion_level != self._plans.congestion_level
        self._plans.obey(beat, now_s)
        self._link.send(Topic.NEWS if is_news else Topic.HEARTBEATS, beat)
        self._news = max(self._news - 1, 0)
        every_s = SLOT_S if self._news else _BEAT_EVERY_S
        self._beat_at_s = now_s + (_JAMMED_BEAT_EVERY_S if self._rate_control.is_jammed else every_s)

    def _report_status(self, now_s: float) -> None:
        if now_s >= self._report_at_s:
            self._report_at_s = now_s + _REPORT_EVERY_S
            for report in node_status_reports(self._members, self._tracker, now_s):
                self._link.send(Topic.REPORTS, report)
            rankings = {stream: talker.ranking[:_RANKED_NODES] for stream, talker in self._tracker.talkers.items()}
            self._link.send(Topic.REPORTS, Rankings(rankings))


def _moved(group: Group, place: Group) -> Group:
    """A stream on the nodes that served another."""
    return replace(group, nodes=place.nodes, head=place.head, standby=place.standby, moves=(group.moves + 1) % 256)
