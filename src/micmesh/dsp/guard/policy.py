"""The guard's choice, from features alone: the option with the least expected error plus the price of its risk.

One net says how much of what the filter removed should really come out of each band. A jury of others then predicts,
for each option, the error that it leaves and the chance that it breaks the 1 dB promise.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from micmesh.dsp.guard.net import Layer, activations
from micmesh.dsp.primitives.units import Floats

WEIGHTS = Path(__file__).with_name("weights.npz")

DEPTHS = np.array([1.0, 0.75, 0.5])  # options 0 to 2 remove this share of what the gains say
SILENCE, PLAIN = len(DEPTHS), len(DEPTHS) + 1  # the plain reference, last, is the one option with no risk
OPTIONS = PLAIN + 1
MARGINS_DB = np.array([-0.8, 0.5, 2.0, 4.0])  # misses are rare, so the jury also learns from near misses

MEAN_COST_RATE = 0.04  # a frame

# Of a broken promise, by option. Between turns the alternative to silence is other people's words, in the captions.
_PRICES = np.array([1e3, 1e3, 1e3, 3e3, 0])
_PRICES_AT_REST = np.array([1e3, 1e3, 1e3, 500, 0])
_TROUBLE_PRICE = 1e4
_USUAL_ERROR = 0.02  # of a filtered frame, over the talker's mean power
_LOUDEST = 5.0  # beyond this, it is likelier that the mean is wrong than that so much is at stake


class Opinion(NamedTuple):
    gains: Floats  # (frame, band)
    errors: Floats  # (frame, option), over the energy of the reference
    risks: Floats  # (frame, option)


@dataclass(frozen=True)
class Policy:
    blender: Sequence[Layer]
    jury: Sequence[Layer]

    @classmethod
    def load(cls, file: Path) -> Self:
        with np.load(file) as stored:
            arrays = [stored[name].astype(np.float32) for name in stored.files]
        layers = [Layer(*pair) for pair in zip(arrays[::2], arrays[1::2], strict=True)]
        return cls(layers[: len(layers) // 2], layers[len(layers) // 2 :])

    def save(self, file: Path) -> None:
        np.savez_compressed(file, *(part.astype(np.float16) for layer in (*self.blender, *self.jury) for part in layer))

    def consider(self, features: Floats) -> Opinion:
        votes = activations(self.jury, features)[-1]
        risks = expit(votes[..., OPTIONS :: len(MARGINS_DB)]).mean(0)
        return Opinion(
            gains=gains_from(activations(self.blender, features)[-1][0]),
            errors=np.exp(votes[..., :OPTIONS].mean(0)),
            risks=np.concatenate([risks, np.zeros((len(risks), 1))], axis=1),
        )


@cache
def trained_policy() -> Policy:
    return Policy.load(WEIGHTS)


def gains_from(outputs: Floats) -> Floats:
    gains: Floats = 1.5 * expit(outputs + 0.7)
    return gains


def error_costs(opinion: Opinion, loudness: Floats, joint: NDArray[np.bool_]) -> Floats:
    """(frame, option), in frames of usual error. `loudness` is the reference's energy over the talker's mean."""
    costs = opinion.errors * np.minimum(loudness, _LOUDEST)[:, None] / _USUAL_ERROR
    costs[~joint, :SILENCE] = np.inf  # a frame that names one node must be that node's signal, or silence
    return costs


def trouble(costs: Floats, risks: Floats) -> Floats:
    """How bad each frame's best option is."""
    return np.asarray(np.minimum((costs + _TROUBLE_PRICE * risks).min(1), 100))


def choose(costs: Floats, risks: Floats, worry: Floats, resting: NDArray[np.bool_], caution: float) -> NDArray[np.intp]:
    """An option for each frame. `worry` is the running mean of `trouble`.

    Gain is a ratio, so where errors are already large, one more costs little, and is not worth a risk.
    """
    prices = caution * np.where(resting[:, None], _PRICES_AT_REST, _PRICES)
    return np.asarray((np.log1p(costs / (0.3 + worry[:, None])) + prices * risks).argmin(1))
