"""The spatial model over all frequencies: a low band with many microphones, and a high one with fewer.

The low band holds most of speech's energy and is least upset by a mouth that moves, so more microphones pay there.
Axes are in the order (part, source, mic, bin). The last source is the noise.
"""

from bisect import bisect
from collections.abc import Sequence

import numpy as np

from micmesh.dsp.mwf import learning, spatial
from micmesh.dsp.mwf.covariances import Former, SpatialCovariances, carry_over
from micmesh.dsp.mwf.frame import Fit, Observation, power_of
from micmesh.dsp.mwf.grid import BINS, HIGH, LOW
from micmesh.dsp.mwf.spatial import Band
from micmesh.dsp.native import Indices
from micmesh.dsp.primitives.units import Floats, Spectra

_AGES = 40, 120  # in frames learned from: an SCM is young, then grown, then old
_FRAMES_PER_UPDATE = 4, 8, 24  # at each age
_COHERENCE_PER_STRENGTH = 1.35  # the tracker sees only coarse phases, so it understates a path


class SpatialModel:
    def __init__(self, low_mics: int, high_mics: int) -> None:
        self._covariances = SpatialCovariances(LOW, low_mics), SpatialCovariances(HIGH, high_mics)
        self.learned_frames: Floats = np.zeros(0, np.float32)
        self._pending: Floats = np.zeros(0, np.float32)  # frames gathered since each source's last update
        self._unit = 0.0  # the first frame's amplitude, in which SHORT is kept so that level makes no difference

    def rearrange(self, sources: Former, mics: Former, references: Sequence[int]) -> None:
        self.learned_frames = carry_over(self.learned_frames, sources)
        self._pending = carry_over(self._pending, sources)
        for each in self._covariances:
            each.rearrange(sources, mics, references)
        self.bands: tuple[Band, ...] = tuple(each.band for each in self._covariances)
        self.likeness = np.array([learning.likeness(self.bands[0], it) for it in range(len(sources))])  # of each pair

    def start(self, source: int, path: Spectra) -> None:
        """Starts the SCM of a talker at its direct path (mic, bin)."""
        coherent, direct = _COHERENCE_PER_STRENGTH * path, np.zeros((len(path), BINS), np.complex64)
        direct[:, : path.shape[1]] = coherent * (1 / np.sqrt(np.maximum(1 - power_of(coherent), 0.2)))
        for band in self.bands:
            learning.start(direct, band, source)
        self._compare(source)

    def solve(self, seen: Observation, sources: Indices, power: Floats, mic_noise: Floats, learners: Indices) -> Fit:
        solved = spatial.solve(seen.frame, seen.present, self.bands, sources, power, mic_noise, learners)
        return Fit(sources, learners, power, *solved)

    def learn(self, fit: Fit, seen: Observation) -> None:
        """Learns from the last fit, and updates the source that has waited longest."""
        self._unit = self._unit or float(seen.amplitude.mean())
        learners, amplitude = fit.sources[fit.learners], seen.amplitude / self._unit
        for each, images in zip(self._covariances, (fit.low_images[fit.learners], fit.high_images), strict=True):
            each.gather(fit, images, amplitude)
        self._pending[learners] += 1
        self.learned_frames[learners] += 1
        waits = zip(self._pending.tolist(), self.learned_frames.tolist(), strict=True)
        overdue = [pending / _FRAMES_PER_UPDATE[bisect(_AGES, learned)] for pending, learned in waits]
        if overdue[source := overdue.index(max(overdue))] >= 1:
            self._pending[source] = 0
            for each in self._covariances:
                each.update(source, seen.present)
            self._compare(source)

    def _compare(self, source: int) -> None:
        self.likeness[source] = self.likeness[:, source] = learning.likeness(self.bands[0], source)
