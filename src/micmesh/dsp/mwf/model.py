"""The spatial model over all frequencies: a low band with many microphones, and a high one with fewer.

The low band holds most of speech's energy and is least upset by a mouth that moves, so more microphones pay there.
Axes are in the order (part, source, mic, bin). The last source is the noise.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.covariances import Former, Indices, Solution, SpatialCovariances, carry_over, power_of
from micmesh.dsp.mwf.grid import BINS, HIGH, LOW
from micmesh.dsp.primitives.units import Floats, Spectra

_MISSING = 1e8  # the noise of a microphone that did not arrive, which takes it out of the frame
_FRAMES_PER_UPDATE = 8
_YOUNG_FRAMES = 40  # until then, an SCM is updated twice as often
_COHERENCE_PER_STRENGTH = 1.35  # the tracker sees only coarse phases, so it understates a path


class Band:
    """Some bins, and the microphones that are used in them."""

    def __init__(self, bins: slice, most_mics: int) -> None:
        self.bins, self._most_mics = bins, most_mics
        self.covariances = SpatialCovariances(bins.stop - bins.start)
        self.mics: list[int] = []

    def rearrange(self, sources: Former, mics: Former, references: Sequence[int]) -> None:
        """Takes every reference, then as many microphones as there is room for. Those that stay keep their rows."""
        former_rows = {mic: row for row, mic in enumerate(self.mics)}
        by_need = list(dict.fromkeys([*references, *range(len(mics))]))
        chosen = by_need[: max(self._most_mics, len({*references}) + 1)]
        was_in = {mic: None if (before := mics[mic]) is None else former_rows.get(before) for mic in chosen}
        staying = {row: mic for mic, row in was_in.items() if row is not None and row < len(chosen)}
        moving = (mic for mic in chosen if mic not in staying.values())
        self.mics = [staying[row] if row in staying else next(moving) for row in range(len(chosen))]
        self.covariances.rearrange(sources, [was_in[mic] for mic in self.mics], [*map(self.mics.index, references)])


class Fit(NamedTuple):
    """The bands' solutions, joined along the bins. `Solution` says what each field means."""

    bands: list[Solution]
    sources: Indices
    power: Floats
    voices: Spectra
    error: Floats
    observed: Floats
    expected: Floats
    whitened: Spectra  # (source, bin), at each source's reference
    precision: Floats  # likewise


class SpatialModel:
    def __init__(self, low_mics: int, high_mics: int) -> None:
        self.bands = Band(LOW, low_mics), Band(HIGH, high_mics)
        self.learned_frames: Floats = np.zeros(0, np.float32)
        self._pending: Floats = np.zeros(0, np.float32)  # frames gathered since each source's last update
        self._unit = 0.0  # the first frame's amplitude, in which SHORT is kept so that level makes no difference

    def rearrange(self, sources: Former, mics: Former, references: Sequence[int]) -> None:
        self.learned_frames = carry_over(self.learned_frames, sources)
        self._pending = carry_over(self._pending, sources)
        for band in self.bands:
            band.rearrange(sources, mics, references)

    def start(self, source: int, path: Spectra) -> None:
        """Starts the SCM of a talker at its direct path (mic, bin), unless it has been learned from already."""
        if self.learned_frames[source] == 0:
            coherent = _COHERENCE_PER_STRENGTH * np.pad(path, ((0, 0), (0, BINS - path.shape[1])))
            direct = coherent / np.sqrt(np.maximum(1 - power_of(coherent), 0.2))
            for band in self.bands:
                band.covariances.start(source, direct[band.mics, band.bins])

    def solve(
        self, frame: Spectra, present: NDArray[np.bool_], sources: Indices, power: Floats, mic_noise: Floats, last: bool
    ) -> Fit:
        noise = np.where(present[:, None], mic_noise, np.float32(_MISSING))
        bands = [
            b.covariances.solve(frame[b.mics, b.bins], sources, power[..., b.bins], noise[b.mics, b.bins], last)
            for b in self.bands
        ]
        rows = [band.covariances.references[sources] for band in self.bands]
        fields = [
            (s.voices, s.error, s.observed, s.expected, s.whitened[at], s.precision[at])
            for s, at in zip(bands, rows, strict=True)
        ]
        return Fit(bands, sources, power, *(np.concatenate(each, -1) for each in zip(*fields, strict=True)))

    def mean_levels(self, sources: Indices) -> Floats:
        """(source, bin): each source's mean power over the microphones, when it has 1 at its reference."""
        return np.concatenate([band.covariances.levels[sources].mean(1) for band in self.bands], -1)

    def image(self, fit: Fit, row: int, band: int) -> Spectra:
        """One of the fit's sources as each of a band's microphones heard it, (mic, bin)."""
        solution = fit.bands[band]
        parts = self.bands[band].covariances.spread(fit.sources[row], solution.whitened)
        return np.asarray((parts * solution.power[:, row, None]).sum(0))

    def apply(self, fit: Fit, row: int, frame: Spectra) -> tuple[Spectra, Spectra]:
        """What the last solve's filter for one source makes of another frame: its `voices`, and its `whitened`."""
        source, voices, at_reference = fit.sources[row], [], []
        for band, solution in zip(self.bands, fit.bands, strict=True):
            whitened, reference = (
                band.covariances.whiten(frame[band.mics, band.bins]),
                band.covariances.references[source],
            )
            voices.append((band.covariances.spread(source, whitened)[:, reference] * solution.power[:, row]).sum(0))
            at_reference.append(whitened[reference])
        return np.concatenate(voices), np.concatenate(at_reference)

    def learn(self, fit: Fit, learning: NDArray[np.bool_], amplitude: Floats, present: NDArray[np.bool_]) -> None:
        """Learns some of the last fit's sources, and updates the one that has waited longest.

        The frame was divided by `amplitude` (bin,). Putting that back lets loud frames count for more in SHORT.
        """
        self._unit = self._unit or float(amplitude.mean())
        total, amplitude = fit.power.sum(0), amplitude / self._unit
        weights = total * np.minimum(2 * total / total.sum(0), 1)  # least from bins that are another's
        weights[-1] = total[-1]
        # As in Tyler's estimator, a bin is scaled to the size that the model expected. Only its direction is learned.
        shrink = np.sqrt(np.minimum(fit.expected.sum((0, 1)) / fit.observed.sum((0, 1)), 4))
        for row in np.flatnonzero(learning):
            for index, (band, solution) in enumerate(zip(self.bands, fit.bands, strict=True)):
                image = self.image(fit, int(row), index) * amplitude[band.bins]
                whitened = solution.whitened * shrink[band.bins]
                band.covariances.gather(fit.sources[row], whitened, weights[row, band.bins], image)
        self._pending[fit.sources] += learning
        self.learned_frames[fit.sources] += learning
        overdue = self._pending * (1 + (self.learned_frames < _YOUNG_FRAMES))
        if overdue[source := int(overdue.argmax())] >= _FRAMES_PER_UPDATE:
            self._pending[source] = 0
            for band in self.bands:
                band.covariances.update(source, present[band.mics])
