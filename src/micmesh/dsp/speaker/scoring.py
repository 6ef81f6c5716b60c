"""Cosine scoring of voiceprints, calibrated by logistic regression with duration as a quality measure (Mandasari 2013).

`benchmarks/speaker_trials.py` fits the weights, on readers that the net was not trained on.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from micmesh.dsp.primitives.units import Floats, Samples

SEGMENT_FRAMES = 16  # of speech for each embedding: about a second
_SAME_WITHIN = 0.5  # of the scatter
_WEIGHTS = np.array([29.26, -21.45, -15.01, 13.74])


@dataclass(frozen=True)
class Voiceprint:
    total: Samples  # the sum of its segments' embeddings
    segments: int

    @staticmethod
    def of(vectors: Sequence[Samples]) -> "Voiceprint":
        return Voiceprint(np.sum(vectors, axis=0), len(vectors))

    def __add__(self, other: "Voiceprint") -> "Voiceprint":
        return Voiceprint(self.total + other.total, self.segments + other.segments)

    def __sub__(self, other: "Voiceprint") -> "Voiceprint":
        return Voiceprint(self.total - other.total, self.segments - other.segments)

    @property
    def direction(self) -> Samples:
        return np.asarray(self.total / np.linalg.norm(self.total))

    @property
    def scatter(self) -> float:
        """The variance of its segments' embeddings, summed over dimensions."""
        return 1 - float(self.total @ self.total) / self.segments**2

    def coincides_with(self, other: "Voiceprint") -> bool:
        """Whether the two are as close as their own scatter leads one to expect of one voice.

        The calibration cannot know of voices that the net hardly tells apart, such as a synthesiser's. This can.
        """
        return 1 - float(self.direction @ other.direction) < _SAME_WITHIN * min(self.scatter, other.scatter)

    def log_likelihood_ratio(self, other: "Voiceprint") -> float:
        """That the two are one person's rather than two people's. It is 0 if either is empty."""
        return float(_WEIGHTS @ score_features(self, other)) if self.segments and other.segments else 0.0


def score_features(one: Voiceprint, other: Voiceprint) -> Floats:
    cosine, shortness = float(one.direction @ other.direction), 1 / one.segments + 1 / other.segments
    return np.outer([1, shortness**0.5], [cosine, 1]).ravel()
