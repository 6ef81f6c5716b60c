"""One stream's recent Wiener weights, as the mean of |w|^2 for each node and band, over the stream's usual error.

That is the share of the error that a unit of a node's coding noise would add. `dsp.danse.BandGains` puts it to use.
The usual error is a geometric mean. A few bad frames would otherwise make the signals coarse, and so make more.
"""

import math
from collections.abc import Sequence

import numpy as np

from micmesh.dsp.codec.filtered import BANDS, EDGES, LOW_BANDS
from micmesh.dsp.mwf.estimate import Channel
from micmesh.dsp.mwf.grid import BINS, FIRST_BIN
from micmesh.dsp.primitives.units import Floats

_KEEP = 0.97  # for each frame that is measured
_FEWEST_FRAMES = 2.0

_BAND_OF_BIN = np.searchsorted(EDGES, np.arange(FIRST_BIN, FIRST_BIN + BINS), "right") - 1
_POOLING = (np.eye(BANDS)[_BAND_OF_BIN] / np.diff(EDGES)).astype(np.float32)  # (bin, band)
_POOLING[:, 0] *= 0.25  # under 100 Hz, and over 7.2 kHz: little of either is heard
_POOLING[:, -1] *= 0.1


class BandWeights:
    """All that it keeps are fading sums."""

    def __init__(self) -> None:
        self._channels: Sequence[Channel] = []
        self._sums = np.zeros((0, BANDS + 1))  # by channel: each band's, and then the number of frames
        self._log_error = self._frames = 0.0

    @property
    def is_known(self) -> bool:
        return self._frames > _FEWEST_FRAMES

    def add(self, channels: Sequence[Channel], weights: Floats, error: float) -> None:
        """Takes one frame's |w|, (channel, bin), and the energy of its error."""
        if channels != self._channels:
            before = dict(zip(self._channels, self._sums, strict=True))
            self._sums = np.array([before.get(channel, np.zeros(BANDS + 1)) for channel in channels])
            self._channels = channels
        powers = np.square(weights) @ _POOLING
        if not (error > 0 and np.isfinite(powers.sum() + error)):
            return
        # A microphone that the filter leaves out of its high band may be taken in with the next plan.
        is_wide = powers[:, -1] > 0
        if is_wide.any():
            powers[~is_wide, LOW_BANDS:] = np.exp(np.log(powers[is_wide, LOW_BANDS:] + 1e-9).mean(0))
        self._sums *= _KEEP
        self._sums[:, :BANDS] += powers
        self._sums[:, BANDS] += 1
        self._log_error = _KEEP * self._log_error + math.log(error)
        self._frames = _KEEP * self._frames + 1

    def by_node(self) -> dict[int, Floats]:
        """Returns each band's mean, for the nodes whose first microphone it has measured often enough."""
        counts = self._sums[:, BANDS]
        means = self._sums[:, :BANDS] / np.maximum(counts, 1)[:, None] / math.exp(self._log_error / self._frames)
        rows = zip(self._channels, means, counts, strict=True)
        return {node: mean for (node, microphone), mean, count in rows if microphone == 0 and count > _FEWEST_FRAMES}
