"""What a peer is given, and what it gives back."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment
from scipy.signal import ShortTimeFFT, get_window

from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.lab.scene import Turn


@dataclass(frozen=True)
class Given:
    mics: Samples  # (node, sample): every node's first microphone
    snr_db: Floats  # (talker, node), from the truth
    nearness_db: Floats  # (talker, node), from the truth too; very low for a faulty microphone
    turns: Sequence[Turn] = ()  # the true ones

    @property
    def talkers(self) -> int:
        return len(self.snr_db)

    def best_nodes(self, count: int, *, nearest: bool = False) -> list[int]:
        """Up to `count` different nodes: every talker's best, in the order of talkers, then their next best."""
        scores_db = self.nearness_db if nearest else self.snr_db
        chosen: list[int] = []
        while len(chosen) < min(count, len(self.mics)):
            free = np.setdiff1d(np.arange(len(self.mics)), chosen)
            chosen += free[linear_sum_assignment(scores_db[:, free], maximize=True)[1]].tolist()
        return chosen[:count]


@dataclass(frozen=True)
class Separated:
    voices: Samples  # (candidate, sample); in the order of talkers, unless `unsorted`
    references: list[int]  # by talker: the node at which its voice is estimated
    mics: int  # how many microphones' raw audio it took
    delay_s: float  # of the method alone, with no radio and no computing; infinite if it needs the whole recording
    unsorted: bool = False  # the truth must pick each talker's candidate, and scale it at each frequency


class Stft:
    """Square-root Hann windows. Spectra are (..., bin, frame)."""

    def __init__(self, window: int, overlaps: int = 2) -> None:
        self.window_s = window / RATE_HZ
        self._transform = ShortTimeFFT(np.sqrt(get_window("hann", window)), window // overlaps, RATE_HZ)
        self.hz = self._transform.f

    def analyse(self, samples: Samples) -> NDArray[np.complex64]:
        return np.array([self._transform.stft(row).astype(np.complex64) for row in samples])

    def synthesise(self, spectra: NDArray[np.complexfloating], count: int) -> Samples:
        return np.asarray(self._transform.istft(spectra, k1=count), np.float32)

    def middles(self, count: int) -> NDArray[np.intp]:
        """The sample at the middle of each frame of that many samples, or the nearest that there is."""
        return np.rint(self._transform.t(count) * RATE_HZ).astype(np.intp).clip(0, count - 1)
