"""What any node does with its own audio: sends it while it is in a group, and sends it again to whoever asks."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from micmesh.dsp import codec
from micmesh.dsp.primitives.units import SLOT_S, Samples
from micmesh.node.sender.capture_buffer import CaptureBuffer
from micmesh.node.sender.fusion import Fuser
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import (
    LONGEST_GAP_SLOTS,
    BackfillFrame,
    Signal,
    SignalsRequest,
    Unrecorded,
    inbox_topic,
    signal_topic,
)
from micmesh.protocol.plan import GATEWAY_ID, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.rate_control import BITRATE_PROFILES
from micmesh.protocol.send_schedule import signal_turns_s

_STEP_PER_FLOOR = 0.7
_FINE_STEP_PER_FLOOR = 0.5  # adds 2% to the microphone's own noise
_FINE_STEP_PER_RMS = 0.025  # a node that has just booted into a busy room has not yet heard its floor
_FLOOR_HEARD_SLOTS = round(12 / SLOT_S)  # nobody talks for so long without a breath
_REPAIR_EVERY_S = 0.008
_FRESH_SLOTS = 2  # no filter waits for a block older than this


class Member:
    def __init__(self, link: Link, plans: PlanFollower, tape: CaptureBuffer) -> None:
        self._link = link
        self._plans = plans
        self._tape = tape
        self._sent: dict[int, Signal] = {}
        self._asked: list[tuple[int, SignalsRequest]] = []
        self._repaired_at_s: dict[int, float] = {}  # by slot
        self._floor = codec.NoiseFloor()
        self._slots_heard = 0
        self.fuser: Fuser | None = None  # only on a node with several microphones

    @property
    def turn_s(self) -> float:
        """How long after a slot's end its block is to be sent."""
        return signal_turns_s(plan).get(self._link.me, 0.0) if (plan := self._plans.newest) else 0.0

    def sends(self, slot: int) -> bool:
        me, depth = self._link.me, BITRATE_PROFILES[self._plans.thrift].depth or math.inf
        return any(plan.ranks.get(me, math.inf) < depth for plan in self._plans_for(slot))

    def hear(self, slot: int, block: Samples, room_s: float) -> None:
        self._floor.update(block[0])
        self._slots_heard += 1
        if len(block) > 1 and not self.fuser:
            self.fuser = Fuser(self._link, self._plans, len(block))
        if room_s / SLOT_S < slot + 1 + _FRESH_SLOTS and self.sends(slot):
            fused = self.fuser.fuse(slot, block) if self.fuser else None
            signal = self._live(slot, block[0]) if fused is None else replace(self._code(slot, fused), fused=True)
            self._sent[slot], self._repaired_at_s[slot] = signal, -math.inf
            for old in [old for old in self._sent if old < slot - _FRESH_SLOTS]:
                del self._sent[old], self._repaired_at_s[old]
            self._link.send(signal_topic(self._link.me), signal)
        elif self.fuser:
            self.fuser.rest()

    def receive(self, heard: Heard) -> None:
        if isinstance(heard.message, SignalsRequest):
            self._asked.append((heard.sender, heard.message))
        elif self.fuser:
            self.fuser.receive(heard)

    def step(self, room_s: float) -> None:
        """Answers only now, when the tape has been cut up to date."""
        for asker, wanted in self._asked:
            if asker == GATEWAY_ID:
                self._replay(wanted.slots, int(room_s / SLOT_S) - 3)
            else:
                self._repair(wanted.slots, room_s)
        self._asked.clear()

    def _replay(self, slots: Sequence[int], cut_before: int) -> None:
        """A gap is told whole: the gateway must hear it from every node, which is slow if done slot by slot."""
        told_until = 0
        for slot in slots:
            if (block := self._tape.replay(slot)) is not None:
                self._link.send(inbox_topic(GATEWAY_ID), BackfillFrame(slot, self._code(slot, block).coded))
            elif told_until <= slot < cut_before:
                later = range(slot + 1, min(slot + LONGEST_GAP_SLOTS, cut_before))
                told_until = next((one for one in later if self._tape.replay(one) is not None), later.stop)
                self._link.send(inbox_topic(GATEWAY_ID), Unrecorded(slot, told_until - slot))

    def _repair(self, slots: Sequence[int], room_s: float) -> None:
        """One answer serves every head that asked, so that eight impatient heads cannot jam the channel."""
        for slot in self._sent.keys() & slots:
            if room_s > self._repaired_at_s[slot] + _REPAIR_EVERY_S:
                self._repaired_at_s[slot] = room_s
                self._link.send(signal_topic(self._link.me), replace(self._sent[slot], repeated=True))

    def _plans_for(self, slot: int) -> list[Plan]:
        """A frame needs the block after its own, and a coming plan needs a first block to start from."""
        return [plan for plan in (self._plans.at(slot - 1), self._plans.newest) if plan]

    def _live(self, slot: int, block: Samples) -> Signal:
        """Where another node heads this one's stream, a plain frame is this very signal, coding noise and all."""
        me = self._link.me
        groups = [group for plan in self._plans_for(slot) if plan.ranks.get(me) == 0 for group in plan.groups]
        lends = any(group.nodes[:1] == (me,) and group.head != me for group in groups)
        if not (lends and BITRATE_PROFILES[self._plans.thrift].fine_references):
            return self._code(slot, block)
        step = _FINE_STEP_PER_FLOOR * self._floor.rms
        if self._slots_heard < _FLOOR_HEARD_SLOTS:
            step = min(step, _FINE_STEP_PER_RMS * float(block.std()))
        coded = codec.encode(block, step)
        return Signal(slot, coded, fine=codec.step_of(coded) <= step and self._tape.steady)

    def _code(self, slot: int, block: Samples) -> Signal:
        aim_bytes = BITRATE_PROFILES[self._plans.thrift].signal_bytes
        coded = codec.encode(block, _STEP_PER_FLOOR * self._floor.rms, aim_bytes)
        return Signal(slot, coded, smeared=codec.smears(block, coded))
