"""Brings a microphone that is far louder or fainter than the others into line, so that it cannot drown their cues."""

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.covariances import Former, carry_over
from micmesh.dsp.primitives.units import Floats

_FOLLOWING = 0.03  # for each frame, once a mic has been heard for a while
_TOLERANCE_DB = 14  # a change of gain must be learned again by every shape, so changes are kept rare


class GainNormaliser:
    def __init__(self) -> None:
        self._mics: Floats = np.zeros((0, 3))  # gain in dB; mean level in dB over the median mic's; frames heard

    def rearrange(self, mics: Former) -> None:
        self._mics = carry_over(self._mics, mics)

    def gains(self, energy: Floats, present: NDArray[np.bool_]) -> NDArray[np.float32]:
        """For each mic, given its energy in the latest frame. In an ordinary room they are all 1."""
        gains_db, means_db, frames = self._mics.T
        levels_db = 10 * np.log10(energy[present])
        levels_db -= np.sort(levels_db)[(len(levels_db) - 1) // 2]
        frames += present
        means_db[present] += np.maximum(1 / frames[present], _FOLLOWING) * (levels_db - means_db[present])
        astray = abs(means_db + gains_db) > _TOLERANCE_DB
        gains_db[astray] = -means_db[astray]
        return np.asarray(10 ** (gains_db / 20), np.float32)
