"""Cosine scoring of voiceprints, calibrated by logistic regression with duration as a quality measure (Mandasari 2013).

`benchmarks/identity` fits the weights, on the filtered sound of readers that the net was not trained on.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Self

import numpy as np

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.speaker.embedding import DIMENSIONS

_WEIGHTS = np.array([9.49, -10.21, -3.46, 6.55])
_LEAST_S = 0.1
_OVERLAP_S = 0.7  # segments share their sound, so this much speech shows no scatter
_USUAL_SCATTER, _PRIOR_S = 0.3, 0.05  # and for how much speech that counts
_TRUSTED_SCATTERS, _MOST_RATIO = (0.08, 0.16), 6.0


@dataclass(frozen=True)
class Voiceprint:
    """One voiceprint, or an array of them."""

    sums: Floats = field(default_factory=lambda: np.zeros(DIMENSIONS + 1))  # each embedding times its seconds; seconds

    @classmethod
    def of(cls, vector: Floats, seconds: float) -> Self:
        return cls(seconds * np.append(vector, 1.0))

    @classmethod
    def stack(cls, voiceprints: Sequence["Voiceprint"]) -> Self:
        return cls(np.reshape([each.sums for each in voiceprints], (-1, DIMENSIONS + 1)))

    def __add__(self, other: "Voiceprint") -> "Voiceprint":
        return Voiceprint(self.sums + other.sums)

    def __sub__(self, other: "Voiceprint") -> "Voiceprint":
        return Voiceprint(self.sums - other.sums)

    @property
    def seconds(self) -> Floats:
        return self.sums[..., -1]

    @property
    def scatter(self) -> Floats:
        """The variance of its embeddings, summed over dimensions."""
        seconds, total = abs(self.seconds), self.sums[..., :-1]
        spread = (seconds - np.vecdot(total, total) / (seconds + 1e-6)).clip(min=0)
        return np.asarray((spread + _PRIOR_S * _USUAL_SCATTER) / ((seconds - _OVERLAP_S).clip(min=0) + _PRIOR_S))

    def log_likelihood_ratio(self, other: "Voiceprint") -> Floats:
        """That the two are one person's rather than two people's. It is 0 if either is empty. Arrays broadcast.

        A voice whose segments hardly scatter, such as a synthesiser's, is of a kind that the net barely tells apart.
        That two of them are alike then says nothing.
        """
        most = np.interp(np.minimum(self.scatter, other.scatter), _TRUSTED_SCATTERS, (0, _MOST_RATIO))
        is_heard = np.minimum(self.seconds, other.seconds) > _LEAST_S
        return np.asarray(np.minimum(score_features(self, other) @ _WEIGHTS, most) * is_heard)


def score_features(one: Voiceprint, other: Voiceprint) -> Floats:
    first, second = one.sums[..., :-1], other.sums[..., :-1]
    cosine = np.vecdot(first, second) / np.sqrt(np.vecdot(first, first) * np.vecdot(second, second) + 1e-12)
    nearness = -np.log(1.1 - cosine)
    shortness = np.sqrt(1 / (abs(one.seconds) + 0.3) + 1 / (abs(other.seconds) + 0.3))
    return np.stack([nearness, np.ones_like(nearness), shortness * nearness, shortness], axis=-1)
