"""Keeps watch between a talker's turns, so that most of those frames need no fit, no judge and no guard.

It passes a frame only if two tests agree that the talker is not in it. One rests on the survey and nothing learned:
no sound came by the talker's direct path. The other rests on the other talkers' shapes and not the talker's own, so it
holds if the talker has moved: the other mics foretell most of what the reference heard.
"""

from collections.abc import Sequence

import numpy as np

from micmesh.dsp.mwf.band import Band
from micmesh.dsp.mwf.observation import Observation
from micmesh.dsp.mwf.steering import MATCHED_BINS
from micmesh.dsp.primitives.units import Floats, Spectra

_STALE_FRAMES = 8  # then the next frame that is fitted renews the cancellers
_PATH_BINS = slice(32, MATCHED_BINS)
_LEAST_CLARITY = 0.5  # of a path that can be relied on
_MOST_MATCH = 0.07  # 19 in 20 frames of other people score less, and 99 in 100 of the talker's over 0.12
_MOST_UNFORETOLD = 0.3  # of the reference's energy; a muted frame breaks the promise only if 0.56 is the talker's
_MOST_OVER_FLOOR = 1.5  # besides, since noise cannot be foretold


class VadPreGate:
    def __init__(self, band: Band) -> None:
        self._band = band
        self._wanted: Sequence[int] = ()
        self._cancellers: Spectra = np.zeros(0, np.complex64)  # (wanted, mic, bin)
        self._age = 0

    def post(self, wanted: Sequence[int]) -> None:
        """Call it after each frame that was fitted, once the band has no more use for the fit."""
        if wanted != self._wanted or self._age >= _STALE_FRAMES:
            self._wanted, self._cancellers, self._age = wanted, self._band.cancellers(wanted), 0

    def stand_down(self) -> None:
        self._wanted = ()

    def sees_nothing(self, hearing: Observation, wanted: Sequence[int], quiet: Floats) -> bool:
        """`quiet` is each mic's least energy, (mic, range)."""
        self._age += 1
        if wanted != self._wanted:
            return False
        band, (scores, clarity) = self._band, hearing.matches
        loud = np.log1p(hearing.typical[_PATH_BINS] / hearing.floor[_PATH_BINS])
        frame = hearing.spectra[band.mics, band.bins]
        for index, canceller in zip(wanted, self._cancellers, strict=True):
            reference = band.mics[band.shapes.references[index]]
            if not hearing.present[reference] or clarity[index] < _LEAST_CLARITY:
                return False
            match = scores[index, _PATH_BINS] @ loud / (loud.sum() * (clarity[index] + 0.3))
            left, power = np.vecdot(canceller.T, frame.T), hearing.power[reference]
            unforetold = np.vdot(left, left).real + power[band.bins.stop :].sum()  # none of the treble is foretold
            most = _MOST_UNFORETOLD * power[band.bins.start :].sum() + _MOST_OVER_FLOOR * quiet[reference].sum()
            if not (match < _MOST_MATCH and unforetold < most):
                return False
        return True
