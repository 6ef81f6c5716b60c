"""The guard: decides for each block whether the filter's estimate, the plain reference or silence is safe to send."""

from dataclasses import dataclass

from micmesh.dsp.codec import NoiseFloor
from micmesh.dsp.separator import Estimate
from micmesh.dsp.units import Samples

_REMOVED_OVER_ERROR = 4.0  # the filter is trusted when it took out much more than it may have got wrong


@dataclass(frozen=True)
class Verdict:
    samples: Samples | None  # None is silence
    step: float = 0.0  # the coarsest quantiser step that does the block no harm
    filtered: bool = False  # if not, the block is the reference's own signal, or silence


class Guard:
    def __init__(self, caution: float) -> None:
        self._caution = caution
        self._floor = NoiseFloor()

    def judge(self, estimate: Estimate) -> Verdict:
        assert estimate.reference is not None
        self._floor.update(estimate.reference)
        if estimate.voice.std() < 0.3 * self._floor.rms:
            return Verdict(None)
        removed = estimate.reference - estimate.voice
        if removed.var() < self._caution * _REMOVED_OVER_ERROR * estimate.error_rms**2:
            return Verdict(estimate.reference, 0.5 * self._floor.rms)
        return Verdict(estimate.voice, 0.35 * estimate.error_rms, filtered=True)
