"""DANSE between groups: a reference fuses its group's signals into one, which is all that other groups' heads use.

The target is the head's own estimate of its talker, so the fusion costs no air but the fused signal itself.
"""

from collections import deque
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from micmesh.dsp import codec
from micmesh.dsp.danse import FUSED_MEMBERS, GROUP_APERTURE, DanseFusion
from micmesh.dsp.mwf.estimate import GROUP_MIC, Channel, Estimate
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, SLOT_S, Samples
from micmesh.node.head.jitter_buffer import JitterBuffer
from micmesh.protocol.link import Link
from micmesh.protocol.messages import GroupSignal, group_source, signal_topic
from micmesh.protocol.plan import Group
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.rate_control import BITRATE_PROFILES
from micmesh.protocol.send_schedule import by_rank, group_offsets_s
from micmesh.protocol.station import Note
from micmesh.protocol.timing import RTT_S

_REPAIR_S = 1.5 * RTT_S  # past its turn, it waits this long for a member's lost block
_LOOK_EVERY_S = 0.003
_STEP_PER_FLOOR = 0.7
_KEPT_SLOTS = 3  # in case a head asks again


class _Filtered(NamedTuple):
    slot: int
    estimate: Estimate
    windows: dict[Channel, Samples]


class GroupFuser:
    def __init__(self, link: Link, plans: PlanFollower, jitter_buffer: JitterBuffer, separator: Separator) -> None:
        self._link = link
        self._plans = plans
        self._jitter_buffer = jitter_buffer
        self._separator = separator
        self._track: int | None = None  # of the group that it fused last
        self._members: list[int] = []
        self._fusion = DanseFusion(1, GROUP_APERTURE)
        self._floor = codec.NoiseFloor()
        self._sent: dict[int, tuple[GroupSignal, float]] = {}  # by slot, with the time at which it last went out
        self._filtered = deque[_Filtered](maxlen=3)  # the frames that cover one window

    def send(self, slot: int, own: Samples, room_s: float) -> float | None:
        """Sends that slot's fused signal if it is due. Returns the room time at which to look again, if any."""
        plan, me = self._plans.at(slot - 1) or self._plans.newest, self._link.me
        profile = BITRATE_PROFILES[self._plans.congestion_level]
        if not (plan and profile.frames) or slot in self._sent or me not in group_offsets_s(plan):
            return None
        group = next(group for group in plan.groups if group.nodes[:1] == (me,))
        self._join(group, sorted({*group.nodes[1:FUSED_MEMBERS]} & {*by_rank(plan, profile.depth)}))
        turn_s = (slot + 1) * SLOT_S + group_offsets_s(plan)[me]
        if room_s < turn_s:
            return turn_s + 1e-4
        if room_s < turn_s + _REPAIR_S and any(slot in self._jitter_buffer.missing(it, slot) for it in self._members):
            return room_s + _LOOK_EVERY_S
        blocks = self._jitter_buffer.peek(slot, self._members)
        is_whole = len(blocks) == len(self._members)
        fused = self._fusion.fuse(np.array([own, *(blocks.get(node, 0 * own) for node in self._members)]), is_whole)
        self._floor.update(fused)
        coded = codec.encode(fused, _STEP_PER_FLOOR * self._floor.rms, profile.signal_bytes)
        self._sent = {at: each for at, each in self._sent.items() if at > slot - _KEPT_SLOTS}
        self._send(GroupSignal(slot, coded, tuple(self._members) if is_whole else ()), room_s)
        return None

    def send_again(self, slots: tuple[int, ...], room_s: float) -> None:
        """One retransmission serves every head that asked."""
        for signal, sent_at_s in [self._sent[slot] for slot in self._sent.keys() & slots]:
            if room_s > sent_at_s + RTT_S / 2:
                self._send(replace(signal, repeated=True), room_s)

    def take(self, slot: int, estimates: dict[int, Estimate]) -> None:
        """Notes what the separator has just made of that slot, for `learn`."""
        if slot in self._sent and self._track in estimates:
            windows = dict(zip(*self._separator.heard(), strict=True))
            self._filtered.append(_Filtered(slot, estimates[self._track], windows))

    def learn(self) -> None:
        """Adapts to the last window but one, if the talker spoke in it and every member was heard."""
        if len(self._filtered) < 3 or not self._members:
            return
        first, (_, estimate, windows), last = self._filtered
        target = np.concatenate([each.estimate.voice for each in self._filtered])[BLOCK - FRAME_OFFSET : -FRAME_OFFSET]
        self._filtered.popleft()
        own = np.array([windows.get((node, 0), 0 * target) for node in (self._link.me, *self._members)])
        is_whole = last.slot == first.slot + 2 and own.reshape(-1, BLOCK).any(1).all()
        if is_whole and estimate.outlook and estimate.active > 0.5:
            others = {node: window for (node, microphone), window in windows.items() if microphone == GROUP_MIC}
            if update := self._fusion.learn(own, others, target):
                self._link.emit(Note("danse", {"within": "group", **update._asdict()}))

    def _send(self, signal: GroupSignal, room_s: float) -> None:
        self._sent[signal.slot] = signal, room_s
        self._link.send(signal_topic(group_source(self._link.me)), signal)

    def _join(self, group: Group, members: list[int]) -> None:
        """With other members, the fusion starts again from the reference alone."""
        if (group.track, members) != (self._track, self._members):
            self._track, self._members = group.track, members
            self._fusion = DanseFusion(1 + len(members), GROUP_APERTURE, self._fusion)
            self._filtered.clear()
