"""Farrow resampler (Farrow 1988), for ratios close to 1: it turns one clock's samples into another's.

At such a ratio the fractional delay hardly changes from one output to the next. So one Kaiser-windowed sinc, expanded
as a cubic polynomial in that small change, serves a whole run of outputs.
"""

import numpy as np

from micmesh.dsp.primitives._samples import interpolate
from micmesh.dsp.primitives.units import Samples

_HALF_TAPS = 20
REACH = _HALF_TAPS + 1  # samples needed on each side of a position

_KAISER_BETA = 7.5
_PHASES = 32  # expansions tabled for each sample of delay
_SWING = 0.16  # how far from its tabled fraction a cubic still holds, in samples
_TERMS = 4


def _expansions() -> Samples:
    """(phase, tap, term), the highest power first."""
    swings = _SWING * np.polynomial.chebyshev.chebpts1(_TERMS)
    fractions = np.linspace(-0.5, 0.5, _PHASES + 1)
    distance = np.arange(-_HALF_TAPS, _HALF_TAPS + 1) - fractions[:, None, None] - swings[:, None]
    taps = np.sinc(distance) * np.i0(_KAISER_BETA * np.sqrt(1 - (distance / REACH) ** 2)) / np.i0(_KAISER_BETA)
    return np.ascontiguousarray(np.linalg.solve(np.vander(swings), taps).swapaxes(1, 2), np.float32)


EXPANSIONS = _expansions()


def read_at(samples: Samples, start: float, step: float, count: int) -> Samples:
    """The signal (..., sample) at start + step * i, for i below `count`. Beyond its ends it is silent.

    The error is under -60 dB up to 7 kHz, for any step within 1.5% of 1.
    """
    out = np.empty((*samples.shape[:-1], count), np.float32)
    interpolate(EXPANSIONS, np.ascontiguousarray(samples, np.float32), start, step, out, out.size // max(count, 1))
    return out
