"""Starts and ends streams as the plans say, and runs a playout for each open one."""

import math

from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.opening import Opening
from micmesh.gateway.playout.stream import StreamPlayout
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.replication.replicator import Replicator
from micmesh.gateway.versions import Entry, Position
from micmesh.protocol.messages import Closed, Outdated, inbox_topic
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import SILENCE_S

_REVIEW_EVERY_S = 0.25
_FRESH_S = 1.0
_PROBATION_S = 1.5  # a stream born out of range may be a duplicate, which the merging of plans will end
_BACK_TO_BIRTH_S = 30.0
_ABSENCE_S = 8.0
_CLOSING_S = 6.0
_TALKING_SLOTS = 16


class Streams:
    def __init__(self, context: GatewayContext, replicator: Replicator, writer: ArchiveWriter) -> None:
        self.playouts: dict[int, StreamPlayout] = {}
        self._context = context
        self._replicator = replicator
        self._writer = writer
        self._ended = {stream for stream, position in writer.checkpoint.positions.items() if position.ended}
        self._openings: dict[int, Opening] = {}
        self._noticed_at_s: dict[int, float] = {}
        self._planned_at_s: dict[int, float] = {}
        self._plan: Plan | None = None
        self._review_at_s = -math.inf

    def open(self, stream: int, position: Position, adopted: list[Entry], now_s: float) -> StreamPlayout:
        playout = self.playouts[stream] = StreamPlayout(stream, position, self._context, self._replicator)
        self._planned_at_s[stream] = now_s
        for entry in adopted:
            playout.adopt(entry, now_s)
        return playout

    def step(self, now_s: float, sound_ends_s: float) -> float:
        if now_s > sound_ends_s + _CLOSING_S:
            for playout in self.playouts.values():
                playout.stop_slot = 0
        wake_at_s = now_s + _REVIEW_EVERY_S
        if self._context.time.locked:
            plan = self._context.plans.newest
            if plan is not None and (plan is not self._plan or now_s >= self._review_at_s):
                self._review(plan, now_s, sound_ends_s)
            wakes_s = self._step_openings(now_s) if now_s < sound_ends_s else []
            wakes_s += [playout.step(now_s, sound_ends_s) for playout in self.playouts.values()]
            wake_at_s = min(wakes_s, default=wake_at_s)
        for stream in [stream for stream, playout in self.playouts.items() if playout.done]:
            self.playouts.pop(stream).close()
            del self._planned_at_s[stream]
            self._ended.add(stream)
            self._writer.end(stream)
            self._context.voices.ended(stream)
        return wake_at_s

    def _review(self, plan: Plan, now_s: float, sound_ends_s: float) -> None:
        self._plan, self._review_at_s = plan, now_s + _REVIEW_EVERY_S
        now_slot = int(self._context.time.room_s(now_s) / SLOT_S)
        needed_from = min((playout.published.slot for playout in self.playouts.values()), default=now_slot)
        needed_from = min([needed_from, *(opening.slots.start for opening in self._openings.values())])
        self._context.received.keep_only(min(needed_from, now_slot - 40), now_slot + 16)
        self._put_talking_first(now_slot)
        if now_s >= sound_ends_s:
            return
        self._writer.regroup(plan)
        if now_s - self._context.plans.heard_at_s > SILENCE_S:  # stale news starts nothing, and ends nothing
            self._planned_at_s = dict.fromkeys(self._planned_at_s, now_s)
            return
        planned = {group.stream for group in plan.groups}
        self._noticed_at_s = {stream: self._noticed_at_s.get(stream, now_s) for stream in planned}
        left_out = self._context.listening.state.left_out  # still tracked, so that other streams can cancel them
        self._openings = {stream: it for stream, it in self._openings.items() if stream in planned - {*left_out}}
        for group in plan.groups:
            if group.stream not in left_out:
                self._follow(group, plan, now_s, now_slot)
        for stream, playout in self.playouts.items():
            if playout.published.slot < self._context.listening.first_slot:  # it must not go on through a mute
                playout.stop_slot = 0
            elif stream in plan.ended:
                playout.stop_by(min(plan.from_slot, now_slot + 16))
            elif stream in left_out or now_s - self._planned_at_s[stream] > _ABSENCE_S:
                playout.stop_by(now_slot)
        epoch = max((playout.published.epoch for playout in self.playouts.values()), default=0)
        if epoch > plan.epoch:
            # A stream has gone on under a plan that this coordinator never heard of, so its heads are being refused.
            self._context.link.send(inbox_topic(plan.coordinator), Outdated(Plan(epoch, 0, plan.coordinator)))

    def _put_talking_first(self, now_slot: int) -> None:
        """The first tracks get the spare air, so after an outage whoever is talking is live again first."""
        slots = self._context.received.slots
        lately = [slots[slot].frames for slot in range(now_slot - _TALKING_SLOTS, now_slot)]
        talking = {stream for frames in lately for stream, versions in frames.items() if versions[0][0].coded}
        self.playouts = dict(sorted(self.playouts.items(), key=lambda item: item[0] not in talking))

    def _follow(self, group: Group, plan: Plan, now_s: float, now_slot: int) -> None:
        if playout := self.playouts.get(group.stream):
            playout.regroup(group)
            self._planned_at_s[group.stream] = now_s
        elif group.stream in self._ended:
            self._context.link.send(inbox_topic(plan.coordinator), Closed(group.stream))
        elif group.nodes and group.stream not in self._openings:
            age_s = (now_slot - group.born_slot) * SLOT_S
            if abs(age_s) < _FRESH_S:
                self._openings[group.stream] = Opening(group, plan.epoch, self._context, now_s)
            elif age_s < 0 or now_s - self._noticed_at_s[group.stream] >= _PROBATION_S:
                self._begin(group, plan.epoch, group.born_slot if 0 < age_s < _BACK_TO_BIRTH_S else now_slot, now_s)

    def _step_openings(self, now_s: float) -> list[float]:
        wakes_s = [opening.step(now_s) for opening in self._openings.values()]
        for stream, opening in list(self._openings.items()):
            if opening.first_slot is not None:
                self._begin(self._openings.pop(stream).group, opening.epoch, opening.first_slot, now_s)
        return wakes_s

    def _begin(self, group: Group, epoch: int, slot: int, now_s: float) -> None:
        slot = max(slot, self._context.listening.first_slot)
        if in_force := self._context.plans.at(slot):
            epoch = min(epoch, in_force.epoch)
        reached_at = self._context.time.local_s(frame_start_s(slot - 1))
        position = Position(0, slot, epoch, group.reference, reached_at=reached_at)
        self.open(group.stream, position, [], now_s).regroup(group)
