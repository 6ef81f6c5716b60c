"""A frame as the microphones heard it, and the room's noise floor beneath it."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.units import Floats, Spectra
from micmesh.dsp.wiener import _cues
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
    """At least one mic must be present, and the others must be zero."""
    spectra = np.ascontiguousarray(spectra)
    power, (typical, floor) = np.empty(spectra.shape, np.float32), np.empty((2, spectra.shape[1]), np.float32)
    _cues.measure(spectra, present.astype(np.float32), power, typical, floor)
    if before is not None:
        floor = np.minimum(np.maximum(_FLOOR_RISE * before.floor, 1e-6 * floor), floor)
    typical_before = typical if before is None else before.typical
    return Hearing(spectra, present, power, typical, typical_before, floor, bearings.match(spectra, power, present))


def power_of(spectra: Spectra) -> Floats:
    return np.square(np.abs(spectra))
