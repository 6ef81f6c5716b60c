"""Which ends of a frame are so loud, beside its microphone's noise, that a cut there would break the 1 dB promise."""

import numpy as np

from micmesh.dsp.guard import Verdict

_EDGE = 128  # samples
# In simulated cuts, 99 in 100 of the frames that were spoiled had an end this far above the noise.
_PLAIN_LOUD, _FILTERED_LOUD = 10 ** (15 / 10), 10 ** (24 / 10)


def fragile_ends(verdict: Verdict) -> tuple[bool, bool]:
    """For the start and for the end. A filtered frame has a margin, and so bears more."""
    if verdict.samples is None:
        return False, False
    most = _EDGE * verdict.noise_power * (_FILTERED_LOUD if verdict.filtered else _PLAIN_LOUD)
    start, end = verdict.samples[:_EDGE], verdict.samples[-_EDGE:]
    return bool(np.dot(start, start) > most), bool(np.dot(end, end) > most)
