"""Reads audio between its samples, at a rate close to its own: how one clock's samples become another's.

At such a rate the fraction of a sample hardly moves within a block. So one windowed sinc, expanded as a cubic in that
small movement (a Farrow filter), serves the whole block, and the work is a single matrix product.
"""

import math

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from micmesh.dsp.units import Samples

_HALF_TAPS = 20
REACH = _HALF_TAPS + 1  # samples needed on each side of a position

_KAISER_BETA = 7.5
_PHASES = 32  # expansions tabled for each sample of delay
_SWING = 0.16  # how far from its tabled fraction a cubic still holds, in samples
_TERMS = 4
_ROW = 32  # outputs for each row of the matrix product
_ROW_INPUTS = _ROW + 2 * _HALF_TAPS


def _expansions() -> Samples:
    """(phase, term, input, output): the banded matrices that take a row of inputs to each term of its outputs."""
    swings = _SWING * np.polynomial.chebyshev.chebpts1(_TERMS)
    fractions = np.linspace(-0.5, 0.5, _PHASES + 1)
    distance = np.arange(-_HALF_TAPS, _HALF_TAPS + 1) - fractions[:, None, None] - swings[:, None]
    taps = np.sinc(distance) * np.i0(_KAISER_BETA * np.sqrt(1 - (distance / REACH) ** 2)) / np.i0(_KAISER_BETA)
    terms = np.linalg.solve(np.vander(swings), taps)
    padded = np.pad(terms, [(0, 0), (0, 0), (_ROW - 1, _ROW - 1)])
    return np.ascontiguousarray(sliding_window_view(padded, _ROW, axis=-1)[..., ::-1], dtype=np.float32)


_EXPANSIONS = _expansions()


def read_at(samples: Samples, start: float, step: float, count: int) -> Samples:
    """The signal (..., sample) at positions start + step * i, for i below `count`. Beyond its ends it is silent.

    The error is under -60 dB up to 7 kHz. Any step near 1 will do, but beyond 300 ppm a block is read in pieces.
    """
    if abs(step - 1) * (count - 1) > 2 * _SWING:
        half = count // 2
        pieces = read_at(samples, start, step, half), read_at(samples, start + step * half, step, count - half)
        return np.concatenate(pieces, axis=-1)
    middle = start + (step - 1) * (count - 1) / 2
    whole = round(middle)
    phase = round((middle - whole + 0.5) * _PHASES)
    rows = _rows(samples, whole - _HALF_TAPS, math.ceil(count / _ROW))
    terms = (rows @ _EXPANSIONS[phase]).reshape(*samples.shape[:-1], _TERMS, rows.shape[-2] * _ROW)[..., :count]
    swing = np.arange(count, dtype=np.float32) * np.float32(step - 1)
    swing += np.float32(start - whole - (phase / _PHASES - 0.5))
    result: Samples = terms[..., 0, :].copy()
    for term in range(1, _TERMS):
        result *= swing
        result += terms[..., term, :]
    return result


def _rows(samples: Samples, first: int, count: int) -> Samples:
    """(..., 1, row, input): overlapping runs of the samples from index `first` on."""
    span = np.zeros((*samples.shape[:-1], count * _ROW + 2 * _HALF_TAPS), np.float32)
    present = samples[..., max(first, 0) : max(first + span.shape[-1], 0)]
    span[..., max(-first, 0) :][..., : present.shape[-1]] = present
    strides = (*span.strides[:-1], 0, _ROW * span.itemsize, span.itemsize)
    rows: Samples = np.ndarray((*span.shape[:-1], 1, count, _ROW_INPUTS), np.float32, span, strides=strides)
    return rows.copy()
