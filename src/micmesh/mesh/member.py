"""What any node does with its own audio: sends it while it is in a group, and sends it again to whoever asks."""

from collections.abc import Sequence

from micmesh.dsp import codec
from micmesh.dsp.units import SLOT_S, Samples
from micmesh.mesh.following import PlanFollower
from micmesh.mesh.fusing import Fuser
from micmesh.mesh.link import Heard, Link
from micmesh.mesh.messages import Signal, SignalsWanted, Unrecorded, inbox_topic, signal_topic
from micmesh.mesh.plan import GATEWAY_ID
from micmesh.mesh.tape import Tape

_STEP_PER_FLOOR = 0.7
# At each level of thrift. A signal may become a degraded frame, so fewer nodes send rather than all more coarsely.
_MAX_BYTES = (480, 400, 400, 360, 360, 360)
_SENDERS_A_GROUP = (None, None, 2, 2, 2, 1)
_REPAIR_EVERY_S = 0.012
_FRESH_SLOTS = 2  # no filter waits for a block older than this


class Member:
    def __init__(self, link: Link, plans: PlanFollower, tape: Tape) -> None:
        self._link = link
        self._plans = plans
        self._tape = tape
        self._sent: dict[int, Signal] = {}
        self._asked: list[tuple[int, SignalsWanted]] = []
        self._repaired_at_s = 0.0
        self._floor = codec.NoiseFloor()
        self.fuser: Fuser | None = None  # only on a node with several microphones

    def sends(self, slot: int) -> bool:
        """A frame needs the block after its own, and a coming plan needs a first block to start from."""
        depth = _SENDERS_A_GROUP[self._plans.thrift]
        plans = [plan for plan in (self._plans.at(slot - 1), self._plans.newest) if plan]
        return any(self._link.me in group.nodes[:depth] for plan in plans for group in plan.groups)

    def hear(self, slot: int, block: Samples, room_s: float) -> None:
        self._floor.update(block[0])
        if len(block) > 1 and not self.fuser:
            self.fuser = Fuser(self._link, self._plans, len(block))
        if room_s / SLOT_S < slot + 1 + _FRESH_SLOTS and self.sends(slot):
            fused = self.fuser.fuse(slot, block) if self.fuser else None
            signal = self._code(slot, block[0]) if fused is None else self._code(slot, fused, fused=True)
            self._sent = {old: sent for old, sent in self._sent.items() if old >= slot - _FRESH_SLOTS} | {slot: signal}
            self._link.send(signal_topic(self._link.me), signal)
        elif self.fuser:
            self.fuser.rest()

    def receive(self, heard: Heard) -> None:
        if isinstance(heard.message, SignalsWanted):
            self._asked.append((heard.sender, heard.message))
        elif self.fuser:
            self.fuser.receive(heard)

    def step(self, room_s: float) -> None:
        """Answers only now, when the tape has been cut up to date."""
        for asker, wanted in self._asked:
            if asker == GATEWAY_ID:
                self._replay(wanted.slots, int(room_s / SLOT_S) - 2)
            else:
                self._repair(wanted.slots, room_s)
        self._asked.clear()

    def _replay(self, slots: Sequence[int], cut_before: int) -> None:
        unrecorded = []
        for slot in slots:
            if (block := self._tape.replay(slot)) is not None:
                self._link.send(inbox_topic(GATEWAY_ID), self._code(slot, block))
            elif slot < cut_before:
                unrecorded.append(slot)
        if unrecorded:
            self._link.send(inbox_topic(GATEWAY_ID), Unrecorded(tuple(unrecorded)))

    def _repair(self, slots: Sequence[int], room_s: float) -> None:
        """One answer serves every head that asked, so that eight impatient heads cannot jam the channel."""
        for slot in self._sent.keys() & slots:
            if room_s > self._repaired_at_s + _REPAIR_EVERY_S:
                self._repaired_at_s = room_s
                self._link.send(signal_topic(self._link.me), self._sent[slot])

    def _code(self, slot: int, block: Samples, *, fused: bool = False) -> Signal:
        coded = codec.encode(block, _STEP_PER_FLOOR * self._floor.rms, _MAX_BYTES[self._plans.thrift])
        return Signal(slot, coded, fused)
