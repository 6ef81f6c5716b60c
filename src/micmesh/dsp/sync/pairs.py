"""From what pairs of devices show of their differences, in rate or in offset, to a value for each device."""

from collections.abc import Collection, Mapping
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import ArrayLike
from scipy import fft
from scipy.sparse.csgraph import minimum_spanning_tree

from micmesh.dsp.primitives.units import Floats, Spectra

Pair: TypeAlias = tuple[int, int]

_REWEIGHTINGS = 6


class Difference(NamedTuple):
    value: float  # the second's, less the first's
    weight: float


def without_strong_paths(crosses: Spectra, size: int, strong: float = 12) -> Spectra:
    """The echoes in whitened cross-spectra: of `size` delays, those with under `strong` times the mean power."""
    paths = fft.ifft(crosses, size)
    power = np.abs(paths) ** 2
    weak = fft.fft(paths * (power < strong * power.mean(axis=-1, keepdims=True)))
    return np.asarray(weak[..., : crosses.shape[-1]])


def phases(spectrum: Spectra) -> Spectra:
    return spectrum * (1 / (np.abs(spectrum) + np.float32(1e-12)))


def neighbours(likeness: Floats, count: int) -> set[Pair]:
    """Each with so many of those most like it, and enough others to join all. `likeness` is 1 on its diagonal."""
    tree = np.argwhere(minimum_spanning_tree(2 - likeness).toarray()).tolist()
    nearest = [(a, b) for a, row in enumerate(np.argsort(-likeness)[:, : count + 1].tolist()) for b in row]
    return {(min(a, b), max(a, b)) for a, b in [*tree, *nearest] if a != b}


def middle_of(delays: ArrayLike) -> float:
    """A pair's offset, from the delays at which it has heard things.

    No path is longer to one device than to the other by more than the distance between them, either way. So the ends
    of the range say more than its mean, which whoever talks most would pull.
    """
    return float(np.quantile(np.asarray(delays), [0.04, 0.96]).mean())


class Peak(NamedTuple):
    place: float
    height: float
    sharpness: float


def peak_of(scores: Floats, places: Floats) -> Peak:
    """By a parabola through the best of some evenly spaced scores."""
    best = min(max(int(scores.argmax()), 1), len(scores) - 2)
    left, height, right = scores[best - 1 : best + 2].tolist()
    sharpness = 2 * height - left - right
    nudge = min(max((right - left) / (2 * sharpness + 1e-20), -1), 1)
    return Peak(places[best] + nudge * (places[1] - places[0]), height, max(sharpness, 0))


def reconcile(
    differences: Mapping[Pair, Difference], fixed: Collection[int] = (), outlier: float | None = None
) -> dict[int, float]:
    """The least values for which value[b] - value[a] best fits each pair (a, b). Those that are fixed are 0.

    Given `outlier`, a pair counts for less as its misfit passes that (a Cauchy loss, by reweighted least squares).
    """
    unknown = sorted({index for pair in differences for index in pair if index not in fixed})
    if not unknown:
        return {}
    incidence = np.array([[(index == b) - (index == a) for index in unknown] for a, b in differences])
    values, weights = np.array([*differences.values()]).T
    solution = np.linalg.lstsq(incidence * weights[:, None], values * weights, rcond=None)[0]
    for _ in range(_REWEIGHTINGS if outlier else 0):
        trust = weights / np.hypot(1, (values - incidence @ solution) / outlier)
        solution = np.linalg.lstsq(incidence * trust[:, None], values * trust, rcond=None)[0]
    return dict(zip(unknown, solution.tolist(), strict=True))
