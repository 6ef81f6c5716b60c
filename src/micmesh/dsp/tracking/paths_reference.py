"""What _paths.c computes for tdoa.py, pairs.py and precursor.py, in numpy. Tests hold the one against the other."""

from collections.abc import Sequence

import numpy as np

from micmesh.dsp.primitives.sliding import windows
from micmesh.dsp.primitives.units import BLOCK, Floats
from micmesh.dsp.tracking.gcc_phat import LAGS, peaks
from micmesh.dsp.tracking.pairs import PAIR_NODES
from micmesh.dsp.tracking.precursor import CHANCE_HEIGHT, Leads, Precursor
from micmesh.dsp.tracking.tdoa import STALE_SAMPLES, TdoaVector, wrapped

_AGREEING = 6.0  # samples: changes of delay that are this close count as one
_NEAR_NODES, _NEAR_SAMPLES = 6, 100  # a mouth is heard by a few nodes, within 2 m of each other
_SWAY_SAMPLES = 5  # by which a known mouth's paths may have changed
_KNOWN_BONUS = 6.0  # twice the log prior of a path that is where a known mouth's was


def changes(before: TdoaVector, after: TdoaVector) -> Floats:
    growths = wrapped(after.delays - before.delays)
    weights = (before.strengths * after.strengths) ** 2
    support = 1 / (1 + ((growths[..., None] - growths[..., None, :]) / _AGREEING) ** 2) @ weights[..., None]
    return wrapped(growths - np.take_along_axis(growths, support.argmax(axis=-2), axis=-1))


def spread(before: TdoaVector, after: TdoaVector) -> Floats:
    sizes, weights = np.abs(changes(before, after)), (before.strengths * after.strengths) ** 2
    order = sizes.argsort(axis=-1)
    sums = np.take_along_axis(weights, order, axis=-1).cumsum(axis=-1)
    within = np.take_along_axis(order, (sums > 0.7 * sums[..., -1:]).argmax(axis=-1, keepdims=True), axis=-1)
    return np.where(
        np.count_nonzero(weights, axis=-1) > 1, np.take_along_axis(sizes, within, axis=-1)[..., 0], BLOCK / 2
    )


def overlap(one: TdoaVector, other: TdoaVector, sway: float) -> float:
    shared = np.abs(one.strengths * other.strengths) * np.exp(-((changes(one, other) / sway) ** 2) / 2)
    return float(
        (shared.sum() - shared.max()) / (np.linalg.norm(one.strengths) * np.linalg.norm(other.strengths) + 1e-9)
    )


def most_together(paths: TdoaVector, samples: float) -> int:
    heard = paths.delays[paths.strengths != 0]
    later = wrapped(heard[:, None] - heard)
    return int(np.sum((later >= 0) & (later < samples), axis=0).max(initial=0))


def explain(paths: TdoaVector, lags: Floats, heights: Floats) -> None:
    delays, strengths = paths
    heights[(np.abs(wrapped(delays[:, None] - delays - lags)) < 4) & (np.outer(strengths, strengths) != 0)] = 0


def followed(before: TdoaVector, after: TdoaVector, weight: float) -> TdoaVector:
    growths, (delays, strengths) = changes(before, after), after
    move = float(spread(before, after))
    old = before.strengths * np.float32(np.exp(-((move / STALE_SAMPLES) ** 2)))
    faded = old * (1 - weight / 4) * (np.abs(old) > 0.03)
    agrees = (np.abs(growths) < STALE_SAMPLES + move) & (old * strengths != 0)
    renewed = agrees | (np.abs(strengths) > np.abs(faded))
    blended = np.maximum(np.abs(faded) + weight / 4 * np.abs(strengths), np.abs(strengths))
    strengths = np.where(agrees, np.copysign(blended, strengths), strengths)
    return TdoaVector(np.where(renewed, delays, wrapped(delays - growths)), np.where(renewed, strengths, faded))


def arrivals(paths: TdoaVector) -> Floats:
    """How much later than the strongest path each one is, on a scale that is fine near 0. Paths may be (..., node)."""
    strongest = np.abs(paths.strengths).argmax(axis=-1, keepdims=True)
    later = wrapped(paths.delays - np.take_along_axis(paths.delays, strongest, axis=-1))
    scaled: Floats = np.arcsinh(later / 30) / 2 * (paths.strengths != 0)
    return scaled


def by_node(heard: Floats, known: Floats) -> tuple[Floats, Floats]:
    new, old = np.broadcast_arrays(_relative(heard)[:, :, None], _relative(known)[:, None])
    interest = sum(np.abs(each[1]) + 0.15 * np.exp(each[2] / 3) for each in (new, old))
    chosen = np.argsort(interest, axis=-1, kind="stable")[None, ..., -PAIR_NODES:]
    new, old = np.take_along_axis(new, chosen, axis=-1), np.take_along_axis(old, chosen, axis=-1)
    before, after = TdoaVector(*old[:2]), TdoaVector(*new[:2])
    growths, both = changes(before, after), before.strengths * after.strengths != 0
    nodes = [old[-1] * new[-1], (new[2] - old[2]) / 3, 3 * np.abs(before.strengths), 3 * np.abs(after.strengths)]
    nodes += [both * np.exp(-np.abs(growths) / scale) for scale in (1.5, 5, 20)]
    nodes += [both * np.log(np.abs(growths) + 2) / 3, both * np.arcsinh(growths / 10) / 2]
    for *_, scores_db, later, _ in (old, new):
        nodes += [1 + scores_db / 6, np.exp(scores_db / 2), later]
    return np.stack(nodes, axis=-1).clip(-6, 6), spread(before, after)


def _relative(tracks: Floats) -> Floats:
    """(row, track, node). The rows: delay, strength, score below the best, arrival, and whether the node is known."""
    paths, known = TdoaVector(tracks[:, 0], tracks[:, 1]), tracks[:, 3] > 0
    scores_db = np.where(known, tracks[:, 2], -30)
    return np.stack([*paths, scores_db - scores_db.max(axis=1, keepdims=True), arrivals(paths), known], dtype="f4")


def find_precursor(leads: Leads, mouths: Sequence[TdoaVector] = ()) -> Precursor:
    curves = leads.curves / leads.deviations[:, None]
    excess = curves**2 - CHANCE_HEIGHT**2
    nearby = windows(excess, 2 * _SWAY_SAMPLES + 1, 1, "wrap").max(-1)
    guesses = [_anywhere(excess), *(_at(mouth, nearby) for mouth in mouths)]
    support, centre, bonus = max(guesses, key=lambda guess: guess[0])
    delays, heights = peaks(curves * (np.abs(wrapped(LAGS - centre)) < _NEAR_SAMPLES), bonus)
    trust = np.sqrt(heights**2 + bonus[np.arange(len(delays)), delays.round().astype(int)]) - CHANCE_HEIGHT
    strengths = np.clip(trust.clip(0, 1) * heights * leads.deviations / leads.full_scale, -1, 1)
    return Precursor(TdoaVector(delays.astype(np.float32), strengths.astype(np.float32)), np.abs(heights), support)


def _anywhere(excess: Floats) -> tuple[float, float, Floats]:
    """The support for the best few paths that are close together, the middle of their lags, and no bonus."""
    nearby = windows(excess.clip(0), _NEAR_SAMPLES, 1, "wrap").max(-1)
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
