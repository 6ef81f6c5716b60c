"""A head's side of the clear signal. It is made after the promised frames have left, and only with time to spare."""

import math
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from micmesh.dsp import codec
from micmesh.dsp.clear.dereverberator import Dereverberator
from micmesh.dsp.codec.framing import decode_frame, frame_start_s
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import BLOCK, Samples
from micmesh.protocol.link import Link
from micmesh.protocol.messages import ClearFrame, ClearWanted, FrameRequest, Topic
from micmesh.protocol.messages.clear import CLEAR_ACTIVE
from micmesh.protocol.plan import Group
from micmesh.protocol.timing import CLEAR_DUE_S, RTT_S

_WISH_LASTS_S = 2.0
_HANGOVER_SLOTS = 4  # after speech; the last of them fades out
_FADE = np.linspace(1, 0, BLOCK, dtype=np.float32)
_STEP_PER_RMS = 0.02  # of the talker's usual speech: a finer step is wasted, so pauses cost little
_KEPT_SLOTS = 4  # in case the gateway asks again


class _Filtered(NamedTuple):
    slot: int
    estimates: Mapping[int, Estimate]  # of the streams that this head emits
    tracks: Mapping[int, int]  # by stream
    promised: Mapping[int, bytes]  # the coded frames that it has sent of them


class ClearEmitter:
    def __init__(self, link: Link, separator: Separator) -> None:
        self._link = link
        self._separator = separator
        self._wish, self._wished_at_s = ClearWanted(0, dereverberate=False), -math.inf
        self._dereverberator: Dereverberator | None = None
        self._filtered: _Filtered | None = None
        self._debt_bytes = 0  # sent beyond its share, for an onset or a repeat; the next frames pay it back
        self._spoke_in: dict[int, int] = {}  # by stream: the last slot with speech
        self._sent: dict[tuple[int, int], ClearFrame] = {}  # by stream and slot

    @property
    def is_wanted(self) -> bool:
        return self._dereverberator is not None

    def hear_wish(self, wish: ClearWanted, room_s: float) -> None:
        self._wish, self._wished_at_s = wish, room_s

    def take(
        self, slot: int, groups: Iterable[Group], estimates: Mapping[int, Estimate], promised: Mapping[int, bytes]
    ) -> None:
        """Notes the slot that has just been filtered, for `deliver`. `estimates` are by track."""
        tracks = {group.stream: group.track for group in groups if not group.is_candidate}
        self._filtered = _Filtered(slot, {stream: estimates[it] for stream, it in tracks.items()}, tracks, promised)

    def deliver(self, room_s: float, *, can_spare: bool) -> bool:
        """Call it before the separator learns or filters again. Returns whether it sent anything."""
        filtered, self._filtered = self._filtered, None
        if room_s > self._wished_at_s + _WISH_LASTS_S:
            self._dereverberator, self._sent = None, {}
            return False
        if filtered is None or not filtered.estimates:
            return False
        slot = filtered.slot
        self._sent = {key: frame for key, frame in self._sent.items() if frame.slot > slot - _KEPT_SLOTS}
        self._spoke_in = {stream: at for stream, at in self._spoke_in.items() if at >= slot - _HANGOVER_SLOTS}
        is_in_time = room_s < frame_start_s(slot) + CLEAR_DUE_S - RTT_S / 2
        owed = _owed(filtered) if can_spare and is_in_time and self._wish.frame_bytes else {}
        self._spoke_in |= {stream: slot for stream, estimate in owed.items() if estimate.active >= CLEAR_ACTIVE}
        sounding = {stream: filtered.tracks[stream] for stream in owed if stream in self._spoke_in}
        self._dereverberator = self._dereverberator or Dereverberator(self._separator)
        echoes = self._dereverberator.echoes([*sounding.values()] if self._wish.dereverberate else ())
        for stream, estimate in owed.items():
            coded: bytes | None = b""
            if stream in sounding:
                fade = _FADE if slot == self._spoke_in[stream] + _HANGOVER_SLOTS else 1
                samples = (estimate.voice - echoes.get(sounding[stream], 0)) * fade
                coded = self._encode(samples, estimate.usual_energy, filtered.promised.get(stream))
            self._sent[stream, slot] = frame = ClearFrame(stream, slot, coded)
            self._link.send(Topic.CLEAR, frame)
        return bool(owed)

    def learn(self) -> None:
        if self._dereverberator:
            self._dereverberator.learn()

    def send_again(self, wanted: FrameRequest) -> None:
        """Losses come in spells, so the gateway that lacks a promised frame may well lack the clear one."""
        if frame := self._sent.get((wanted.stream, wanted.slot)):
            self._link.send(Topic.CLEAR, frame)
            self._debt_bytes += len(frame.coded or b"")

    def _encode(self, samples: Samples, usual_energy: float, promised: bytes | None) -> bytes | None:
        """None if the promised frame is as near to these samples as their share of the air could get."""
        share, step = self._wish.frame_bytes, _STEP_PER_RMS * math.sqrt(usual_energy / BLOCK)
        coded = codec.encode(samples, step, share - min(self._debt_bytes, share) // 3)
        errors = [np.square(decode_frame(each) - samples).sum() for each in (coded, promised) if each]
        is_worth_sending = errors[0] <= errors[-1]
        self._debt_bytes = max(self._debt_bytes + is_worth_sending * len(coded) - share, 0)
        return coded if is_worth_sending else None


def _owed(filtered: _Filtered) -> dict[int, Estimate]:
    """Leaves out the streams whose promised frame serves as well: those at rest, and those that were not filtered."""
    return {
        stream: estimate
        for stream, estimate in filtered.estimates.items()
        if estimate.outlook is not None and (estimate.active >= CLEAR_ACTIVE or filtered.promised.get(stream) != b"")
    }
