"""The layers of the filter's network and of the speaker net. Activations are (row, column, channel)."""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp import native
from micmesh.dsp.native import Indices, kernel
from micmesh.dsp.primitives.units import Floats

_PANEL = 32  # outputs that are computed together
_QUAD = 4  # bytes that one instruction multiplies and sums
_TOP_BYTES = {"avx512": 255, "avx2": 127}  # of a rounded input


class Taps(NamedTuple):
    """Makes a layer a convolution, over an odd number of rows and of columns, with zeros beyond the edges."""

    rows: int = 1
    columns: int = 1
    stride: int = 1  # along the columns
    dilation: int = 1  # likewise


POINTWISE = Taps()


class Layer(NamedTuple):
    is_rounded: bool
    panels: NDArray[np.float32 | np.int8]  # (panel, input, output, 1), or if rounded (panel, quad, output, input)
    columns: Floats  # (3, output): the bias, the step of the weights, and their sum in steps
    outputs: int
    taps: Taps

    @classmethod
    def of(cls, weight: Floats, bias: Floats, is_rounded: bool, taps: Taps = POINTWISE) -> Self:
        """`weight` is (tap and input, output). Rounded to bytes it is a quarter the size, and up to 4 times as fast."""
        outputs, depth = len(bias), _QUAD if is_rounded else 1
        weight, bias = np.pad(weight, ((0, 0), (0, -outputs % _PANEL))), np.pad(bias, (0, -outputs % _PANEL))
        steps = abs(weight).max(0) / 127 + 1e-30 if is_rounded else np.ones_like(bias)
        weight = np.rint(weight / steps) if is_rounded else weight
        ordered = weight.reshape(-1, depth, len(bias) // _PANEL, _PANEL).transpose(2, 0, 3, 1)
        panels = native.aligned_zeros(ordered.shape, np.int8 if is_rounded else np.float32)
        panels[:] = ordered
        return cls(is_rounded, panels, np.array([bias, steps, weight.sum(0)], np.float32), outputs, taps)


@kernel("_layers")
def apply(layer: Layer, inputs: list[Floats], plus: list[Floats], relu: bool) -> Floats:
    """`inputs` are joined along their channels, and `plus` are added to the result, with broadcasting.

    With AVX2 or AVX-512 a rounded layer also rounds its inputs to bytes: row by row, unless its taps span rows.
    """
    joined, taps = np.concatenate(inputs, -1), layer.taps
    if layer.is_rounded and (top := _TOP_BYTES.get(native.variant)):
        axes = (1, 2) if taps.rows == 1 else (0, 1, 2)
        least, most = joined.min(axes, keepdims=True, initial=0), joined.max(axes, keepdims=True, initial=1e-20)
        scale = top / (most - least)
        zero = np.rint(-least * scale)
        joined = (np.minimum(np.rint(joined * scale) + zero, top) - zero) / scale
    (rows, columns, _), reach = joined.shape, taps.columns // 2 * taps.dilation
    padded = np.pad(joined, ((taps.rows // 2,) * 2, (reach, reach), (0, 0)))
    starts = [(row, column * taps.dilation) for row in range(taps.rows) for column in range(taps.columns)]
    patches = np.concatenate([padded[r : r + rows, c : c + columns : taps.stride] for r, c in starts], -1)
    weight = layer.panels.transpose(1, 3, 0, 2).reshape(patches.shape[-1], -1) * layer.columns[1]
    outputs = sum(plus, (patches @ weight + layer.columns[0])[..., : layer.outputs])
    return np.asarray(np.maximum(outputs, 0) if relu else outputs)


@kernel("_layers")
def rectify(values: Floats, plus: Floats) -> Floats:
    return np.maximum(values + plus, 0)


@kernel("_layers")
def blend(memories: Floats, rows: Indices, gates: Floats, others_forget: bool) -> Floats:
    """Moves some `rows` of a minimal gated recurrent unit on (Zhou et al. 2016), in place, and returns them."""
    opening, candidate = np.split(np.tanh(gates), 2, -1)
    blended: Floats = memories[rows] + (0.5 + 0.5 * opening) * (candidate - memories[rows])
    if others_forget:
        memories[:] = 0
    memories[rows] = blended
    return blended


@kernel("_layers")
def most(values: Floats) -> Floats:
    """Over the rows."""
    return np.asarray(values.max(0, keepdims=True))


@kernel("_layers")
def pool(weights: Floats, values: Floats) -> Floats:
    """Sums of each row's columns. `weights` are (row or 1, sum, column)."""
    return weights @ values
