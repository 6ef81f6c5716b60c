"""What could still make a frame break the 1 dB promise once the guard has passed it: a cut beside it, or rounding."""

import numpy as np

from micmesh.dsp.guard import GuardDecision

_EDGE = 128  # samples
# In simulated cuts, 99 in 100 of the frames that were spoiled had an end this far above the noise.
_PLAIN_LOUD, _FILTERED_LOUD = 10 ** (15 / 10), 10 ** (24 / 10)
_ROUNDING_RMS = 2.0**-15 / 12**0.5  # of a stream's 16 bits: -101 dBFS
_FAINT_RMS = 2.8 * _ROUNDING_RMS  # at which rounding takes half of the 1 dB


def fragile_ends(decision: GuardDecision) -> tuple[bool, bool]:
    """Whether its start and its end are far above the noise. A filtered frame has a margin, and so bears more."""
    if decision.samples is None:
        return False, False
    most = _EDGE * decision.noise_power * (_FILTERED_LOUD if decision.filtered else _PLAIN_LOUD)
    start, end = decision.samples[:_EDGE], decision.samples[-_EDGE:]
    return bool(np.dot(start, start) > most), bool(np.dot(end, end) > most)


def is_faint(decision: GuardDecision, floor_rms: float) -> bool:
    """Whether its microphone has so little noise that rounding to 16 bits would add a good part to it."""
    if decision.samples is None or floor_rms > _FAINT_RMS:
        return False
    return not decision.filtered or decision.noise_power < _FAINT_RMS**2
