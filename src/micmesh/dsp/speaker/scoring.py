"""Cosine scoring of voiceprints, calibrated by logistic regression with duration as a quality measure (Mandasari 2013).

`benchmarks/identity` fits the weights, on the filtered sound of readers that the net was not trained on.
"""

from dataclasses import dataclass, field
from typing import Self

import numpy as np

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.speaker.embedding import DIMENSIONS

SCORE_WEIGHTS = np.array([22.1, -17.2, 2.1, 10.6, -1.4])
_LEAST_S = 0.1


@dataclass(frozen=True)
class Voiceprint:
    """One voiceprint, or an array of them."""

    sums: Floats = field(default_factory=lambda: np.zeros(DIMENSIONS + 1))  # each embedding times its seconds; seconds

    @classmethod
    def of(cls, vector: Floats, seconds: float) -> Self:
        return cls(seconds * np.append(vector, 1.0))

    def __add__(self, other: "Voiceprint") -> "Voiceprint":
        return Voiceprint(self.sums + other.sums)

    def __sub__(self, other: "Voiceprint") -> "Voiceprint":
        return Voiceprint(self.sums - other.sums)

    @property
    def seconds(self) -> Floats:
        return self.sums[..., -1]

    def log_likelihood_ratio(self, other: "Voiceprint") -> Floats:
        """That the two are one person's rather than two people's. It is 0 if either is empty. Arrays broadcast."""
        return np.asarray(score_features(self, other) @ SCORE_WEIGHTS)


def score_features(one: Voiceprint, other: Voiceprint) -> Floats:
    first, second = one.sums[..., :-1], other.sums[..., :-1]
    cosine = np.vecdot(first, second) / np.sqrt(np.vecdot(first, first) * np.vecdot(second, second) + 1e-12)
    noises = 1 / (abs(one.seconds) + 0.3), 1 / (abs(other.seconds) + 0.3)
    shortness, both_short = np.sqrt(noises[0] + noises[1]), noises[0] * noises[1]
    is_heard = np.minimum(one.seconds, other.seconds) > _LEAST_S
    features = np.empty((*cosine.shape, len(SCORE_WEIGHTS)), cosine.dtype)
    for index, feature in enumerate((cosine, 1, shortness * cosine, shortness, both_short)):
        features[..., index] = feature
    return np.asarray(features * is_heard[..., None])
