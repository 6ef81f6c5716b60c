"""A frame as the microphones heard it, and the room's noise floor beneath it."""

from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.units import Floats, Spectra
from micmesh.dsp.wiener import _spatial
from micmesh.dsp.wiener._spatial import LANES
from micmesh.dsp.wiener.bearings import Bearings, Matches

_FLOOR_RISE = 1.013  # a frame: about 1 dB a second


class Hearing(NamedTuple):
    spectra: Spectra  # (mic, bin)
    present: NDArray[np.bool_]  # (mic,)
    power: Floats  # (mic, bin), never zero; a missing mic is given the typical power
    typical: Floats  # (bin,), the mean over mics. Every learned cue is relative to it, so none depends on level.
    typical_before: Floats
    floor: Floats  # (bin,)
    matches: Matches


def hear(spectra: Spectra, present: NDArray[np.bool_], bearings: Bearings, before: Hearing | None) -> Hearing:
    """At least one mic must be present."""
    power = power_of(spectra)
    typical = (present / present.sum()).astype(np.float32) @ power
    typical += 1e-7 * typical.mean() + 1e-18
    power += 1e-4 * typical
    power[~present] = typical
    floor = smooth(typical, 17)
    if before is not None:
        floor = np.clip(_FLOOR_RISE * before.floor, 1e-6 * floor, floor)
    typical_before = typical if before is None else before.typical
    return Hearing(spectra, present, power, typical, typical_before, floor, bearings.match(spectra, power, present))


def power_of(spectra: Spectra) -> Floats:
    return np.square(np.abs(spectra))


def smooth(values: Floats, bins: int) -> Floats:
    """The mean over an odd number of bins, the outer two counting half. Rows must be whole tiles."""
    smoothed = np.empty(values.shape, np.float32)
    _spatial.smooth(
        np.ascontiguousarray(values).reshape(-1, values.shape[-1] // LANES, 1, LANES), _taps(bins), smoothed
    )
    return smoothed


@cache
def _taps(bins: int) -> Floats:
    taps = np.ones(bins, np.float32)
    taps[[0, -1]] = 0.5
    return np.asarray(taps / taps.sum())
