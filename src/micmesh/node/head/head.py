"""The head of a group: filters its members' signals and the other groups', guards the result, and emits frames."""

import math
from collections.abc import Mapping
from dataclasses import replace
from random import Random

from micmesh.dsp.codec import NoiseFloor
from micmesh.dsp.mwf.desk import DeskFeed
from micmesh.dsp.mwf.estimate import GROUP_MIC, Channel, Estimate
from micmesh.dsp.mwf.network import Network, trained_weights
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import SLOT_S, Samples
from micmesh.dsp.tracking.snapshot import is_of_a_holder, paths_in
from micmesh.node.head.assignment import Assignment, assignment_of
from micmesh.node.head.clear import ClearEmitter
from micmesh.node.head.emitter import Emitter
from micmesh.node.head.group_fusion import GroupFuser
from micmesh.node.head.jitter_buffer import JitterBuffer, channel_of
from micmesh.node.head.overload import OverloadDetector
from micmesh.node.head.voice_reporter import VoiceReporter
from micmesh.node.head.waiting import WaitingStreams
from micmesh.node.head.weight_reporter import WeightReporter
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import (
    ClearWanted,
    FrameRequest,
    GroupSignalsRequest,
    GuessReport,
    Message,
    Overloaded,
    Topic,
    group_source,
    inbox_topic,
)
from micmesh.protocol.plan import Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.rate_control import BITRATE_PROFILES
from micmesh.protocol.send_schedule import by_rank, group_offsets_s, signal_offsets_s
from micmesh.protocol.station import Note
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.protocol.timing import HAND_OVER_S, HEAD_DUE_S, HEAD_STALE_S

_COMPLAIN_EVERY_S = 0.25
_FEW_LACKING = 3


