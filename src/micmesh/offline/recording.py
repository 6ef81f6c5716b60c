"""One microphone's sound as 16 kHz samples at a standard level, in memory or on disk."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cache
from typing import Self

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy import fft

from micmesh.dsp.primitives.resample import REACH, read_at
from micmesh.dsp.primitives.units import BLOCK, Samples, Spectra
from micmesh.offline.tape import Sound

SHORTEST_S = 10
MOST_RECORDINGS = 250
_USUAL_RMS = 0.01
_EXCERPTS = 4000  # blocks, by which a level is judged


@dataclass(frozen=True, eq=False)
class Recording:
    name: str
    samples: Sound  # as recorded
    gain: float
    spans: Sequence[range]  # of the samples that are to be heard, in order
    offset: float = 0.0  # its steady part, which would be a click wherever the sound begins or ends

    @classmethod
    def of(cls, name: str, samples: Sound) -> Self | None:
        """None if it is silent. Its level is that of its differences, so that an offset or a rumble does not count."""
        for step in BLOCK * max(1, len(samples) // BLOCK // _EXCERPTS), BLOCK:
            starts = range(0, len(samples) - 1, step)
            if levels := [*filter(None, (_level(samples[at : at + BLOCK]) for at in starts))]:
                means = [it.mean() for at in starts if np.ptp(it := samples[at : at + BLOCK])]
                low, middle, high = np.quantile(means, [0.25, 0.5, 0.75]).tolist()
                offset = 0.0 if low <= 0 <= high else middle  # one of chance would be a step in any faint stretch
                return cls(name, samples, _USUAL_RMS / 3 / float(np.median(levels)), [range(len(samples))], offset)
        return None

    def __len__(self) -> int:
        return len(self.samples)

    def within(self, first: int, stop: int) -> Self:
        spans = (range(max(span.start, first), min(span.stop, stop)) for span in self.spans)
        return replace(self, spans=[*filter(None, spans)])

    def without(self, first: int, stop: int) -> Self:
        return replace(self, spans=[*self.within(0, first).spans, *self.within(stop, len(self)).spans])

    def read(self, start: float, step: float, count: int) -> Samples:
        """At positions start + step * i, with silence outside its spans."""
        first, stop = math.floor(start) - REACH, math.ceil(start + step * count) + REACH
        if not (spans := self.within(first, stop).spans):
            return np.zeros(count, np.float32)
        heard = np.zeros(stop - first, np.float32)
        for span in spans:
            heard[span.start - first : span.stop - first] = self.samples[span.start : span.stop] - self.offset
        return read_at(heard * np.float32(self.gain), start - first, step, count)


def _level(excerpt: Samples) -> float:
    steps = np.subtract(excerpt[1:], excerpt[:-1], dtype=float)
    steps -= steps.sum() / len(steps)
    return math.sqrt(steps @ steps / len(steps))


def stft(sound: Samples, window: int) -> Spectra:
    """(frame, bin), with frames that overlap by half."""
    frames = sliding_window_view(sound, window)[:: window // 2]
    return np.asarray(fft.rfft(frames * _hann(window)), np.complex64)


@cache
def _hann(window: int) -> Samples:
    return np.hanning(window).astype(np.float32)
