"""Cuts a track's filtered sound into segments of speech, and gives each a speaker embedding. A head does this."""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple, Self

import numpy as np

from micmesh.dsp.primitives.units import Samples
from micmesh.dsp.speaker.embedding import DIMENSIONS, SpeakerNet
from micmesh.dsp.speaker.scoring import Voiceprint

_LEAST_ACTIVE = 0.6
_WINDOW_FRAMES = 16  # about a second
_HOP_FRAMES = 8
_FIRST_FRAMES = 6  # a turn's first segment is short, since a talker who has moved is waiting for it
_PAUSE_SLOTS = 12  # a longer silence ends a turn
_PACKED = np.dtype(
    [("slots", "<u4", 2), ("frames", "u1"), ("starts", "?"), ("speech", "i1"), ("vector", "i1", DIMENSIONS)]
)


class Segment(NamedTuple):
    first_slot: int  # of the frames that no earlier segment had
    last_slot: int
    frames: int  # how many those are
    starts_turn: bool
    speech_log_odds: float
    vector: Samples  # of unit length

    @property
    def voiceprint(self) -> Voiceprint:
        return Voiceprint.of(self.vector, self.frames / _WINDOW_FRAMES)

    def encode(self) -> bytes:
        vector = np.round(self.vector * 127 / np.abs(self.vector).max())
        speech = np.clip(round(4 * self.speech_log_odds), -127, 127)
        slots = self.first_slot % 2**32, self.last_slot % 2**32
        return np.array((slots, self.frames, self.starts_turn, speech, vector), _PACKED).tobytes()

    @classmethod
    def decode(cls, data: bytes) -> Self | None:
        if len(data) != _PACKED.itemsize:
            return None
        slots, frames, starts_turn, speech, vector = np.frombuffer(data, _PACKED)[0]
        if not (0 < frames <= _WINDOW_FRAMES and vector.any()):
            return None
        unit = vector.astype(np.float32) / np.linalg.norm(vector.astype(np.float32))
        return cls(int(slots[0]), int(slots[1]), int(frames), bool(starts_turn), int(speech) / 4, unit)


class Segmenter:
    """For one track. Call `push` with each frame, and `take` when there is time for 2 ms of work."""

    def __init__(self, net: SpeakerNet) -> None:
        self._net = net
        self._frames = deque[Samples](maxlen=_WINDOW_FRAMES)
        self._fresh_slots: list[int] = []
        self._spoke_slot = -_PAUSE_SLOTS - 1
        self._work: Iterator[Segment | None] | None = None

    @property
    def has_work(self) -> bool:
        starts_turn = len(self._fresh_slots) == len(self._frames)
        return self._work is not None or len(self._fresh_slots) >= (_FIRST_FRAMES if starts_turn else _HOP_FRAMES)

    def push(self, slot: int, voice: Samples, active: float) -> None:
        if active >= _LEAST_ACTIVE and voice.any():
            if abs(slot - self._spoke_slot) > _PAUSE_SLOTS:
                self._frames.clear()
                self._fresh_slots = []
            self._frames.append(voice)
            self._fresh_slots, self._spoke_slot = [*self._fresh_slots, slot][-_WINDOW_FRAMES:], slot

    def take(self) -> Segment | None:
        """Does a slice of the work, if there is any. The last slice gives a segment."""
        if self._work is None and self.has_work:
            slots, self._fresh_slots = self._fresh_slots, []
            self._work = self._embed(slots, len(slots) == len(self._frames), np.concatenate(self._frames))
        if segment := next(self._work) if self._work else None:
            self._work = None
        return segment

    def _embed(self, slots: list[int], starts_turn: bool, sound: Samples) -> Iterator[Segment | None]:
        for it in self._net.in_slices(sound):
            yield it and Segment(slots[0], slots[-1], len(slots), starts_turn, it.speech_log_odds, it.vector)
