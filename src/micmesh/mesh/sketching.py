"""Every node sends the coordinator a few sketches at a time, in turns, so that the channel is evenly used."""

from micmesh.dsp.sketch import sketch
from micmesh.dsp.units import SLOT_S, Samples
from micmesh.mesh.following import PlanFollower
from micmesh.mesh.link import Link
from micmesh.mesh.messages import MAX_THRIFT, Sketches, Topic
from micmesh.mesh.timekeeper import Timekeeper

BATCH_SLOTS = 4
_QUIET_PART_S = (0.042, 0.054)  # of a slot: after the signals and the frames


class Sketcher:
    def __init__(self, link: Link, plans: PlanFollower, time: Timekeeper) -> None:
        self._link = link
        self._plans = plans
        self._time = time
        self._sketches: list[bytes] = []
        self._next_slot = 0
        self._turn = 0
        self._sent_bytes = link.sent_bytes

    def hear(self, slot: int, block: Samples) -> None:
        earlier = self._sketches[1 - 2 * BATCH_SLOTS :] if slot == self._next_slot else []
        self._sketches, self._next_slot = [*earlier, sketch(block[0])], slot + 1

    def step(self, now_s: float) -> tuple[float, Sketches | None]:
        """When its next turn is, and what it sent: it sends even with nothing sketched, to show that it is alive."""
        turn, lag = self._link.me // BATCH_SLOTS, self._link.me % BATCH_SLOTS
        slot = int(self._time.room_s(now_s) / SLOT_S)
        batch = (slot - lag) // BATCH_SLOTS
        sent = self._send(now_s, (batch - self._turn) * BATCH_SLOTS * SLOT_S) if batch > self._turn else None
        self._turn = batch
        start_s, stop_s = _QUIET_PART_S
        into_slot_s = start_s + (stop_s - start_s) * (turn % 15) / 15
        return self._time.local_s(((batch + 1) * BATCH_SLOTS + lag) * SLOT_S + into_slot_s), sent

    def _send(self, now_s: float, span_s: float) -> Sketches:
        sketches = () if self._plans.thrift >= MAX_THRIFT - 1 else tuple(self._sketches)
        plan = self._plans.newest
        message = Sketches(
            first_slot=self._next_slot - len(sketches),
            sketches=sketches,
            follows=plan.coordinator if plan else None,
            drift_ppm=round(1e6 * (1 / (self._time.room_s(now_s + 1) - self._time.room_s(now_s)) - 1)),
            sent_kbps=round((self._link.sent_bytes - self._sent_bytes) * 8e-3 / span_s),
        )
        self._sketches, self._sent_bytes = [], self._link.sent_bytes
        self._link.send(Topic.SKETCHES, message)
        return message
