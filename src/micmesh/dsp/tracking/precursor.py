"""Finds a mouth behind its loudspeakers, which may be ten times as loud.

The loudspeakers give a clear copy of the voice, some 25 ms late. So the mouth is where that same signal arrives
*before* it comes from them. No echo can do that.
"""

from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np
from scipy.ndimage import maximum_filter1d

from micmesh.dsp.primitives.units import BLOCK, Floats, Spectra
from micmesh.dsp.tracking.gcc_phat import LAGS, correlations, peaks
from micmesh.dsp.tracking.tdoa import TdoaVector, chance, wrapped

CHANCE_HEIGHT = 3.1  # in standard deviations, of a node's best lag among the few that are looked at
EVEN_SUPPORT = 60.0  # from which `MouthSearch` has found a mouth
_LEADS = 150, 700  # samples by which a mouth may be ahead; a longer lead cannot be told from an early echo
_NEAR_NODES, _NEAR_SAMPLES = 6, 100  # a mouth is heard by a few nodes, within 2 m of each other
_SWAY_SAMPLES = 5  # by which a known mouth's paths may have changed
_KNOWN_BONUS = 6.0  # twice the log prior of a path that is where a known mouth's was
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

    @classmethod
    def of(cls, phasors: Spectra, beam: Spectra, source: TdoaVector) -> Self:
        """`phasors` (bin, slot, node) have had the source taken out of them, and `beam` is its signal."""
        # What a node hears in one block, the beam carries partly in that block and partly in the next.
        slots = beam.shape[1]
        crosses = [np.einsum("bsn,bs->bn", phasors[:, : slots - late], beam[:, late:].conj()) for late in (0, 1)]
        heights = np.einsum("knl,kl->nl", [correlations(it) / chance(it)[:, None] for it in crosses], _overlaps(source))
        full_scale, deviations = np.einsum("bsn,bs->n", np.abs(phasors), np.abs(beam)) + 1e-6, chance(crosses[0])
        return cls(heights * deviations[:, None], full_scale, deviations)

    def after(self, earlier: "Leads | None") -> "Leads":
        """These and a share of earlier ones. Windows overlap, so the deviations are measured on the sum."""
        curves, full_scale = self.curves, self.full_scale
        if earlier:
            curves, full_scale = curves + _KEPT * earlier.curves, full_scale + _KEPT * earlier.full_scale
        return Leads(curves, full_scale, np.sqrt(np.square(curves).sum(axis=1) / (_LEADS[1] - _LEADS[0])) + 1e-6)

    def log_odds_of(self, mouth: TdoaVector) -> float:
        """That a mouth which was found at these very lags is still sounding."""
        lags = (mouth.delays[:, None].round().astype(int) + np.arange(-1, 2)) % BLOCK
        heard = (np.take_along_axis(self.curves, lags, 1) * np.sign(mouth.strengths)[:, None]).max(1) / self.deviations
        expected = _LEAST_SHARE * np.abs(mouth.strengths) * self.full_scale / self.deviations
        return float(expected @ (heard - _BEST_OF_THREE - expected / 2))


def find_precursor(leads: Leads, mouths: Sequence[TdoaVector] = ()) -> Precursor:
    """Where a source's signal arrives ahead of its paths: at one of the known `mouths`, or anywhere."""
    curves = leads.curves / leads.deviations[:, None]
    excess = curves**2 - CHANCE_HEIGHT**2
    nearby = maximum_filter1d(excess, 2 * _SWAY_SAMPLES + 1, axis=1, mode="wrap")
    guesses = [_anywhere(excess), *(_at(mouth, nearby) for mouth in mouths)]
    support, centre, bonus = max(guesses, key=lambda guess: guess[0])
    delays, heights = peaks(curves * (np.abs(wrapped(LAGS - centre)) < _NEAR_SAMPLES), bonus)
    trust = np.sqrt(heights**2 + bonus[np.arange(len(delays)), delays.round().astype(int)]) - CHANCE_HEIGHT
    strengths = np.clip(trust.clip(0, 1) * heights * leads.deviations / leads.full_scale, -1, 1)
    return Precursor(TdoaVector(delays.astype(np.float32), strengths.astype(np.float32)), np.abs(heights), support)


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


def _overlaps(source: TdoaVector) -> Floats:
    """(same or next block, lag): of a sketch's sine window with itself, at the lags that are ahead of the source."""
    strongest = source.delays[np.argsort(-np.abs(source.strengths))[:3]]
    leads = (strongest[0] + np.median(wrapped(strongest - strongest[0])) - LAGS) % BLOCK
    angles = np.pi / BLOCK * np.stack([leads, BLOCK - leads])
    overlaps = (np.pi - angles) * np.cos(angles) + np.sin(angles)
    return np.asarray(overlaps * ((leads > _LEADS[0]) & (leads < _LEADS[1])) / np.linalg.norm(overlaps, axis=0), "f4")


def _anywhere(excess: Floats) -> tuple[float, float, Floats]:
    """The support for the best few paths that are close together, the middle of their lags, and no bonus."""
    nearby = maximum_filter1d(excess.clip(0), _NEAR_SAMPLES, axis=1, mode="wrap")
    supports = np.sort(nearby, axis=0)[-_NEAR_NODES:].sum(axis=0)
    return float(supports.max()), LAGS[supports.argmax()] + _NEAR_SAMPLES / 4, np.zeros_like(excess)


def _at(mouth: TdoaVector, nearby: Floats) -> tuple[float, float, Floats]:
    """The same for a known mouth's strongest paths, with a bonus (node, lag) for lags that are near them."""
    nodes = np.argsort(-np.abs(mouth.strengths))[: min(_NEAR_NODES, np.count_nonzero(mouth.strengths))]
    lags = np.arange(BLOCK) + mouth.delays[nodes, None].round().astype(int)
    supports = (nearby[nodes[:, None], lags % BLOCK] + _KNOWN_BONUS).clip(0).sum(axis=0)
    best, bonus = lags[:, supports.argmax()], np.zeros_like(nearby)
    bonus[nodes] = _KNOWN_BONUS * (np.abs(wrapped(LAGS - best[:, None])) <= _SWAY_SAMPLES + 1)
    return float(supports.max()), float(best[:1].sum()) + _NEAR_SAMPLES / 4, bonus
