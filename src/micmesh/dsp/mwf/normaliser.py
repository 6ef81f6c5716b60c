"""Brings a microphone that is far louder or fainter than the others into line, so that it cannot drown their cues."""

from dataclasses import dataclass
from math import log10
from statistics import median_low

from micmesh.dsp.mwf.covariances import Former

_FOLLOWING = 0.03  # for each frame, once a mic has been heard for a while
_TOLERANCE_DB = 14  # a change of gain must be learned again by every shape, so changes are kept rare


@dataclass(slots=True)
class _Mic:
    gain_db: float = 0.0
    mean_db: float = 0.0  # over the median mic's level
    frames: int = 0  # that it has been heard for


class GainNormaliser:
    def __init__(self) -> None:
        self._mics: list[_Mic] = []

    def rearrange(self, mics: Former) -> None:
        self._mics = [_Mic() if before is None else self._mics[before] for before in mics]

    def gains(self, energies: list[float]) -> list[float]:
        """For each mic, given its energy in the latest frame, or 0 if it is missing. In most rooms they are all 1."""
        middle = median_low(filter(None, energies))
        for mic, energy in zip(self._mics, energies, strict=True):
            if energy:
                mic.frames += 1
                rate = _FOLLOWING if mic.frames * _FOLLOWING > 1 else 1 / mic.frames
                mic.mean_db += rate * (10 * log10(energy / middle) - mic.mean_db)
                if abs(mic.mean_db + mic.gain_db) > _TOLERANCE_DB:
                    mic.gain_db = -mic.mean_db
        return [10 ** (mic.gain_db / 20) if mic.gain_db else 1.0 for mic in self._mics]
