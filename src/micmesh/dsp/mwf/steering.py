"""How well each bin of a frame matches each talker's direct path, as the survey has measured it.

Shapes are learned from the filter's own verdicts, so two neighbours' shapes can trade talkers and then fit as well
as ever. The direct path is crude, but it comes from outside that loop, and says whose a sound is.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf import _cues
from micmesh.dsp.mwf._spatial import LANES
from micmesh.dsp.primitives.stft import BINS, WINDOW
from micmesh.dsp.primitives.units import Floats, Spectra

MATCHED_BINS = 456  # to 3.6 kHz; higher up, a nod of the head scrambles the phase
_STEERED_BINS = MATCHED_BINS + -MATCHED_BINS % LANES


class Matches(NamedTuple):
    scores: Floats  # (class, bin), in standard deviations of what an unrelated sound would score
    clarity: Floats  # (class,), what that talker alone would score; 0 if its path is not known

    @property
    def per_clarity(self) -> Floats:
        """(class,). It brings the scores of clear paths and of faint ones to one scale."""
        return 2 / (self.clarity + 0.3)


class SteeringVectors:
    def __init__(self, delays: Floats, strengths: Floats) -> None:
        """Both are (class, mic). Delays are in samples; a strength is the path's coherence, or 0 if unknown."""
        self._delays, self._strengths, self._squares = delays, strengths, np.square(strengths)
        self._first_tile = strengths[..., None] * _phasors(delays, range(LANES))
        self._turns = _phasors(delays, [LANES])[..., 0]

    def path(self, index: int, mics: list[int], bins: slice) -> Spectra:
        """One class's, (mic, bin); zero in the bins that are not matched."""
        path, matched = np.zeros((len(mics), bins.stop - bins.start), np.complex64), range(MATCHED_BINS)[bins]
        path[:, : len(matched)] = self._strengths[index, mics, None] * _phasors(self._delays[index, mics], matched)
        return path

    def match(self, spectra: Spectra, power: Floats, present: NDArray[np.bool_]) -> Matches:
        """Steered response power with the phase transform, less each mic's agreement with itself."""
        steered = np.empty((len(self._turns), _STEERED_BINS), np.float32)
        _cues.steer(spectra, power, self._first_tile, self._turns, steered)
        itself = self._squares @ present
        clarity = np.sqrt(np.maximum(itself**2 - np.square(self._squares) @ present, 0))
        scores = np.zeros((len(clarity), BINS), np.float32)
        scores[:, :MATCHED_BINS] = (steered[:, :MATCHED_BINS] - itself[:, None]) / (clarity[:, None] + 0.02)
        return Matches(scores, clarity)


def _phasors(delays: Floats, bins: Sequence[int]) -> Spectra:
    """(..., bin)."""
    angles = delays[..., None] * np.array(bins, np.float32) * np.float32(-2 * np.pi / WINDOW)
    phasors = np.empty(angles.shape, np.complex64)
    phasors.real, phasors.imag = np.cos(angles), np.sin(angles)
    return phasors
