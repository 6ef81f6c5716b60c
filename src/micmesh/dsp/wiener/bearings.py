"""How well each bin of a frame matches each talker's direct path, as the survey has measured it.

Shapes are learned from the filter's own verdicts, so two neighbours' shapes can trade talkers and then fit as well
as ever. The direct path is crude, but it comes from outside that loop, and says whose a sound is.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.stft import BINS, WINDOW
from micmesh.dsp.units import Floats, Spectra

MATCHED_BINS = 456  # to 3.6 kHz; higher up, a nod of the head scrambles the phase
_RADIANS_PER_SAMPLE = (2 * np.pi / WINDOW * np.arange(MATCHED_BINS)).astype(np.float32)


class Matches(NamedTuple):
    scores: Floats  # (class, bin), in standard deviations of what an unrelated sound would score
    clarity: Floats  # (class,), what that talker alone would score; 0 if its path is not known


class Bearings:
    def __init__(self, delays: Floats, strengths: Floats) -> None:
        """Both are (class, mic). Delays are in samples; a strength is the path's coherence, or 0 if unknown."""
        angles = -_RADIANS_PER_SAMPLE[:, None, None] * delays
        self.phasors: Spectra = np.empty(angles.shape, np.complex64)  # (bin, class, mic)
        self.phasors.real, self.phasors.imag = strengths * np.cos(angles), strengths * np.sin(angles)
        self._squares = np.square(strengths)

    def match(self, spectra: Spectra, power: Floats, present: NDArray[np.bool_]) -> Matches:
        """Steered response power with the phase transform, less each mic's agreement with itself."""
        unit = (spectra[:, :MATCHED_BINS] * (1 / np.sqrt(power[:, :MATCHED_BINS]))).T.conj()
        steered = np.abs(self.phasors @ np.ascontiguousarray(unit)[..., None])[..., 0]
        itself = self._squares @ present
        clarity = np.sqrt(np.maximum(itself**2 - np.square(self._squares) @ present, 0))
        scores = np.zeros((len(clarity), BINS), np.float32)
        scores[:, :MATCHED_BINS] = ((np.square(steered) - itself) / (clarity + 0.02)).T
        return Matches(scores, clarity)
