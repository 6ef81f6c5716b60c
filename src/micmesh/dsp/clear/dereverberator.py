"""Removes late echoes from the filter's estimates, with no second filter and no more delay.

Within one frame the filter is linear. So filtering the microphones less their echoes is the same as taking the filtered
echoes from the filtered microphones, and the second of those is already made.
"""

from collections.abc import Collection

import numpy as np

from micmesh.dsp.clear.wpe import EchoPredictor
from micmesh.dsp.mwf.grid import synthesise
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.stft import OVERLAP
from micmesh.dsp.primitives.units import BLOCK, Samples, Spectra

_TRUST = 0.85  # of a predicted echo, since some of it is the prediction's own error


class Dereverberator:
    """Call `echoes` after each `push` of the separator, before it learns. `learn` can wait until the frame is sent."""

    def __init__(self, separator: Separator) -> None:
        self._separator = separator
        self._predictor = EchoPredictor()
        self._tails: dict[int, Samples] = {}  # by stream: what the last window gives to the next frame

    def echoes(self, streams: Collection[int]) -> dict[int, Samples]:
        """What to subtract from the latest estimate of each of these streams. With none, it only keeps up."""
        self._predictor.push(*self._separator.heard())
        with np.errstate(all="ignore"):
            pairs = self._separator.filter_also(self._predictor.predict(), streams) if streams else {}
        tails, self._tails, frames = self._tails, {}, {}
        if not pairs:
            return {}
        voices, echoes = np.array([*zip(*pairs.values(), strict=True)])
        if not np.isfinite(echoes).all():  # one NaN would stay in its sums for ever
            self._predictor = EchoPredictor()
            return {}
        for stream, samples in zip(
            pairs, synthesise(voices - _no_louder(voices - _TRUST * echoes, voices)), strict=True
        ):
            samples[:OVERLAP] += tails.get(stream, 0)
            frames[stream], self._tails[stream] = samples[:BLOCK], samples[BLOCK:]
        return frames

    def learn(self) -> None:
        with np.errstate(all="ignore"):
            self._predictor.learn()


def _no_louder(spectrum: Spectra, limit: Spectra) -> Spectra:
    """Where removing an echo adds power, the prediction is wrong."""
    return np.asarray(spectrum * np.minimum(abs(limit) / (abs(spectrum) + 1e-20), 1), np.complex64)