class Head:
    """Lives while its node is head or standby head of a stream, and keeps what it learned through every plan."""

    def __init__(
        self,
        link: Link,
        plans: PlanFollower,
        time: Timekeeper,
        snapshots: Mapping[int, bytes],
        settings: NodeSettings,
        floor: NoiseFloor,
    ) -> None:
        self._link = link
        link.listen(self, lazy=[Topic.PATHS, Topic.CLEAR_WANTED])
        self._plans = plans
        self._time = time
        self._snapshots = snapshots
        self._jitter_buffer = JitterBuffer(link)
        self._danse, self._are_filtered = settings.danse, settings.reports_weights
        self._separator = Separator(Network(trained_weights(self._danse)))
        self._fuser = GroupFuser(link, plans, self._jitter_buffer, self._separator)
        self._feed = DeskFeed(self._separator)
        self._waiting = WaitingStreams()
        self._emitter = Emitter(link, plans, time, settings, self._jitter_buffer, self._separator, floor)
        self._clear = ClearEmitter(link, self._separator)
        self._voices = VoiceReporter()
        self._weights = WeightReporter(self._separator, settings.reports_weights)
        self._own: dict[int, Samples] = {}
        self._plan: Plan | None = None
        self._assignment = Assignment()
        self._awaited: dict[int | None, list[int]] = {}  # by the depth to which groups send
        self._pushed_slot: int | None = None
        self._tuned_epoch = -1
        self._handed_slot = 0
        self._speaking: set[int] = set()  # in a pair: the references whose talkers spoke in the last frame
        self.overload = OverloadDetector(Random(link.boot))
        self._light = False
        self._rearranged = False  # in the last slot: that takes time, so it says little about the head's speed
        self._began_s = self._complained_s = 0.0
        self._due_s: float | None = None  # when the slot that was filtered in the last step had to be done

    def hear(self, slot: int, block: Samples) -> None:
        self._own[slot] = block

    def receive(self, heard: Heard) -> None:
        if isinstance(wanted := heard.message, FrameRequest):
            crossed = self._due_s is not None and wanted.slot + 1 == self._pushed_slot  # asked while it was being made
            if not crossed:
                self._emitter.send_again(wanted)
                self._clear.send_again(wanted)
            self._emitter.cover(wanted)
        elif isinstance(wanted, GroupSignalsRequest):
            self._fuser.send_again(wanted.slots, self._time.room_s(heard.at_s))
        elif isinstance(wanted, GuessReport):
            self._emitter.hear(wanted, heard.sender)
        elif isinstance(wanted, ClearWanted):
            self._clear.hear_wish(wanted, self._time.room_s(heard.at_s))
        else:
            self._jitter_buffer.receive(heard, self._time.room_s(heard.at_s))

    def step(self, now_s: float) -> float:
        room_s = self._time.room_s(now_s)
        self._tune()
        self._shed(room_s)
        self._complain(room_s)
        is_short = self._plans.congestion_level or self._plans.starvation.is_room_starved
        if self._clear.deliver(room_s, can_spare=self.overload.can_spare(room_s) and not is_short):
            return now_s
        if self._own:
            slot = min(self._own)
            sent_bytes = self._link.sent_bytes
            look_at_s = self._wait(slot, room_s)
            if self._danse and self._link.sent_bytes > sent_bytes:
                return now_s  # other heads are waiting for the fused signal
            if look_at_s is not None:
                return now_s if self._voices.work() else self._time.local_s(look_at_s)
            self._filter(slot, self._own.pop(slot))
            self._began_s, self._due_s = room_s, (slot + 1) * SLOT_S + HEAD_DUE_S
            return now_s  # the frames go out before the filter learns from them
        if not self.overload.is_resting(room_s):
            self._weights.measure()
            self._separator.learn()
            self._clear.learn()
            self._fuser.learn()
            self._aim()
        return now_s if self._voices.work() else math.inf

    def take_voice_reports(self) -> list[Message]:
        """For the coordinator: how its talkers sound, which streams are to end, and which references have died.

        And for the members: the filters' weights.
        """
        others, self._emitter.reports = self._emitter.reports, []
        return [*self._voices.take(), *others, *self._weights.take(self._clear.is_wanted)]

    def take_activity(self) -> list[tuple[int, int, int]]:
        """The stream, slot and `active_percent` of each frame that it has judged, even if it could not send it."""
        judged, self._emitter.judged = self._emitter.judged, []
        return judged

    def resign(self) -> None:
        self._link.listen(self)
        self._jitter_buffer.tune({})

    def _shed(self, room_s: float) -> None:
        """Goes light if it is slow. Drops the slots that it is too late for, and all of them while it rests."""
        self.overload.note_shortage(self._plans.starvation.is_room_starved)
        if self._due_s is not None and not self._rearranged:
            if self._plans.starvation.is_room_starved:  # it may be woken first, and still share its processor
                self.overload.overslept()
            self.overload.worked(room_s - self._began_s, room_s)
            self._jitter_buffer.worked(room_s - self._began_s)
        if self._light != self.overload.is_light(room_s):
            self._light, self._plan = not self._light, None
            self._link.emit(Note("light", {"on": self._light}))
        stale = [slot for slot in self._own if room_s > (slot + 1) * SLOT_S + HEAD_STALE_S]
        misses = len(stale) + (self._due_s is not None and room_s > self._due_s and not self._rearranged)
        if misses and not self.overload.is_resting(room_s):
            self.overload.missed(misses, room_s)
            if self.overload.is_resting(room_s):
                self._link.emit(Note("rest", {"streams": [str(group.stream) for group in self._assignment.emits]}))
        elif self._due_s is not None:
            self.overload.kept_up()
        self._due_s = None
        for slot in [*self._own] if self.overload.is_resting(room_s) else stale:
            del self._own[slot]
            self._jitter_buffer.move_on(slot, repairs=0)

    def _complain(self, room_s: float) -> None:
        if room_s <= self._complained_s + _COMPLAIN_EVERY_S or not (plan := self._plans.newest):
            return
        level, gives_up = self.overload.level(room_s), self.overload.gives_up(room_s)
        if level or gives_up or (plan.pair and not self.overload.can_spare(room_s)):
            self._complained_s = room_s
            self._link.send(inbox_topic(plan.coordinator), Overloaded(level, gives_up))

    def _tune(self) -> None:
        """Listens for a coming plan's signals as soon as it is known."""
        newest = self._plans.newest
        if newest and newest.epoch != self._tuned_epoch:
            self.overload.set_competitors(len(newest.filterers) + len(newest.senders))
            nodes = {*self._assignment.nodes, *self._assignment_in(newest).nodes}
            turns_s = {group_source(it): at_s for it, at_s in group_offsets_s(newest).items()}
            turns_s |= signal_offsets_s(newest)
            self._jitter_buffer.tune({node: turns_s.get(node, 0.0) for node in nodes})
            self._tuned_epoch = newest.epoch

    def _wait(self, slot: int, room_s: float) -> float | None:
        nodes = self._awaited_nodes()
        vital = {*(group.reference for group in self._assignment.emits), *self._speaking}
        starvation = self._plans.starvation
        self._jitter_buffer.stall_s = starvation.oversleeps.worst_s if starvation.is_late else 0.0
        look_at_s = self._jitter_buffer.wait(slot, nodes, vital, room_s, self._speaking)
        if self._plan and (partner := self._plan.partner_of(self._link.me)) is not None and slot > self._handed_slot:
            hand_over_at_s = (slot + 1) * SLOT_S + HAND_OVER_S + self._jitter_buffer.room_wait_s
            if look_at_s is not None and room_s < hand_over_at_s:
                look_at_s = min(look_at_s, hand_over_at_s + 1e-4)
            else:
                self._hand_over(partner, slot, nodes)
        if self._danse and (due_s := self._fuser.send(slot, self._own[slot][0], room_s)):
            return min(due_s, look_at_s or due_s)
        return look_at_s

    def _awaited_nodes(self) -> list[int]:
        """Returns those of its nodes that send at the present level of congestion, most needed first."""
        if not self._plan:
            return []
        depth = BITRATE_PROFILES[self._plans.congestion_level].depth
        if depth not in self._awaited:
            sending = by_rank(self._plan, depth)
            self._awaited[depth] = [source for source in self._assignment.nodes if channel_of(source)[0] in sending]
        return self._awaited[depth]

    def _hand_over(self, partner: int, slot: int, nodes: list[int]) -> None:
        """Asks for the frames that it may lack the signals for. A node in a spell of loss can still be heard."""
        self._handed_slot = slot
        if self._plans.starvation.is_starved or self._jitter_buffer.meets_a_queue:
            return  # the signals are late for the partner too, and more frames would make them later
        lacking = {node for node in nodes if self._jitter_buffer.missing(node, slot)}
        for group in self._assignment.emits if lacking else ():
            is_thin = len(lacking) > _FEW_LACKING and group.reference in self._speaking
            if (is_thin or group.reference in lacking) and not group.is_candidate:
                self._link.send(inbox_topic(partner), FrameRequest(group.stream, slot - 1))

    def _filter(self, slot: int, own: Samples) -> None:
        """The block of one slot completes the frame of the slot before."""
        plan = self._plans.at(slot - 1)
        if plan is None or not self._assignment.nodes + self._assignment.emits:
            plan = self._plans.newest  # not yet on duty: start early, so that the first frame has a whole window
        if plan is None:
            return
        if self._link.me in plan.outside_heads:  # if it has a microphone, that is faulty
            own = own[:0]
        self._rearranged = plan is not self._plan
        if self._rearranged:
            self._arrange(plan, microphones=len(own))
        if self._pushed_slot is not None and slot > self._pushed_slot + 1:
            self._feed.skip(slot - self._pushed_slot - 1)
            self._waiting.skip()
        self._pushed_slot = slot

        blocks = self._blocks(slot) | {(self._link.me, microphone): block for microphone, block in enumerate(own)}
        repaired = self._blocks(slot - 1)
        estimates = self._feed.push(blocks, repaired) | self._waiting.push(blocks, repaired)
        self._jitter_buffer.move_on(slot, BITRATE_PROFILES[self._plans.congestion_level].repairs)
        self._emitter.move_on(slot, bool(self._speaking))
        if self._danse:
            self._fuser.take(slot, estimates)
            estimates = {track: self._naming_members(estimate) for track, estimate in estimates.items()}
        self._speaking = {
            it.reference for it in self._assignment.groups if plan.pair and estimates[it.track].active >= 0.5
        }
        self._voices.push(slot - 1, self._assignment, estimates)
        self._weights.push(plan, self._assignment, estimates)
        if plan.from_slot < slot:
            self._emitter.deliver(plan, slot - 1, estimates, self.overload.on_probation)
            self._clear.take(slot - 1, self._assignment.emits, estimates, self._emitter.sent(slot - 1))

    def _blocks(self, slot: int) -> dict[Channel, Samples]:
        blocks = self._jitter_buffer.take(slot, [group.reference for group in self._assignment.groups])
        return {channel: blocks[channel] for channel in map(channel_of, self._assignment.nodes) if channel in blocks}

    def _naming_members(self, estimate: Estimate) -> Estimate:
        """A frame names every node that shaped it, through another group's fused signal too."""
        fused = (self._jitter_buffer.members(node) for node, microphone in estimate.channels if microphone == GROUP_MIC)
        members = {(node, 0) for nodes in fused for node in nodes if node in self._link.keys.public_keys}
        return replace(estimate, channels=tuple(sorted({*estimate.channels, *members})))

    def _arrange(self, plan: Plan, microphones: int) -> None:
        me = self._link.me
        self._plan, self._assignment, self._tuned_epoch = plan, self._assignment_in(plan), -1
        self._awaited.clear()
        self._emitter.arrange(plan, self._assignment)
        self._jitter_buffer.serves_all = me in plan.pair
        self._feed.arrange(*plan.feed)
        self._waiting.arrange(self._assignment.groups)
        if wanted := [group.place for group in self._assignment.groups]:
            channels = [*((me, mic) for mic in range(microphones)), *map(channel_of, self._assignment.nodes)]
            fused = {node for node, microphone in channels if microphone == GROUP_MIC}
            references = {it.track: it.room_reference for it in plan.groups if it.nodes and not it.is_waiting}
            talkers = {track: (node, GROUP_MIC * (node in fused)) for track, node in references.items()}
            self._separator.arrange([it for it in channels if it[0] != plan.feed[0]], talkers, wanted)
            self._aim()

    def _assignment_in(self, plan: Plan) -> Assignment:
        return assignment_of(self._link.me, plan, self._light, self._danse, self._are_filtered)

    def _aim(self) -> None:
        tracks = [group.track for group in self._plan.groups] if self._plan else []
        snapshots = {track: self._snapshots.get(track, b"") for track in tracks}
        self._separator.aim({track: paths_in(snapshot) for track, snapshot in snapshots.items()})
        holders = {track for track, snapshot in snapshots.items() if is_of_a_holder(snapshot)}
        self._emitter.note_loudspeakers(holders)
        self._weights.has_loudspeakers = bool(holders)
