"""A TDOA vector: the strongest path from one source to every node. It has no coordinates, as no node knows its own.

Delays are in samples. A cross-spectrum is laid out as (bin, node).
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from micmesh.dsp.native.modules import Kernels
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Spectra
from micmesh.dsp.tracking.sketch import BINS, FIRST_BIN

_paths = Kernels("tracking._paths")

SAMPLES_PER_M = RATE_HZ / 343
RADIANS_PER_SAMPLE = (2 * np.pi / BLOCK * np.arange(FIRST_BIN, FIRST_BIN + BINS)).astype(np.float32)
STALE_SAMPLES = 10.0  # a move of this much outdates a path


class TdoaVector(NamedTuple):
    delays: Floats  # (node); only their differences mean anything
    strengths: Floats  # (node): the path's coherence. 0 where echoes hide it, and negative at an inverted microphone

    def widened(self, nodes: int) -> "TdoaVector":
        return TdoaVector(*np.pad(self, ((0, 0), (0, nodes - len(self.delays)))))


def packed(arrays: ArrayLike) -> Floats:
    """A copy in one piece, as the native loops take it."""
    return np.array(arrays, np.float32, order="C")


def steering(delays: Floats) -> Spectra:
    """The phasors (bin, node) of a sound that reaches each node with its delay."""
    angles = np.outer(RADIANS_PER_SAMPLE, -delays.astype(np.float32))
    phasors = np.empty(angles.shape, np.complex64)
    phasors.real, phasors.imag = np.cos(angles), np.sin(angles)
    return phasors


def wrapped(delays: Floats) -> Floats:
    """A sketch cannot tell apart delays that differ by a whole block."""
    return delays - BLOCK * np.round(delays / BLOCK)


def changes(before: TdoaVector, after: TdoaVector) -> Floats:
    """How much each delay has grown, less the growth that most strong paths share."""
    return np.asarray(_paths.changes(packed(before), packed(after)))


def aligned(paths: TdoaVector, to: TdoaVector) -> TdoaVector:
    """The same paths, with their delays counted from the same moment as those of `to`."""
    growths = changes(to, paths)
    weights = (paths.strengths * to.strengths) ** 2 / (1 + growths**4)
    delays = to.delays + growths - weights @ growths / (weights.sum() + 1e-12)
    return TdoaVector(wrapped(delays), paths.strengths)


def spread(before: TdoaVector, after: TdoaVector) -> float:
    """The size that most of the `changes` stay within. It is about 25 samples for a move of a metre."""
    return float(_paths.spread(packed(before), packed(after)))


def overlap(one: TdoaVector, other: TdoaVector, sway: float) -> float:
    """From 0 to nearly 1: the cosine of two sets of paths, where delays within `sway` samples count as equal.

    The best path is left out, since any one can be aligned.
    """
    return float(_paths.overlap(packed(one), packed(other), packed(sway)))


def most_together(paths: TdoaVector, samples: float) -> int:
    """The most paths whose delays are within so many samples of each other."""
    return int(_paths.most_together(packed(paths), packed(samples)))


def explain(paths: TdoaVector, lags: Floats, heights: Floats) -> None:
    """Sets the heights (node, node) to 0 of the pairs whose lags are those of these paths."""
    _paths.explain(packed(paths), lags, heights)


def followed(before: TdoaVector, after: TdoaVector, weight: float) -> TdoaVector:
    """A path that was not heard fades, and gives way to another only if that is stronger."""
    _paths.follow(packed(before), paths := packed(after), packed(weight))
    return TdoaVector(paths[0], paths[1])


def power(spectra: Spectra) -> Floats:
    powers: Floats = spectra.real**2 + spectra.imag**2
    return powers


def chance(cross: Spectra) -> Floats:
    """For each node, the standard deviation of what its bins would add up to if their phases were random."""
    deviations: Floats = np.sqrt(power(cross).sum(axis=0) / 2) + np.float32(1e-6)
    return deviations
