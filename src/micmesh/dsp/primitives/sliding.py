"""Filters that slide along an axis, as in `scipy.ndimage`, which a node has no memory for."""

from typing import Any, Literal

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import Floats


def windows(values: NDArray[Any], size: int, axis: int, mode: Literal["edge", "wrap", "symmetric"]) -> NDArray[Any]:
    """Each value's neighbours, on a new last axis. `mode` is as in `np.pad`."""
    widths = [(0, 0)] * values.ndim
    widths[axis] = size // 2, (size - 1) // 2
    return sliding_window_view(np.pad(values, widths, mode), size, axis)


def blurred(values: Floats, sigma: float) -> Floats:
    """By a Gaussian, along the last axis."""
    reach = int(4 * sigma + 0.5)
    weights = np.exp(-0.5 * (np.arange(-reach, reach + 1) / sigma) ** 2)
    near = windows(values, len(weights), -1, "symmetric")
    return np.asarray(np.einsum("...w,w", near, (weights / weights.sum()).astype(values.dtype)))
