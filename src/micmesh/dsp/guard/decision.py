"""What the guard decided, and what could still make that frame break the 1 dB promise: a cut beside it, or rounding."""

import math
from dataclasses import dataclass

import numpy as np

from micmesh.dsp.primitives.units import Samples

_EDGE = 128  # samples
# In simulated cuts, 99 in 100 of the frames that were spoiled had an end this far above the noise.
_PLAIN_LOUD, _FILTERED_LOUD = 10 ** (15 / 10), 10 ** (24 / 10)
_ROUNDING_RMS = 2.0**-15 / 12**0.5  # of a stream's 16 bits: -101 dBFS
_NOISE_PER_ERROR = 2.8**2  # in power, at which that error takes half of the 1 dB


@dataclass(frozen=True)
class GuardDecision:
    samples: Samples | None  # None is silence
    step: float = 0.0  # the coarsest quantiser step that does the block no harm
    filtered: bool = False  # if not, the block is the reference's own signal, or silence
    noise_power: float = math.inf  # of all at the reference but the talker; infinite if nothing is promised
    substitute: int | None = None  # a node whose own signal is to be sent in the block's place, degraded
    ringing_power: float = 0.0  # that the last frame's error, and the loss of its own rumble, spread into its band
    is_degraded: bool = False  # it is the reference's own signal, and is to be marked as degraded

    @property
    def is_silent(self) -> bool:
        return self.samples is None and self.substitute is None


def fragile_ends(decision: GuardDecision) -> tuple[bool, bool]:
    """Whether its start and its end are far above the noise. A filtered frame has a margin, and so bears more."""
    if decision.samples is None:
        return False, False
    most = _EDGE * decision.noise_power * (_FILTERED_LOUD if decision.filtered else _PLAIN_LOUD)
    start, end = decision.samples[:_EDGE], decision.samples[-_EDGE:]
    return bool(np.dot(start, start) > most), bool(np.dot(end, end) > most)


def is_faint(decision: GuardDecision, floor_rms: float, step: float = 0.0) -> bool:
    """Whether its microphone has so little noise that coding at that step, rounding and ringing add much to it."""
    least_power = _NOISE_PER_ERROR * (_ROUNDING_RMS**2 + step**2 / 12 + decision.ringing_power)
    if decision.samples is None or floor_rms**2 > least_power:
        return False
    return not decision.filtered or decision.noise_power < least_power
