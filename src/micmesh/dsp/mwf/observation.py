"""A frame as the microphones heard it, and the room's noise floor beneath it."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf import _cues
from micmesh.dsp.mwf.steering import Matches, SteeringVectors
from micmesh.dsp.primitives.units import Floats, Spectra

_FLOOR_RISE = 1.013  # a frame: about 1 dB a second


class Observation(NamedTuple):
    spectra: Spectra  # (mic, bin)
    present: NDArray[np.bool_]  # (mic,)
    power: Floats  # (mic, bin), never zero; a missing mic is given the typical power
    typical: Floats  # (bin,), the mean over mics. Every learned cue is relative to it, so none depends on level.
    typical_before: Floats
    floor: Floats  # (bin,)
    matches: Matches


def observe(
    spectra: Spectra, present: NDArray[np.bool_], bearings: SteeringVectors, before: Observation | None
) -> Observation:
    """At least one mic must be present, and the others must be zero."""
    spectra = np.ascontiguousarray(spectra)
    power, (typical, floor) = np.empty(spectra.shape, np.float32), np.empty((2, spectra.shape[1]), np.float32)
    _cues.measure(spectra, present.astype(np.float32), power, typical, floor)
    if before is not None:
        floor = np.minimum(np.maximum(_FLOOR_RISE * before.floor, 1e-6 * floor), floor)
    typical_before = typical if before is None else before.typical
    return Observation(spectra, present, power, typical, typical_before, floor, bearings.match(spectra, power, present))


def power_of(spectra: Spectra) -> Floats:
    return np.square(np.abs(spectra))
