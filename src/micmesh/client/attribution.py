"""Gives each sound to one stream, so that captions show a phrase once and under its likeliest talker.

A stream may carry other people: the guard keeps it open when in doubt, and a degraded frame is a bare microphone.
Frames that the head says are not its talker's are muted. Of phrases that are the same sound, the likeliest is kept.
"""

from collections import deque

import numpy as np

from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.events import Frame

_KEPT_FRAMES = 160
_PITCH_BINS = slice(6, 160)  # 100 to 2,500 Hz, where harmonics tell two voices apart
_SAME_SOUND = 0.5  # correlation of two spectrograms
_ACTIVE_PER_DB = 0.02  # when the heads are equally sure, the nearer microphone wins


class Spectrograms:
    """The last ten seconds of each stream."""

    def __init__(self) -> None:
        self._frames: dict[str, deque[tuple[float, float, Floats]]] = {}  # time, `active`, magnitudes

    def add(self, frame: Frame, samples: Samples) -> None:
        if samples.any():
            magnitudes = abs(np.fft.rfft(samples * np.hanning(len(samples)), 1024)[_PITCH_BINS])
            frames = self._frames.setdefault(frame.stream, deque(maxlen=_KEPT_FRAMES))
            frames.append((frame.captured_at + frame.samples / RATE_HZ / 2, frame.active, magnitudes.astype(float)))

    def remove(self, stream: str) -> None:
        self._frames.pop(stream, None)

    def is_copy(self, stream: str, start: float, end: float) -> bool:
        """Whether another stream has the same sound in that span, and is likelier to be its talker's."""
        times = np.array([at for at, _, _ in self._frames.get(stream, ()) if start <= at <= end])
        if len(times) < 2:
            return False
        likelihood, pattern = self._describe(stream, times)
        others = (self._describe(other, times) for other in self._frames if other != stream)
        return any(its > likelihood and pattern @ its_pattern > _SAME_SOUND for its, its_pattern in others)

    def _describe(self, stream: str, times: Floats) -> tuple[float, Floats]:
        """How likely the sound at those times is the stream's own talker, and its pattern as a unit vector."""
        its_times, actives, magnitudes = map(np.array, zip(*self._frames[stream], strict=True))
        distances = abs(times[:, None] - its_times)
        rows = distances.argmin(axis=1)
        magnitudes = magnitudes[rows] * (distances.min(axis=1, keepdims=True) < 0.04)
        energies = np.square(magnitudes).sum(axis=1) + 1e-20
        likelihood = np.average(actives[rows], weights=energies) + _ACTIVE_PER_DB * 10 * np.log10(energies.sum())
        pattern = (np.sqrt(magnitudes) - np.sqrt(magnitudes).mean(axis=0)).ravel()
        return float(likelihood), pattern / (np.linalg.norm(pattern) + 1e-20)
