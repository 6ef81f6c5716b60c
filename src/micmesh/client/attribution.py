"""Gives each sound to one stream, so that captions show a phrase once and under its likeliest talker.

A stream may carry other people: the guard keeps it open when in doubt, and a degraded frame is a bare microphone.
Frames that the head says are not its talker's are muted. Of phrases that are the same sound, the likeliest is kept.
After an outage no head has judged, and streams catch up one after another. Then the first to bring a sound claims it.
"""

from collections import deque
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.events import Frame

_KEPT_FRAMES = 160
_CLAIMS_KEPT = 1024  # phrases: more than an outage of 45 minutes has, which is the most that can be fetched
_MUTED_SAMPLES = 64  # so many zeros in a row are no chance
_PITCH_BINS = slice(6, 160)  # 100 to 2,500 Hz, where harmonics tell two voices apart
_HALF_A_FRAME_S = 0.04  # and a little more
_SAME_SOUND = 0.5  # correlation of two spectrograms
_ACTIVE_PER_DB = 0.02  # when the heads are equally sure, the nearer microphone wins


class Spectrograms:
    """The last ten seconds of each stream."""

    def __init__(self) -> None:
        self._frames: dict[str, deque[tuple[float, float, Floats]]] = {}  # time, `active`, magnitudes
        self._claims = deque[tuple[Floats, NDArray[np.float16]]](maxlen=_CLAIMS_KEPT)  # times and magnitudes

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

    def claim(self, stream: str, start: float, samples: Samples) -> None:
        """Remembers a phrase that may be anybody's, except where it is muted."""
        claimed = [
            (at, magnitudes)
            for at, _, magnitudes in self._frames.get(stream, ())
            if at >= start and samples[round((at - start) * RATE_HZ) :][:_MUTED_SAMPLES].any()
        ]
        if claimed:
            self._claims.append((np.array([at for at, _ in claimed]), np.array([it for _, it in claimed], np.float16)))

    def claimed(self, stream: str, start: float, end: float) -> Iterator[tuple[float, float]]:
        """The spans in which that phrase is the same sound as one that is remembered."""
        for times, magnitudes in self._claims:
            if times[0] <= end and start <= times[-1] and stream in self._frames:
                shared = (start <= times) & (times <= end)
                pattern = self._describe(stream, times[shared])[1] if shared.sum() > 1 else None
                if pattern is not None and pattern @ _pattern(magnitudes[shared].astype(float)) > _SAME_SOUND:
                    yield from ((at - _HALF_A_FRAME_S, at + _HALF_A_FRAME_S) for at in times[shared])

    def _describe(self, stream: str, times: Floats) -> tuple[float, Floats]:
        """How likely the sound at those times is the stream's own talker, and its pattern as a unit vector."""
        its_times, actives, magnitudes = map(np.array, zip(*self._frames[stream], strict=True))
        distances = abs(times[:, None] - its_times)
        rows = distances.argmin(axis=1)
        magnitudes = magnitudes[rows] * (distances.min(axis=1, keepdims=True) < _HALF_A_FRAME_S)
        energies = np.square(magnitudes).sum(axis=1) + 1e-20
        likelihood = np.average(actives[rows], weights=energies) + _ACTIVE_PER_DB * 10 * np.log10(energies.sum())
        return float(likelihood), _pattern(magnitudes)


def _pattern(magnitudes: Floats) -> Floats:
    pattern = (np.sqrt(magnitudes) - np.sqrt(magnitudes).mean(axis=0)).ravel()
    return np.asarray(pattern / (np.linalg.norm(pattern) + 1e-20))
