"""Starts and ends streams as the plans say, and keeps a track for each that is open."""

import math

from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.stream import StreamPlayout
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.replication.replicator import Replicator
from micmesh.gateway.versions import Entry, Position
from micmesh.protocol.messages import Closed, Outdated, inbox_topic
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import SILENCE_S

_REVIEW_EVERY_S = 0.25
_FRESH_S = 1.0
_PROBATION_S = 1.5  # a stream born out of earshot may be a duplicate, which the merging of plans will end
_BACK_TO_BIRTH_S = 30.0
_ABSENCE_S = 8.0
_CLOSING_S = 6.0
_TALKING_SLOTS = 16


class Streams:
    def __init__(self, senses: GatewayContext, replicator: Replicator, writer: ArchiveWriter) -> None:
        self.tracks: dict[int, StreamPlayout] = {}
        self._senses = senses
        self._replicator = replicator
        self._saver = writer
        self._ended = {stream for stream, position in writer.checkpoint.positions.items() if position.ended}
        self._noticed_at_s: dict[int, float] = {}
        self._planned_at_s: dict[int, float] = {}
        self._plan: Plan | None = None
        self._review_at_s = -math.inf

    def open(self, stream: int, position: Position, adopted: list[Entry], now_s: float) -> StreamPlayout:
        track = self.tracks[stream] = StreamPlayout(stream, position, self._senses, self._replicator)
        self._planned_at_s[stream] = now_s
        for entry in adopted:
            track.adopt(entry, now_s)
        return track

    def step(self, now_s: float, sound_ends_s: float) -> float:
        if now_s > sound_ends_s + _CLOSING_S:
            for track in self.tracks.values():
                track.stop_slot = 0
        wake_at_s = now_s + _REVIEW_EVERY_S
        if self._senses.time.locked:
            plan = self._senses.plans.newest
            if plan is not None and (plan is not self._plan or now_s >= self._review_at_s):
                self._review(plan, now_s, sound_ends_s)
            wake_at_s = min((track.step(now_s, sound_ends_s) for track in self.tracks.values()), default=wake_at_s)
        for stream in [stream for stream, track in self.tracks.items() if track.done]:
            self.tracks.pop(stream).close()
            del self._planned_at_s[stream]
            self._ended.add(stream)
            self._saver.end(stream)
        return wake_at_s

    def _review(self, plan: Plan, now_s: float, sound_ends_s: float) -> None:
        self._plan, self._review_at_s = plan, now_s + _REVIEW_EVERY_S
        now_slot = int(self._senses.time.room_s(now_s) / SLOT_S)
        needed_from = min((track.published.slot for track in self.tracks.values()), default=now_slot)
        self._senses.earshot.keep_only(min(needed_from, now_slot - 40), now_slot + 16)
        self._put_talking_first(now_slot)
        if now_s >= sound_ends_s:
            return
        self._saver.regroup(plan)
        if now_s - self._senses.plans.heard_at_s > SILENCE_S:  # stale news starts nothing, and ends nothing
            self._planned_at_s = dict.fromkeys(self._planned_at_s, now_s)
            return
        planned = {group.stream for group in plan.groups}
        self._noticed_at_s = {stream: self._noticed_at_s.get(stream, now_s) for stream in planned}
        for group in plan.groups:
            self._follow(group, plan, now_s, now_slot)
        for stream, track in self.tracks.items():
            if stream in plan.ended:
                track.stop_by(min(plan.from_slot, now_slot + 16))
            elif now_s - self._planned_at_s[stream] > _ABSENCE_S:
                track.stop_by(now_slot)
        epoch = max((track.published.epoch for track in self.tracks.values()), default=0)
        if epoch > plan.epoch:
            # A stream has gone on under a plan that this coordinator never heard of, so its heads are being refused.
            self._senses.link.send(inbox_topic(plan.coordinator), Outdated(Plan(epoch, 0, plan.coordinator)))

    def _put_talking_first(self, now_slot: int) -> None:
        """The first tracks get the spare air, so after an outage whoever is talking is live again first."""
        slots = self._senses.earshot.slots
        lately = [slots[slot].frames for slot in range(now_slot - _TALKING_SLOTS, now_slot)]
        talking = {stream for frames in lately for stream, versions in frames.items() if versions[0][0].coded}
        self.tracks = dict(sorted(self.tracks.items(), key=lambda item: item[0] not in talking))

    def _follow(self, group: Group, plan: Plan, now_s: float, now_slot: int) -> None:
        if track := self.tracks.get(group.stream):
            track.regroup(group)
            self._planned_at_s[group.stream] = now_s
        elif group.stream in self._ended:
            self._senses.link.send(inbox_topic(plan.coordinator), Closed(group.stream))
        elif group.nodes:
            age_s = (now_slot - group.born_slot) * SLOT_S
            if age_s < _FRESH_S or now_s - self._noticed_at_s[group.stream] >= _PROBATION_S:
                slot = group.born_slot if -_FRESH_S < age_s < _BACK_TO_BIRTH_S else now_slot
                epoch = min(plan.epoch, (self._senses.plans.at(slot) or plan).epoch)
                reached_at = self._senses.time.local_s(frame_start_s(slot - 1))
                position = Position(0, slot, epoch, group.reference, reached_at=reached_at)
                self.open(group.stream, position, [], now_s).regroup(group)
