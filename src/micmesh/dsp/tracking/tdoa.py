"""A place is the direct path from a source to every node. It has no coordinates: nobody knows where the nodes are."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.delays import SAMPLES_PER_M

SAME_M = 0.25  # places nearer than this are one talker's

_CLEAR_STRENGTH = 0.38
_MANY_NODES = 14
_STRONG_SHARE = 0.9
_EARLY = 32  # samples: more than the clocks of restarted nodes differ, and less than most echoes lag
_MOST_EARLY_SHARE = 0.1
_LEAST_SHARED = 0.4
_FAR_M = 8.0  # for places that are heard by different nodes
_SPANNED_SHARE = 0.7


class TdoaVector(NamedTuple):
    delays: Floats  # (node), in samples; only their differences mean anything
    strengths: Floats  # (node): the path's coherence, about 0.6 at arm's length, and 0 where echoes hide it

    @property
    def nearest(self) -> NDArray[np.intp]:
        """The first three nodes that it reaches strongly. In a dry room many are as strong as can be measured."""
        strong = np.flatnonzero(self.strengths >= _STRONG_SHARE * np.sort(self.strengths)[-3:][0])
        return strong[np.argsort(self.delays[strong])[:3]]

    @property
    def clarity(self) -> float:
        """1 or more for a talker near some nodes. Less for an echo, and 0 if the sound got somewhere else first.

        It is judged at the third best node, since two that lie side by side cohere with any sound. Each node is
        measured against the sum of the others, so with few nodes every path seems weaker.
        """
        early = self.strengths[self.delays < self.delays[self.nearest].min() - _EARLY]
        early = np.sort(early)[:-1]  # one node may be much the nearest, or have a fast clock
        if early @ early > _MOST_EARLY_SHARE * (self.strengths @ self.strengths):
            return 0.0
        expected = _CLEAR_STRENGTH * np.sqrt(np.clip(np.count_nonzero(self.strengths) / _MANY_NODES, 0.1, 1))
        return float(np.sort(self.strengths)[-3:][0] / expected)

    def distance_m(self, other: "TdoaVector") -> float:
        """Roughly how far apart two places are: a move makes some paths shorter, and others longer.

        It is the narrowest span of those changes that holds most of the nodes near either place. The rest may have
        taken an echo for the path, or restarted with another clock. Of a few nodes, though, none can be spared.
        """
        nodes = min(len(self.delays), len(other.delays))  # those that joined since are at the end
        shared = np.flatnonzero(self.strengths[:nodes] * other.strengths[:nodes])
        weights = np.stack([each.strengths[shared] ** 3 / (np.sum(each.strengths**3) + 1e-9) for each in (self, other)])
        if len(shared) < 2 or weights.sum(axis=1).min() < _LEAST_SHARED:
            return _FAR_M
        changes = self.delays[shared] - other.delays[shared]
        order = np.argsort(changes)
        weights = weights[:, order]
        changes, shares = changes[order], np.cumsum((weights / weights.sum(axis=1, keepdims=True)).mean(axis=0))
        ends = np.searchsorted(shares, np.append(0, shares[:-1]) + max(_SPANNED_SHARE, 1 - len(shared) / 80))
        whole = ends < len(changes)
        return float(np.min(changes[ends[whole]] - changes[whole])) / SAMPLES_PER_M
