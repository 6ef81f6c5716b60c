"""The guard: sends as much of the filter's work as is safe, and else the plain reference, or silence.

No blind filter is never worse than its best microphone, so the 1 dB promise is kept by judging every block.
"""

import math
from dataclasses import dataclass

import numpy as np

from micmesh.dsp.codec import NoiseFloor
from micmesh.dsp.guard.features import BAND_WIDTHS, Observer
from micmesh.dsp.guard.policy import (
    DEPTHS,
    MEAN_COST_RATE,
    PLAIN,
    SILENCE,
    choose,
    error_costs,
    trained_policy,
    trouble,
)
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.primitives.fft import idct
from micmesh.dsp.primitives.units import BLOCK, Samples

_STEP_PER_ERROR = 0.4  # adds 1.3% to the error that is there already
_STEP_PER_FLOOR = 0.6
_FIRST_MEAN_COST = 10.0
_FLOOR_FOUND_BLOCKS = 100  # a stream is born in mid-sentence, and its quietest block so far may be loud


@dataclass(frozen=True)
class GuardDecision:
    samples: Samples | None  # None is silence
    step: float = 0.0  # the coarsest quantiser step that does the block no harm
    filtered: bool = False  # if not, the block is the reference's own signal, or silence
    noise_power: float = math.inf  # of all at the reference but the talker; infinite if nothing is promised


class Guard:
    def __init__(self, caution: float) -> None:
        self._caution = caution
        self._observer = Observer()
        self._floor = NoiseFloor()
        self._blocks = 0
        self._mean_cost = np.full(1, _FIRST_MEAN_COST)

    @property
    def floor_rms(self) -> float:
        return self._floor.rms

    @property
    def knows_the_floor(self) -> bool:
        return self._blocks >= _FLOOR_FOUND_BLOCKS

    def judge(self, estimate: Estimate, elsewhere: bool = False) -> GuardDecision:
        """`elsewhere` says that the talker may be speaking from a place that the filter takes for another's."""
        reference = estimate.reference
        assert reference is not None
        self._floor.update(reference)
        self._blocks += 1
        plain_step = _STEP_PER_FLOOR * self._floor.rms * min(self._blocks / _FLOOR_FOUND_BLOCKS, 1)
        if estimate.evidence is None and estimate.dozing:
            return GuardDecision(None)
        if estimate.evidence is None:
            return GuardDecision(reference, plain_step, noise_power=self._floor.rms**2)
        if not self._caution and estimate.joint:
            return GuardDecision(
                estimate.voice, max(_STEP_PER_ERROR * estimate.error_rms, plain_step / 4), filtered=True
            )
        if not self._caution:
            return GuardDecision(None if estimate.dozing else reference, plain_step)

        look = self._observer.look(estimate)
        opinion = trained_policy().consider(look.features[None])
        costs = error_costs(opinion, np.array([look.heard / look.level]), np.array([estimate.joint]))
        self._mean_cost += MEAN_COST_RATE * (trouble(costs, opinion.risks) - self._mean_cost)
        option = int(choose(costs, opinion.risks, self._mean_cost, np.array([look.resting]), self._caution)[0])
        if elsewhere and look.resting:
            option = PLAIN
        step = _STEP_PER_ERROR * float(np.sqrt(opinion.errors[0, option] * look.heard / BLOCK))
        noise_power = float(opinion.errors[0, PLAIN] * look.heard / BLOCK)
        if option == SILENCE:
            return GuardDecision(None)
        if option == PLAIN:
            return GuardDecision(reference, min(step, plain_step), noise_power=noise_power)
        removed = idct(DEPTHS[option] * np.repeat(opinion.gains[0], BAND_WIDTHS) * look.removed)
        return GuardDecision((reference - removed).astype(np.float32), step, filtered=True, noise_power=noise_power)
