"""What _features.c computes, in numpy. Tests hold the one against the other."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.detection import Detection
from micmesh.dsp.tracking.features import CELL_OF_BAND, PITCHES, TWINS, Features, as_a_whole
from micmesh.dsp.tracking.gcc_phat import correlations, peaks
from micmesh.dsp.tracking.levels import Window, total_db
from micmesh.dsp.tracking.paths_reference import arrivals
from micmesh.dsp.tracking.sketch import BINS
from micmesh.dsp.tracking.tdoa import power, wrapped

_LOG_PITCHES = np.linspace(np.log(70), np.log(390), PITCHES, dtype=np.float32)
_RUMBLE, _LOW, _MIDDLE, _HIGH = slice(0, 2), slice(1, 10), slice(3, 18), slice(18, None)  # bands
_LATEST_SLOTS = 3


def quantile(values: Floats, share: float, axis: int = 0) -> Floats:
    """The value that `share` of the others lie below, NaNs aside."""
    places = np.round(share * np.maximum(np.isfinite(values).sum(axis=axis, keepdims=True) - 1, 0)).astype(int)
    return np.take_along_axis(np.sort(values, axis=axis), places, axis=axis).squeeze(axis)


def describe(detections: Sequence[Detection], window: Window) -> Features:
    """`detections` are one window's, and there is at least one."""
    levels_db = window.sketched.levels_db
    lifts_db = levels_db - quantile(levels_db, 0.5, axis=1)[:, None] - window.usual_db
    of_the_nodes = [*_of_the_nodes(window, lifts_db), *_dryness(levels_db)]
    nodes = [np.stack([*of_the_nodes, *_at_the_nodes(each, window, lifts_db)], axis=1) for each in detections]
    slots = [_by_slot(each, window) for each in detections]
    whole = [as_a_whole(each, rank, of_the_nodes[0].sum()) for rank, each in enumerate(detections)]
    twins, links = _twins(detections)
    return Features(_tamed(nodes), _tamed(slots), _tamed(whole), twins, _tamed(links))


def _tamed(features: ArrayLike) -> Floats:
    return np.asarray(np.nan_to_num(features).clip(-6, 6), np.float32)


def _mean(values: Floats, weights: Floats, axis: int | tuple[int, ...]) -> Floats:
    """Weighted, NaNs aside."""
    known = np.isfinite(values)
    means: Floats = np.where(known, values * weights, 0).sum(axis=axis) / ((known * weights).sum(axis=axis) + 1e-30)
    return means


def _above_the_median(values: Floats) -> Floats:
    return values - quantile(values, 0.5)


def _of_the_nodes(window: Window, lifts_db: Floats) -> list[Floats]:
    """The same for every detection: each node's gain and noise, and whether something is happening beside it."""
    totals_db = total_db(window.sketched.levels_db)
    latest_db = lifts_db[-_LATEST_SLOTS:]
    return [
        np.isfinite(totals_db).mean(axis=0),
        window.usual_db[:, _LOW].mean(axis=1) / 5,
        window.usual_db[:, _MIDDLE].mean(axis=1) / 5,
        _above_the_median(total_db(window.floors_db[:, 1:])) / 5,
        _above_the_median(window.busy_db) / 5,
        _mean(lifts_db, np.ones(1), (0, 2)) / 3,
        np.fmax.reduce(latest_db[..., _RUMBLE].mean(axis=2)) / 10,
        np.fmax.reduce(latest_db[..., _MIDDLE].mean(axis=2)) / 10,
        np.fmax.reduce(latest_db[..., _HIGH].mean(axis=2)) / 10,
        _above_the_median(np.fmax.reduce(window.sketched.peaks_db - totals_db)) / 5,
    ]


def _dryness(levels_db: Floats) -> list[Floats]:
    """Echoes smooth a node's levels and make them late. A mixing desk's are the most abrupt, and the earliest."""
    steps_db = np.diff(levels_db[..., _MIDDLE], axis=0)
    usual_db = quantile(steps_db, 0.5, axis=1)[:, None]
    rises_db, falls_db = (_mean(np.maximum(sign * steps_db, 0), np.ones(1), (0, 2)) for sign in (1, -1))
    leads = _mean(steps_db[:-1] * usual_db[1:] - steps_db[1:] * usual_db[:-1], np.ones(1), (0, 2))
    return [_above_the_median(rises_db), _above_the_median(falls_db), np.arcsinh(leads / 5)]


