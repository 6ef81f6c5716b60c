"""A TDOA vector: the strongest path from one source to every node. It has no coordinates, as no node knows its own.

Delays are in samples. A cross-spectrum is laid out as (bin, node).
"""

from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Spectra
from micmesh.dsp.tracking.sketch import BINS, FIRST_BIN

SAMPLES_PER_M = RATE_HZ / 343
RADIANS_PER_SAMPLE = (2 * np.pi / BLOCK * np.arange(FIRST_BIN, FIRST_BIN + BINS)).astype(np.float32)
STALE_SAMPLES = 10.0  # a move of this much outdates a path
_AGREEING = 6.0  # samples: changes of delay that are this close count as one


class TdoaVector(NamedTuple):
    delays: Floats  # (node); only their differences mean anything
    strengths: Floats  # (node): the path's coherence. 0 where echoes hide it, and negative at an inverted microphone

    def widened(self, nodes: int) -> "TdoaVector":
        return TdoaVector(*np.pad(self, ((0, 0), (0, nodes - len(self.delays)))))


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
    """How much each delay has grown, less the growth that most strong paths share. Both may be (..., node)."""
    growths = wrapped(after.delays - before.delays)
    weights = (before.strengths * after.strengths) ** 2
    support = 1 / (1 + ((growths[..., None] - growths[..., None, :]) / _AGREEING) ** 2) @ weights[..., None]
    return wrapped(growths - np.take_along_axis(growths, support.argmax(axis=-2), axis=-1))


def aligned(paths: TdoaVector, to: TdoaVector) -> TdoaVector:
    """The same paths, with their delays counted from the same moment as those of `to`."""
    growths = changes(to, paths)
    weights = (paths.strengths * to.strengths) ** 2 / (1 + growths**4)
    delays = to.delays + growths - weights @ growths / (weights.sum() + 1e-12)
    return TdoaVector(wrapped(delays), paths.strengths)


def spread(growths: Floats, before: TdoaVector, after: TdoaVector) -> Floats:
    """The size that most of those `changes` stay within. It is about 25 samples for a move of a metre."""
    sizes, weights = np.abs(growths), (before.strengths * after.strengths) ** 2
    order = sizes.argsort(axis=-1)
    sums = np.take_along_axis(weights, order, axis=-1).cumsum(axis=-1)
    within = np.take_along_axis(order, (sums > 0.7 * sums[..., -1:]).argmax(axis=-1, keepdims=True), axis=-1)
    return np.where(
        np.count_nonzero(weights, axis=-1) > 1, np.take_along_axis(sizes, within, axis=-1)[..., 0], BLOCK / 2
    )


def overlap(one: TdoaVector, other: TdoaVector, sway: float) -> float:
    """From 0 to nearly 1: the cosine of two sets of paths, where delays within `sway` samples count as equal.

    The best path is left out, since any one can be aligned.
    """
    shared = np.abs(one.strengths * other.strengths) * np.exp(-((changes(one, other) / sway) ** 2) / 2)
    return float(
        (shared.sum() - shared.max()) / (np.linalg.norm(one.strengths) * np.linalg.norm(other.strengths) + 1e-9)
    )


def followed(before: TdoaVector, after: TdoaVector, weight: float) -> TdoaVector:
    """A path that was not heard fades, and gives way to another only if that is stronger."""
    growths, (delays, strengths) = changes(before, after), after
    move = float(spread(growths, before, after))
    old = before.strengths * np.float32(np.exp(-((move / STALE_SAMPLES) ** 2)))
    faded = old * (1 - weight / 4) * (np.abs(old) > 0.03)
    agrees = (np.abs(growths) < STALE_SAMPLES + move) & (old * strengths != 0)
    renewed = agrees | (np.abs(strengths) > np.abs(faded))
    blended = np.maximum(np.abs(faded) + weight / 4 * np.abs(strengths), np.abs(strengths))
    strengths = np.where(agrees, np.copysign(blended, strengths), strengths)
    return TdoaVector(np.where(renewed, delays, wrapped(delays - growths)), np.where(renewed, strengths, faded))


def power(spectra: Spectra) -> Floats:
    powers: Floats = spectra.real**2 + spectra.imag**2
    return powers


def chance(cross: Spectra) -> Floats:
    """For each node, the standard deviation of what its bins would add up to if their phases were random."""
    deviations: Floats = np.sqrt(power(cross).sum(axis=0) / 2) + np.float32(1e-6)
    return deviations
