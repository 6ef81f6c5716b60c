"""Gathers the signals that a head's filter needs for each slot: waits as briefly as it can, and asks for the lost."""

import contextlib
from collections.abc import Collection

from micmesh.dsp import codec
from micmesh.dsp.estimate import FUSED, Channel
from micmesh.dsp.units import SLOT_S, Samples
from micmesh.mesh.link import Heard, Link
from micmesh.mesh.messages import Signal, SignalsWanted, inbox_topic, signal_topic

# Times are from the end of the slot. Past the last, the frame could no longer be filtered and sent twice.
_GIVE_UP_S = 0.052
_OVERDUE_S = 0.006  # after the last signal usually comes
_LOOK_EVERY_S = 0.004
_ASK_EVERY_S = 0.013
_ABSENT_SLOTS = 4  # a node unheard for this long is not waited for
_REPAIRS_PER_SLOT = 1.0  # asking for more than this, for long, would jam a channel that is already in trouble
_REPAIRS_SAVED = 16


class Gatherer:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._nodes: frozenset[int] = frozenset()
        self._coded: dict[int, dict[int, Signal]] = {}  # by slot, then node
        self._fusing: dict[int, bool] = {}
        self._newest: dict[int, int] = {}
        self._last_arrival_s: dict[int, float] = {}
        self._usual_s = 0.025
        self._repairs = float(_REPAIRS_SAVED)
        self._asked_at_s = 0.0

    def tune(self, nodes: Collection[int]) -> None:
        self._nodes = frozenset(nodes)
        self._link.listen(self, lazy=map(signal_topic, nodes))

    def receive(self, heard: Heard, room_s: float) -> None:
        signal = heard.message
        if isinstance(signal, Signal) and heard.sender in self._nodes and 0 < room_s / SLOT_S - signal.slot < 4:
            self._coded.setdefault(signal.slot, {})[heard.sender] = signal
            if signal.slot >= self._newest.get(heard.sender, 0):
                self._newest[heard.sender], self._fusing[heard.sender] = signal.slot, signal.fused
            self._last_arrival_s[signal.slot] = max(room_s, self._last_arrival_s.get(signal.slot, 0))

    def wait(self, slot: int, nodes: Collection[int], room_s: float) -> float | None:
        """The room time at which to look again, or None if the filter should go ahead with what there is."""
        end_s = (slot + 1) * SLOT_S
        missing = self._missing(slot, nodes)
        if not missing and self._asked_at_s < end_s and slot in self._last_arrival_s:
            self._usual_s += 0.1 * (self._last_arrival_s[slot] - end_s - self._usual_s)
        if not missing or room_s >= end_s + _GIVE_UP_S:
            return None
        # The channel is a queue: while signals are still coming, the rest are behind them, not lost.
        overdue_s = max(end_s + self._usual_s, self._last_arrival_s.get(slot, 0)) + _OVERDUE_S
        if room_s >= max(overdue_s, self._asked_at_s + _ASK_EVERY_S):
            self._ask(slot, missing, room_s)
        return min(max(room_s + _LOOK_EVERY_S, end_s + self._usual_s + 0.001), end_s + _GIVE_UP_S + 1e-4)

    def channel_of(self, node: int) -> Channel:
        """A node's fused signal and its first microphone sound different, so to a filter they are two channels."""
        return node, FUSED if self._fusing.get(node) else 0

    def take(self, slot: int) -> dict[Channel, Samples]:
        """The blocks of a slot that have come since they were last taken."""
        blocks = {}
        for node, signal in self._coded.pop(slot, {}).items():
            with contextlib.suppress(ValueError):
                blocks[node, FUSED if signal.fused else 0] = codec.decode(signal.coded)
        return blocks

    def move_on(self, slot: int) -> None:
        """Forgets all before this slot."""
        self._coded = {kept: coded for kept, coded in self._coded.items() if kept >= slot}
        self._last_arrival_s = {kept: at_s for kept, at_s in self._last_arrival_s.items() if kept >= slot}
        self._repairs = min(self._repairs + _REPAIRS_PER_SLOT, _REPAIRS_SAVED)

    def _missing(self, slot: int, nodes: Collection[int]) -> list[int]:
        come = self._coded.get(slot, {})
        return [node for node in nodes if node not in come and self._newest.get(node, 0) >= slot - _ABSENT_SLOTS]

    def _ask(self, slot: int, missing: list[int], room_s: float) -> None:
        for node in missing[: int(self._repairs)]:
            self._link.send(inbox_topic(node), SignalsWanted((slot,)))
            self._repairs -= 1
            self._asked_at_s = room_s
