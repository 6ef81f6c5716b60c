"""Resamples a recording whose true rate is not the stated one, and may change."""

import math
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import accumulate, pairwise
from typing import Self

import soxr

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.offline.recording import Recording
from micmesh.offline.tape import Allocate

_CHUNK = 30 * RATE_HZ


@dataclass(frozen=True)
class Schedule:
    """A recording's true rate over its stated one, from each of some positions on. The first is 0."""

    starts: Sequence[int]
    ratios: Sequence[float]

    @classmethod
    def steady(cls, ratio: float) -> Self:
        return cls([0], [ratio])

    @property
    def is_plain(self) -> bool:
        """Whether the stated rate is right throughout."""
        return all(_are_alike(ratio, 1) for ratio in self.ratios)

    @property
    def seams(self) -> list[int]:
        """The starts, as positions in the retimed recording."""
        lengths = (
            (stop - first) / ratio for (first, stop), ratio in zip(pairwise(self.starts), self.ratios, strict=False)
        )
        return [0, *accumulate(map(round, lengths))]

    def ratio(self, position: float) -> float:
        return self.ratios[bisect_right(self.starts, position) - 1]

    def retimed(self, position: int) -> int:
        """Returns where that sample of the original is in the retimed recording."""
        part = bisect_right(self.starts, position) - 1
        return self.seams[part] + round((position - self.starts[part]) / self.ratios[part])

    def original(self, position: float) -> int:
        """Returns where that sample of the retimed recording is in the original."""
        part = bisect_right(self.seams, position) - 1
        return self.starts[part] + round((position - self.seams[part]) * self.ratios[part])

    def parts(self, length: int) -> Iterator[tuple[int, int, float]]:
        """Yields the first sample, the stop and the ratio of each part of a recording that is so long."""
        return zip(self.starts, [*self.starts[1:], length], self.ratios, strict=True)

    def oversampled(self, factor: int) -> Self:
        """Returns the schedule for the same recording with so many times the samples."""
        starts, ratios = [factor * start for start in self.starts], [factor * ratio for ratio in self.ratios]
        return replace(self, starts=starts, ratios=ratios)

    def simplified(self) -> Self:
        """Returns it without the starts at which nothing changes."""
        kept = [0, *(part for part, pair in enumerate(pairwise(self.ratios), 1) if not _are_alike(*pair))]
        return replace(self, starts=[self.starts[part] for part in kept], ratios=[self.ratios[part] for part in kept])


def retimed(recording: Recording, schedule: Schedule, allocate: Allocate, first: int, stop: int) -> Recording:
    """Returns those samples of it at their true rate. The schedule's positions count from the first of them."""
    samples = allocate(schedule.retimed(stop - first))
    for start, end, ratio in schedule.parts(stop - first):
        resampler = soxr.ResampleStream(1 if _are_alike(ratio, 1) else ratio, 1, 1)
        written, limit = schedule.retimed(start), schedule.retimed(end)
        for at in range(first + start, first + end, _CHUNK):
            chunk = recording.samples[at : min(at + _CHUNK, first + end)]
            made = resampler.resample_chunk(chunk, at + _CHUNK >= first + end)[: limit - written]
            samples[written : written + len(made)] = made
            written += len(made)
    spans = recording.within(first, stop).spans
    spans = [range(schedule.retimed(span.start - first), schedule.retimed(span.stop - first)) for span in spans]
    return replace(recording, samples=samples, spans=spans)


def _are_alike(one: float, other: float) -> bool:
    return math.isclose(one, other, rel_tol=1e-6)
