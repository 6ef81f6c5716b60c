"""Steered response power with the phase transform (SRP-PHAT; DiBiase 2000) along each direct path, bin by bin.

SCMs are learned from the filter's own decisions, so two neighbours' SCMs can trade talkers and then fit as well as
ever. The tracker's direct path is crude, but it comes from outside that loop, and says whose a sound is.
"""

import numpy as np

from micmesh.dsp.mwf.frame import Observation, power_of
from micmesh.dsp.mwf.grid import BINS, HZ
from micmesh.dsp.native import kernel
from micmesh.dsp.primitives.units import RATE_HZ, Floats, Spectra

_STEERED_BINS = 448  # to 3.6 kHz; higher up, a nod of the head scrambles the phase
_RADIANS = HZ[:_STEERED_BINS] * np.float32(2 * np.pi / RATE_HZ)
_TURN_BINS = 16


class SteeringVectors:
    def __init__(self, talkers: int, mics: int) -> None:
        self._paths: Floats = np.zeros((talkers, mics, 2), np.float32)
        self._turns = np.zeros((talkers, mics, _TURN_BINS + 1), np.complex64)
        self._sampled = np.zeros((_STEERED_BINS // 8, talkers, mics), np.complex64)  # each of unit length
        self.likeness = np.zeros((talkers, talkers), np.float32)  # how far one path's beam takes in another, up to 1

    def steer(self, paths: Floats) -> list[int]:
        """Takes (talker, mic, 2): delays in samples, and coherences, which are 0 if unknown. Returns who changed."""
        changed, self._paths = np.flatnonzero((paths != self._paths).any((1, 2))), paths
        delays, strengths = paths[changed, :, :1], paths[changed, :, 1:]
        self._turns[changed, :, :-1] = strengths * _phasors(delays * _RADIANS[:_TURN_BINS])
        self._turns[changed, :, -1:] = _phasors(delays * (_RADIANS[_TURN_BINS] - _RADIANS[0]))
        units = strengths / np.sqrt(np.square(strengths).sum(1, keepdims=True) + 1e-9)
        self._sampled[:, changed] = (units * _phasors(delays * _RADIANS[::8])).transpose(2, 0, 1)
        self.likeness = power_of(self._sampled @ self._sampled.conj().mT).mean(0)
        return [*map(int, changed)]

    def path(self, talker: int) -> Spectra:
        """(mic, bin), over the steered bins only."""
        return np.asarray(self._paths[talker, :, 1:] * _phasors(-self._paths[talker, :, :1] * _RADIANS))

    def match(self, seen: Observation) -> tuple[Floats, Floats]:
        """Scores (talker, bin), in standard deviations of an unrelated sound's, and what each would score alone."""
        return _match(seen, self._turns)


def _phasors(radians: Floats) -> Spectra:
    return np.asarray(np.cos(radians) + 1j * np.sin(radians))


@kernel("_powers")
def _match(seen: Observation, turns: Spectra) -> tuple[Floats, Floats]:
    """`turns` has each conjugate path's first bins, and then the factor that gives as many more."""
    further = turns[..., -1:, None] ** np.arange(_STEERED_BINS // _TURN_BINS)[:, None]
    conjugates, frame = (turns[..., None, :-1] * further).reshape(*turns.shape[:2], -1), seen.frame[:, :_STEERED_BINS]
    steered = power_of((conjugates * frame / np.sqrt(power_of(frame) + 1e-20)).sum(1))
    squares = power_of(turns[..., :1]) * seen.present[:, None]
    clarity = np.sqrt(np.maximum(squares.sum(1) ** 2 - np.square(squares).sum(1), 0))
    return np.pad((steered - squares.sum(1)) / (clarity + 0.02), ((0, 0), (0, BINS - _STEERED_BINS))), clarity[:, 0]
