"""Steered response power with the phase transform (SRP-PHAT; DiBiase 2000) along each direct path, bin by bin.

SCMs are learned from the filter's own decisions, so two neighbours' SCMs can trade talkers and then fit as well as
ever. The tracker's direct path is crude, but it comes from outside that loop, and says whose a sound is.
"""

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.covariances import power_of
from micmesh.dsp.mwf.grid import BINS, HZ
from micmesh.dsp.primitives.units import RATE_HZ, Floats, Spectra

_STEERED_BINS = 448  # to 3.6 kHz; higher up, a nod of the head scrambles the phase
_RADIANS = HZ[:_STEERED_BINS] * np.float32(2 * np.pi / RATE_HZ)


class SteeringVectors:
    def __init__(self, talkers: int, mics: int) -> None:
        self._conjugates = np.zeros((_STEERED_BINS, talkers, mics), np.complex64)
        self._paths = np.zeros((talkers, mics, 2), np.float32)

    def steer(self, paths: Floats) -> list[int]:
        """Takes (talker, mic, 2): delays in samples, and coherences, which are 0 if unknown. Returns who changed."""
        changed = np.flatnonzero((paths != self._paths).any((1, 2))).tolist()
        for talker in changed:
            delays, strengths = paths[talker].T
            angles = _RADIANS[:, None] * delays
            vector = self._conjugates[:, talker]
            vector.real, vector.imag = strengths * np.cos(angles), strengths * np.sin(angles)
        self._paths = paths
        return changed

    def path(self, talker: int) -> Spectra:
        """(mic, bin), over the steered bins only."""
        return self._conjugates[:, talker].T.conj()

    def likeness(self, talker: int) -> Floats:
        """(talker,): how far each path's beam takes in this talker's path, from 0 to 1."""
        vectors = self._conjugates[::8]
        sizes = np.square(self._paths[..., 1]).sum(1) + 1e-9
        return np.asarray(power_of(np.matvec(vectors, vectors[:, talker].conj())).mean(0) / sizes / sizes[talker])

    def match(self, frame: Spectra, power: Floats, present: NDArray[np.bool_]) -> tuple[Floats, Floats]:
        """Scores (talker, bin), in standard deviations of an unrelated sound's, and what each would score alone."""
        phasors = frame[:, :_STEERED_BINS] * (1 / np.sqrt(power[:, :_STEERED_BINS] + 1e-20))
        steered = power_of(np.matvec(self._conjugates, phasors.T.copy())).T
        squares = np.square(self._paths[..., 1]) * present
        itself = squares.sum(1, keepdims=True)
        clarity = np.sqrt(np.maximum(itself**2 - np.square(squares).sum(1, keepdims=True), 0))
        scores = np.zeros((len(clarity), BINS), np.float32)
        scores[:, :_STEERED_BINS] = (steered - itself) / (clarity + 0.02)
        return scores, clarity
