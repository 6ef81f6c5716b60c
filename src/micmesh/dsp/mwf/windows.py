"""The last two blocks of each channel, which are what the filter sees of a slot. A channel is a row."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.estimate import Channel
from micmesh.dsp.native import kernel
from micmesh.dsp.primitives.units import BLOCK, Floats, Samples


class Windows:
    def __init__(self) -> None:
        self._blocks = np.zeros((0, 2, BLOCK), np.float32)
        self._arrived = np.zeros((0, 2), bool)

    @property
    def samples(self) -> Samples:
        """(row, sample). Where a block did not arrive, an older one is still there."""
        return self._blocks.reshape(len(self._blocks), -1)

    @property
    def arrived_samples(self) -> Samples:
        """(row, sample), with zeros where a block did not arrive."""
        blocks = self._blocks.copy()
        blocks[~self._arrived] = 0
        return blocks.reshape(-1, 2 * BLOCK)

    def rearrange(self, rows: list[int]) -> None:
        """Takes each channel's former row, or -1 if it is new."""
        self._blocks = np.pad(self._blocks, ((0, 1), (0, 0), (0, 0)))[rows]
        self._arrived = np.pad(self._arrived, ((0, 1), (0, 0)))[rows]

    def push(
        self, channels: Sequence[Channel], blocks: Mapping[Channel, Samples], repaired: Mapping[Channel, Samples]
    ) -> None:
        """Moves on by a slot. `channels` are the first rows, and `repaired` are late blocks of the slot before."""
        self._blocks[:, 0], self._arrived[:, 0], self._arrived[:, 1] = self._blocks[:, 1], self._arrived[:, 1], False
        for row, channel in enumerate(channels):
            for half, source in enumerate((repaired, blocks)):
                if (block := source.get(channel)) is not None:
                    self._blocks[row, half], self._arrived[row, half] = block, True

    def clear(self) -> None:
        self._arrived[:] = False

    def measure(self) -> tuple[Floats, NDArray[np.bool_], Floats]:
        """Each row's energy; whether both its blocks arrived and are sound; and its newer one's variance, or NaN."""
        energy, variance = _measure(self._blocks)
        is_sound = self._arrived & (energy > 0) & (energy < np.inf)
        return energy.sum(1), is_sound[:, 0] & is_sound[:, 1], np.where(self._arrived[:, 1], variance, np.nan)

    def are_whole(self, rows: list[int]) -> list[bool]:
        return [all(both) for both in self._arrived[rows].tolist()]

    def whole(self, row: int) -> Samples | None:
        return self._blocks[row].flatten() if self._arrived[row].all() else None


@kernel("_powers")
def _measure(blocks: Samples) -> tuple[Floats, Floats]:
    return np.square(blocks).sum(2), blocks[:, 1].var(1)
