"""The last two blocks of each channel, which are what the filter sees of a slot. A channel is a row."""

from collections.abc import Mapping, Sequence
from math import inf, nan

import numpy as np

from micmesh.dsp.mwf.estimate import Channel
from micmesh.dsp.native import kernel
from micmesh.dsp.primitives.units import BLOCK, Floats, Samples


class Windows:
    def __init__(self) -> None:
        self._blocks = np.zeros((0, 2, BLOCK), np.float32)
        self._newer_came: list[bool] = []
        self.are_whole: list[bool] = []  # whether both of a row's blocks came

    @property
    def samples(self) -> Samples:
        """(row, sample), with zeros where a block did not come. The array is never changed afterwards."""
        return self._blocks.reshape(-1, 2 * BLOCK)

    def rearrange(self, rows: list[int]) -> None:
        """Takes each channel's former row, or -1 if it is new."""
        self._blocks = np.concatenate([self._blocks, np.zeros((1, 2, BLOCK), np.float32)])[rows]
        self._newer_came = [row >= 0 and self._newer_came[row] for row in rows]
        self.are_whole = [row >= 0 and self.are_whole[row] for row in rows]

    def push(
        self, channels: Sequence[Channel], blocks: Mapping[Channel, Samples], repaired: Mapping[Channel, Samples]
    ) -> None:
        """Moves on by a slot. `channels` are the rows, and `repaired` are late blocks of the slot before."""
        before, self._blocks = self._blocks, np.empty_like(self._blocks)
        older, newer = self._blocks[:, 0], self._blocks[:, 1]
        older[:] = before[:, 1]
        for row, channel in enumerate(channels):
            if is_repaired := channel in repaired:
                older[row] = repaired[channel]
            newer[row] = blocks.get(channel, 0)
            self.are_whole[row] = channel in blocks and (is_repaired or self._newer_came[row])
        self._newer_came = [channel in blocks for channel in channels]

    def clear(self) -> None:
        self.rearrange([-1] * len(self._blocks))

    def measure(self) -> tuple[list[float], list[float]]:
        """Each row's energy, or 0 unless both its blocks are sound; and its newer one's variance, or NaN if lost."""
        energies, variances = (each.tolist() for each in _measure(self._blocks))
        sums = [older + newer if 0 < older < inf and 0 < newer < inf else 0.0 for older, newer in energies]
        return sums, [variance if came else nan for variance, came in zip(variances, self._newer_came, strict=True)]

    def whole(self, row: int) -> Samples | None:
        return self._blocks[row].ravel() if self.are_whole[row] else None


@kernel("_powers")
def _measure(blocks: Samples) -> tuple[Floats, Floats]:
    return np.square(blocks).sum(2), blocks[:, 1].var(1)
