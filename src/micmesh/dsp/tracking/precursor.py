"""Finds a mouth behind its loudspeakers, which may be ten times as loud.

The loudspeakers give a clear copy of the voice, some 25 ms late. So the mouth is where that same signal arrives
*before* it comes from them. No echo can do that.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.ndimage import maximum_filter1d

from micmesh.dsp.primitives.units import BLOCK, Floats, Spectra
from micmesh.dsp.tracking.gcc_phat import LAGS, correlations, peaks
from micmesh.dsp.tracking.tdoa import TdoaVector, chance, wrapped

CHANCE_HEIGHT = 3.1  # in standard deviations, of a node's best lag among the few that are looked at
_LEADS = 150, 850  # samples by which a mouth may be ahead of the loudspeakers
_NEAR_NODES, _NEAR_SAMPLES = 6, 100  # a mouth is heard by a few nodes, within 2 m of each other
_SWAY_SAMPLES = 5  # by which a known mouth's paths may have changed
_KNOWN_BONUS = 6.0  # twice the log prior of a path that is where a known mouth's was


class Precursor(NamedTuple):
    paths: TdoaVector
    heights: Floats  # (node), in standard deviations
    support: float  # twice the log odds that its paths are not there by chance, before counting the lags tried


def find_precursor(phasors: Spectra, beam: Spectra, source: TdoaVector, mouths: Sequence[TdoaVector] = ()) -> Precursor:
    """Where a source's signal (`beam`) arrives ahead of its paths: at one of the known `mouths`, or anywhere.

    `phasors` (bin, slot, node) are weighted, and the source has been taken out of them.
    """
    # What a node hears in one block, the beam carries partly in that block and partly in the next.
    crosses = [np.einsum("bsn,bs->bn", phasors[:, : beam.shape[1] - late], beam[:, late:].conj()) for late in (0, 1)]
    curves = np.einsum("knl,kl->nl", [correlations(it) / chance(it)[:, None] for it in crosses], _overlaps(source))
    excess = curves**2 - CHANCE_HEIGHT**2
    nearby = maximum_filter1d(excess, 2 * _SWAY_SAMPLES + 1, axis=1, mode="wrap")
    guesses = [_anywhere(excess), *(_at(mouth, nearby) for mouth in mouths)]
    support, centre, bonus = max(guesses, key=lambda guess: guess[0])
    delays, heights = peaks(curves * (np.abs(wrapped(LAGS - centre)) < _NEAR_SAMPLES), bonus)
    trust = np.sqrt(heights**2 + bonus[np.arange(len(delays)), delays.round().astype(int)]) - CHANCE_HEIGHT
    full_scale = np.einsum("bsn,bs->n", np.abs(phasors), np.abs(beam)) + 1e-6
    strengths = np.clip(trust.clip(0, 1) * heights * chance(crosses[0]) / full_scale, -1, 1)
    return Precursor(TdoaVector(delays.astype(np.float32), strengths.astype(np.float32)), np.abs(heights), support)


def _overlaps(source: TdoaVector) -> Floats:
    """(same or next block, lag): of a sketch's sine window with itself, at the lags that are ahead of the source."""
    strongest = source.delays[np.argsort(-np.abs(source.strengths))[:3]]
    leads = (strongest[0] + np.median(wrapped(strongest - strongest[0])) - LAGS) % BLOCK
    angles = np.pi / BLOCK * np.stack([leads, BLOCK - leads])
    overlaps = (np.pi - angles) * np.cos(angles) + np.sin(angles)
    return np.asarray(overlaps * ((leads > _LEADS[0]) & (leads < _LEADS[1])) / np.linalg.norm(overlaps, axis=0), "f4")


def _anywhere(excess: Floats) -> tuple[float, float, Floats]:
    """The support for the best few paths that are close together, the middle of their lags, and no bonus."""
    supports = np.sort(maximum_filter1d(excess.clip(0), _NEAR_SAMPLES, axis=1, mode="wrap"), axis=0)[-_NEAR_NODES:].sum(
        0
    )
    return float(supports.max()), LAGS[supports.argmax()] + _NEAR_SAMPLES / 4, np.zeros_like(excess)


def _at(mouth: TdoaVector, nearby: Floats) -> tuple[float, float, Floats]:
    """The same for a known mouth's strongest paths, with a bonus (node, lag) for lags that are near them."""
    nodes = np.argsort(-np.abs(mouth.strengths))[: min(_NEAR_NODES, np.count_nonzero(mouth.strengths))]
    lags = np.arange(BLOCK) + mouth.delays[nodes, None].round().astype(int)
    supports = (nearby[nodes[:, None], lags % BLOCK] + _KNOWN_BONUS).clip(0).sum(axis=0)
    best, bonus = lags[:, supports.argmax()], np.zeros_like(nearby)
    bonus[nodes] = _KNOWN_BONUS * (np.abs(wrapped(LAGS - best[:, None])) <= _SWAY_SAMPLES + 1)
    return float(supports.max()), float(best[:1].sum()) + _NEAR_SAMPLES / 4, bonus
