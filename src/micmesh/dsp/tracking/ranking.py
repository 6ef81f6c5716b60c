"""Ranks the nodes by how well they hear a talker: an estimate of each one's SNR, give or take a constant.

The loudest node is not the best, since gains differ and so do the neighbours. What counts is how much louder a node
is in the talker's bins than it usually is. Both are measured against the room's median, so the talker's level cancels.
"""

from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.health import quantile

_USUAL_CELLS = 8000.0  # of one slot by one band: about a minute
_FEW_NODES = 12
_LEAST_LIFT_DB, _LIFT_SLACK_DB = 0.8, 1.3
_LEVEL_WEIGHT, _COHERENCE_WEIGHT = 1.15, 0.3  # fitted to the true SNR in simulated rooms


class Mean(NamedTuple):
    """A running mean for each node."""

    values_db: Floats
    weights: Floats

    @classmethod
    def empty(cls, nodes: int) -> "Mean":
        return cls(*np.zeros((2, nodes), np.float32))

    def widened(self, nodes: int) -> "Mean":
        return Mean(*(np.pad(each, (0, nodes - len(each))) for each in self))

    def updated(self, levels_db: Floats, weights: Floats, memory: float) -> "Mean":
        """After more levels (slot, node, band), NaN if missing, with weights (slot, band)."""
        weights = weights[:, None] * np.isfinite(levels_db)
        totals = np.minimum(self.weights, memory) + weights.sum(axis=(0, 2))
        surprises_db = np.nansum(weights * (levels_db - self.values_db[:, None]), axis=(0, 2))
        return Mean(self.values_db + surprises_db / (totals + 1e-9), totals)


class UsualLevels:
    def __init__(self) -> None:
        self._usual = Mean.empty(0)

    def prominence_db(self, levels_db: Floats) -> Floats:
        """Learns from some levels (slot, node, band), and says how far above its usual each one is."""
        relative_db = levels_db - quantile(levels_db, 0.5, axis=1)[:, None]
        weights = np.ones(relative_db[:, 0].shape, np.float32)
        self._usual = self._usual.widened(levels_db.shape[1]).updated(relative_db, weights, _USUAL_CELLS)
        return relative_db - self._usual.values_db[:, None]


def lifts_its_nodes(prominence: Mean, strengths: Floats) -> bool:
    """Whether the nodes that cohere best with a source are also those that it makes louder, as for any talker."""
    lift_db = prominence.values_db[np.argsort(strengths)[-3:]].mean()
    least_db = _LEAST_LIFT_DB if np.count_nonzero(strengths) > _FEW_NODES else 0  # of a few, one is the median
    return bool(lift_db > max(least_db, np.sort(prominence.values_db)[-3:].mean() - _LIFT_SLACK_DB))


def lift_db(prominence: Mean, strengths: Floats) -> float:
    """How far a source lifts its two most coherent nodes, less how much further it lifts any other two."""
    own_db = prominence.values_db[np.argsort(strengths)[-2:]].mean()
    return float(2 * own_db - np.sort(prominence.values_db)[-2:].mean())


def scores_db(prominence: Mean, strengths: Floats) -> Floats:
    """Levels say most. Coherence steadies them, and ranks alone while one talker is all that the room has heard."""
    coherent = np.clip(strengths, 0.05, 0.85) ** 2
    direct_to_diffuse_db = 10 * np.log10(coherent / (0.81 - coherent))  # two bits of phase cap coherence at 0.9
    scores: Floats = _LEVEL_WEIGHT * prominence.values_db + _COHERENCE_WEIGHT * direct_to_diffuse_db
    return scores