def _at_the_nodes(detection: Detection, window: Window, lifts_db: Floats) -> list[Floats]:
    sketched, strengths = window.sketched, detection.paths.strengths
    weights = (detection.shares[CELL_OF_BAND].T ** 4)[:, None]
    own_db = 10 * np.log10(_mean(10 ** (sketched.levels_db[..., 1:] / 10), weights[..., 1:], (0, 2)) + 1e-30)
    own_db[~np.isfinite(sketched.peaks_db).any(axis=0)] = np.nan
    return [
        3 * np.abs(strengths),
        np.abs(strengths) / (np.abs(strengths).max() + 1e-6),
        (strengths < 0) * 1.0,
        detection.heights / 8,
        arrivals(detection.paths),
        np.abs(arrivals(detection.paths)),
        _above_the_median(own_db) / 5,
        (own_db - total_db(window.floors_db[:, 1:])) / 20,
        *(_mean(lifts_db[..., bands], weights[..., bands], (0, 2)) / 3 for bands in (_LOW, _MIDDLE, _HIGH)),
        5 * _above_the_median(_mean(sketched.voicings, weights.mean(axis=2), 0)),
    ]


def _by_slot(detection: Detection, window: Window) -> Floats:
    """The sound as its nearest nodes heard it, less each one's own colouring."""
    sketched = window.sketched
    nearest = np.argsort(detection.heights)[-5:]
    weights = (detection.heights[nearest] / detection.heights.max()) ** 6
    heard_db, voicings = sketched.levels_db[:, nearest], sketched.voicings[:, nearest]
    levels_db = _mean(heard_db - window.usual_db[nearest], weights[:, None], 1)
    totals_db, heard_totals_db = total_db(levels_db), total_db(heard_db)
    log_pitches = np.log(sketched.pitches_hz[:, nearest])
    pitches = np.exp(-(((log_pitches[..., None] - _LOG_PITCHES) / 0.08) ** 2)) * voicings[..., None]
    glides = np.abs(np.diff(log_pitches, axis=0, prepend=np.nan))
    return np.column_stack(
        [
            detection.shares.mean(axis=0),
            (totals_db - totals_db.max()) / 10,
            _mean(heard_totals_db - total_db(window.floors_db[nearest]), weights, 1) / 20,
            _mean(heard_totals_db - window.busy_db[nearest], weights, 1) / 10,
            _mean(sketched.peaks_db[:, nearest] - heard_totals_db, weights, 1) / 5 - 2,
            3 * _mean(voicings, weights, 1),
            *(_mean(np.exp(-glides / scale), weights, 1) for scale in (0.01, 0.1)),
            np.abs(np.diff(levels_db, axis=0, prepend=levels_db[:1])).mean(axis=1) / 5,
            np.linspace(-1, 1, len(levels_db)),
            detection.shares.T,
            (levels_db - totals_db[:, None]) / 10 + 2,
            3 * _mean(pitches, weights[:, None], 1),
        ]
    )


def _twins(detections: Sequence[Detection]) -> tuple[NDArray[np.intp], Floats]:
    """An echo or a loudspeaker carries the same signal as a mouth does, and later. Arrays here are (one, other).

    Loudspeakers are about half a block late, so each block is also compared with the other's next.
    """
    count, beams = len(detections), np.stack([each.beam for each in detections], axis=1)
    strengths = np.abs([each.paths.strengths for each in detections])
    strongest = np.array([each.paths.delays[node] for each, node in zip(detections, strengths.argmax(1), strict=True)])
    at_once, ahead = beams @ beams.conj().swapaxes(1, 2), beams[..., :-1] @ beams[..., 1:].conj().swapaxes(1, 2)
    sizes = np.sqrt(power(beams).sum(axis=(0, 2))) + 1e-3
    crosses = np.stack([at_once, at_once + ahead, at_once + ahead.conj().swapaxes(1, 2)], axis=1)
    lags, heights = (each.reshape(3, count, count) for each in peaks(correlations(crosses.reshape(BINS, -1))))
    coherences = np.abs(heights) / np.outer(sizes, sizes)
    later = wrapped(lags[0] + strongest[:, None] - strongest)
    shares = np.stack([each.shares.ravel() for each in detections])
    shares /= np.linalg.norm(shares, axis=1, keepdims=True) + 1e-9
    covered = (np.minimum(strengths[:, None], strengths) * strengths[:, None]).sum(axis=2)
    certainties = np.log([each.certainty for each in detections])
    louder = certainties - certainties[:, None]
    links = [np.ones((count, count)), *5 * coherences, 10 * (coherences[1] - coherences[2]), np.arcsinh(later / 30) / 2]
    links += [np.abs(later) / 256, shares @ shares.T, covered / covered.diagonal()[:, None], louder, louder > 0]
    linked = np.pad(np.stack(links, axis=2) * (1 - np.eye(count))[..., None], ((0, 0), (0, TWINS), (0, 0)))
    twins = np.argsort(-linked[..., 1:4].sum(axis=2), axis=1)[:, :TWINS]
    return np.minimum(twins, count - 1), np.take_along_axis(linked, twins[..., None], axis=1)
