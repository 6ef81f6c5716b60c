"""Runs DANSE on a member with several microphones. It adapts on datagrams that are sent anyway, so it costs no airtime.

The target is its own group's output frames. The other nodes' signals are those of its group and of every reference.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from micmesh.dsp import codec
from micmesh.dsp.danse import DanseFusion
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, Samples
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Frame, Signal, Topic, signal_topic
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.send_schedule import FALLBACK_NODES
from micmesh.protocol.station import Note

_LAG_SLOTS = 3  # by the time that a block is cut, the frame of this many slots before has come
_MOST_TARGET_SHARE = 0.5  # of the reference's power; a talker who has more is best served by the first microphone
_HANGOVER_SLOTS = 16  # this long after the talker stops, the node unsubscribes from other nodes' signals
_SILENCE = np.zeros(BLOCK, np.float32)


class Fuser:
    def __init__(self, link: Link, plans: PlanFollower, mics: int) -> None:
        self._link = link
        self._plans = plans
        self._fusion = DanseFusion(mics)
        self._stream: int | None = None
        self._reference = link.me
        self._others: list[int] = []
        self._own: dict[int, Samples] = {}
        self._target: dict[int, bytes] = {}
        self._signals: defaultdict[int, dict[int, bytes]] = defaultdict(dict)  # by node, then slot
        self._voiced_slot = -_HANGOVER_SLOTS

    def fuse(self, slot: int, block: Samples) -> Samples | None:
        """The signal for a block, (mic, sample), or None if this node is to send its first microphone."""
        plan, me = self._plans.newest, self._link.me
        plans = [each for each in (self._plans.at(slot - 1), plan) if each]
        memberships = [(each, group) for each in plans for group in each.groups if me in group.nodes]
        if not memberships or any(me in group.nodes[:FALLBACK_NODES] for _, group in memberships):
            self.rest()
            return None
        self._join(*memberships[-1])
        self._own[slot] = block
        stores: list[dict[int, Samples] | dict[int, bytes]] = [self._own, self._target, *self._signals.values()]
        for kept in stores:
            for old in [old for old in kept if not slot - _LAG_SLOTS - 2 <= old <= slot + 1]:
                del kept[old]
        talker_active = slot < self._voiced_slot + _HANGOVER_SLOTS
        self._link.listen(Fuser, lazy=[Topic.FRAMES, *map(signal_topic, self._others if talker_active else ())])
        return self._fusion.fuse(block) if self._fusion.updates else None

    def receive(self, heard: Heard) -> None:
        message = heard.message
        if not isinstance(message, Frame | Signal) or abs(message.slot - max(self._own, default=0)) > _LAG_SLOTS:
            return
        if isinstance(message, Frame) and message.stream == self._stream and message.coded:
            self._target[message.slot] = message.coded
        elif isinstance(message, Signal) and heard.sender in self._others:
            self._signals[heard.sender][message.slot] = message.coded

    def step(self, now_s: float) -> float:
        """Adapts only during overlapped speech, so silence costs no CPU and causes no forgetting."""
        slot = max(self._own, default=0) - _LAG_SLOTS
        window, frames = [slot - 1, slot], [slot - 2, slot - 1, slot]  # frames are offset by half a slot
        if slot > self._voiced_slot and self._own.keys() >= {*window} and self._target.keys() >= {*frames}:
            self._voiced_slot = slot
            target = _joined(self._target, frames)[BLOCK - FRAME_OFFSET : -FRAME_OFFSET]
            reference = self._signals[self._reference]
            if reference.keys() >= {*window} and target.var() < _MOST_TARGET_SHARE * _joined(reference, window).var():
                others = {node: _joined(self._signals[node], window) for node in self._others}
                if update := self._fusion.learn(np.hstack([self._own[at] for at in window]), others, target):
                    self._link.emit(Note("danse", {"within": "node", **update._asdict()}))
        return math.inf

    def rest(self) -> None:
        self._link.listen(Fuser)  # by class, so that this also ends what an earlier Fuser subscribed to
        self._stream, self._others, self._own = None, [], {}

    def _join(self, plan: Plan, group: Group) -> None:
        """Keeps the weights: those for another talker are a fair start, and a jump would disturb the head."""
        references = [other.reference for other in plan.groups if other.nodes]
        self._others = sorted({*references, *group.nodes} - {self._link.me})
        self._stream, self._reference = group.stream, group.reference


def _joined(coded: Mapping[int, bytes], slots: Sequence[int]) -> Samples:
    """Those slots end to end, with silence for what is lost."""
    blocks = codec.decode_each({at: coded[at] for at in slots if at in coded})
    return np.concatenate([blocks.get(at, _SILENCE) for at in slots])
