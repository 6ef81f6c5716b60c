"""What the risk head is told of a frame, besides the network's own hidden state."""

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from micmesh.dsp.mwf.features import logs
from micmesh.dsp.mwf.filter import Separation
from micmesh.dsp.mwf.grid import JUDGED, synthesise
from micmesh.dsp.primitives.units import BLOCK, Floats

_SEGMENT = BLOCK // 4
_KEEP = 0.995  # of a talker's loudness, for each frame in which it speaks


class RiskFeatures:
    """For one stream, while it keeps its reference. The promise is judged frame by frame, so this works on samples."""

    def __init__(self) -> None:
        self._loudness = self._spoken = 0.0
        self._frames = 0
        self.usual_energy = 1.0  # of a frame of the talker's speech

    def of(self, found: Separation, row: int, present: NDArray[np.bool_]) -> Floats:
        voice, reference = synthesise(np.stack([found.voices[row], found.references[row]]) * JUDGED)
        segments = np.square(np.stack([voice, reference, reference - voice])).reshape(3, -1, _SEGMENT).sum(2)
        voiced, heard, removed = (segments.sum(1) + 1e-22).tolist()
        speaking = float(expit(found.activity[row, 1]))
        self._loudness += speaking * (voiced - (1 - _KEEP) * self._loudness)
        self._spoken += speaking * (1 - (1 - _KEEP) * self._spoken)
        self._frames += 1
        self.usual_energy = usual = (self._loudness + 0.1 * heard) / (self._spoken + 0.1)
        error, (own_snr, best_snr) = float(found.error[row]), found.mic_snr[row]
        ratios = [heard / usual, voiced / usual, error / removed, error / voiced, voiced / removed]
        ratios += [own_snr, best_snr, best_snr / (own_snr + 1e-6), present.sum() / 24, 1 + (~present).sum()]
        ratios += [1 + min(self._frames, 200), 1 + min(found.learned_frames[row], 300)]
        return np.concatenate([logs(np.append(segments / heard, ratios)), found.activity[row] / 8], dtype="f4")
