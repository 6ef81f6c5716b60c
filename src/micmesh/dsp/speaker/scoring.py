"""Cosine scoring of voiceprints, calibrated by logistic regression with duration as a quality measure (Mandasari 2013).

`benchmarks/identity` fits the weights, on the filtered sound of readers that the net was not trained on.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Self

import numpy as np

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.speaker.embedding import DIMENSIONS

_WEIGHTS = np.array([8.62, -10.05, -1.81, 5.86])
_LEAST_S = 0.1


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

    def log_likelihood_ratio(self, other: "Voiceprint") -> Floats:
        """That the two are one person's rather than two people's. It is 0 if either is empty. Arrays broadcast."""
        return np.asarray(score_features(self, other) @ _WEIGHTS * (np.minimum(self.seconds, other.seconds) > _LEAST_S))


def score_features(one: Voiceprint, other: Voiceprint) -> Floats:
    first, second = one.sums[..., :-1], other.sums[..., :-1]
    cosine = np.vecdot(first, second) / np.sqrt(np.vecdot(first, first) * np.vecdot(second, second) + 1e-12)
    nearness = -np.log(1.1 - cosine)
    shortness = np.sqrt(1 / (np.abs(one.seconds) + 0.3) + 1 / (np.abs(other.seconds) + 0.3))
    return np.stack([nearness, np.ones_like(nearness), shortness * nearness, shortness], axis=-1)
