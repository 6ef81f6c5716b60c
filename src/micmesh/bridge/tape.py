"""The last seconds of one device's sound, at a nominal 16 kHz. What is missing is NaN, and so is all made from it."""

import math

import numpy as np

from micmesh.dsp.primitives.resample import REACH, read_at
from micmesh.dsp.primitives.units import RATE_HZ, Samples

KEPT = 6 * RATE_HZ


class Tape:
    def __init__(self) -> None:
        self.end, self.kept = 0, KEPT
        self._sound, self._first = np.zeros(2 * KEPT, np.float32), 0

    def keep(self, count: int) -> None:
        """So many samples from now on, and at least `KEPT`."""
        if (count := max(count, KEPT)) != self.kept:
            sound = self.between(first := max(self._first, self.end - count), self.end)
            self.kept, self._sound, self._first = count, np.zeros(2 * count, np.float32), first
            self._sound[: len(sound)] = sound

    def append(self, samples: Samples) -> None:
        """Up to `kept` at once."""
        kept = self.kept
        if (used := self.end - self._first) + len(samples) > len(self._sound):
            self._sound[:kept], self._first, used = self._sound[used - kept : used], self.end - kept, kept
        self._sound[used : used + len(samples)] = samples
        self.end += len(samples)

    def skip(self, count: int) -> None:
        if count > self.kept:
            self._first = self.end = self.end + count
        else:
            self.append(np.full(count, np.nan, np.float32))

    def splice(self, erased: range, missing: int) -> None:
        """Erases a span, and moves all that follows it later by so much, which may be negative."""
        rest = self.between(max(erased.stop, self.end - self.kept), self.end).copy()
        resumes = self.end + missing - len(rest)
        self.end = min(erased.start, resumes)
        self._first = min(self._first, self.end)
        self.skip(resumes - self.end)
        self.append(rest)

    def blank(self, start: int, stop: int) -> None:
        self._sound[max(start - self._first, 0) : max(min(stop, self.end) - self._first, 0)] = np.nan

    def between(self, start: int, stop: int) -> Samples:
        if self._first <= start and stop <= self.end:
            return self._sound[start - self._first : stop - self._first]
        sound = np.full(stop - start, np.nan, np.float32)
        if (first := max(start, self._first)) < (last := min(stop, self.end)):
            sound[first - start : last - start] = self.between(first, last)
        return sound

    def read(self, position: float, step: float, count: int) -> Samples:
        start = math.floor(position) - REACH
        return read_at(self.between(start, math.ceil(position + step * count) + REACH), position - start, step, count)
