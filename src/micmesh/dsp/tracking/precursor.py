"""Finds a mouth behind its loudspeakers, which may be ten times as loud.

The loudspeakers give a clear copy of the voice, some 25 ms late. So the mouth is where that same signal arrives
*before* it comes from them. No echo can do that.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from micmesh.dsp.native.modules import Kernels
from micmesh.dsp.primitives.units import BLOCK, Floats
from micmesh.dsp.tracking.tdoa import TdoaVector, packed

_paths = Kernels("tracking._paths")

CHANCE_HEIGHT = 3.1  # in standard deviations, of a node's best lag among the few that are looked at
EVEN_SUPPORT = 60.0  # from which `MouthSearch` has found a mouth
LEADS = 150, 700  # samples by which a mouth may be ahead; a longer lead cannot be told from an early echo
_KEPT = 0.8  # of the earlier windows, at each new one
_LEAST_SHARE = 0.7  # of its strengths, that a mouth keeps from one window to the next
_BEST_OF_THREE = 0.5  # standard deviations: what the best of three neighbouring lags has by chance
_GONE = -2.0  # the log odds at which a mouth has fallen silent


class Precursor(NamedTuple):
    paths: TdoaVector
    heights: Floats  # (node), in standard deviations
    support: float  # twice the log odds that its paths are not there by chance, before counting the lags tried


class Leads(NamedTuple):
    """Each node's correlation with a source's signal, at the lags that are ahead of that source. Windows add up."""

    curves: Floats  # (node, lag), and 0 at other lags
    full_scale: Floats  # (node): the height of a path that is wholly coherent
    deviations: Floats  # (node): the standard deviation of a curve by chance

    def after(self, earlier: "Leads | None") -> "Leads":
        """These and a share of earlier ones. Windows overlap, so the deviations are measured on the sum."""
        curves, full_scale = self.curves, self.full_scale
        if earlier:
            curves, full_scale = curves + _KEPT * earlier.curves, full_scale + _KEPT * earlier.full_scale
        return Leads(curves, full_scale, np.sqrt(np.square(curves).sum(axis=1) / (LEADS[1] - LEADS[0])) + 1e-6)

    def log_odds_of(self, mouth: TdoaVector) -> float:
        """That a mouth which was found at these very lags is still sounding."""
        lags = (mouth.delays[:, None].round().astype(int) + np.arange(-1, 2)) % BLOCK
        heard = (np.take_along_axis(self.curves, lags, 1) * np.sign(mouth.strengths)[:, None]).max(1) / self.deviations
        expected = _LEAST_SHARE * np.abs(mouth.strengths) * self.full_scale / self.deviations
        return float(expected @ (heard - _BEST_OF_THREE - expected / 2))


def find_precursor(leads: Leads, mouths: Sequence[TdoaVector] = ()) -> Precursor:
    """Where a source's signal arrives ahead of its paths: at one of the known `mouths`, or anywhere."""
    found, support = _paths.find_precursor(*leads, packed(mouths).reshape(-1, 2, len(leads.curves)))
    return Precursor(TdoaVector(found[0], found[1]), found[2], float(support))


class MouthSearch:
    """Adds up the windows of one turn, since a mouth a metre from every node hardly shows in half a second."""

    def __init__(self) -> None:
        self._sum: Leads | None = None
        self._found: Precursor | None = None

    def find(self, leads: Leads, mouths: Sequence[TdoaVector]) -> Precursor:
        """Takes the next window. The sum starts again when its mouth falls silent, or the window alone is clearer."""
        alone, found = leads.after(None), self._found
        is_gone = found and found.support > EVEN_SUPPORT and alone.log_odds_of(found.paths) < _GONE
        self._sum = leads.after(None if is_gone else self._sum)
        self._found, fresh = (find_precursor(each, mouths) for each in (self._sum, alone))
        if fresh.support > max(self._found.support, EVEN_SUPPORT):
            self._sum, self._found = alone, fresh
        return self._found
