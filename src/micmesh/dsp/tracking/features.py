"""What the detection net is told of one detection. Every level is relative, so that no gain or loudness matters."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.detection import CELLS, Detection, likeness
from micmesh.dsp.tracking.levels import Window, quantile, total_db
from micmesh.dsp.tracking.sketch import BAND_EDGES, BANDS, BINS, FIRST_BIN
from micmesh.dsp.tracking.tdoa import TdoaVector, wrapped

_LOG_PITCHES = np.linspace(np.log(70), np.log(390), 24, dtype=np.float32)
_CELL_OF_BAND = np.clip((BAND_EDGES[:-1] - FIRST_BIN) * CELLS // BINS, 0, CELLS - 1)
_RUMBLE, _LOW, _MIDDLE, _HIGH = slice(0, 2), slice(1, 10), slice(3, 18), slice(18, None)  # bands
_LATEST_SLOTS = 3

NODE_FEATURES, SLOT_FEATURES, WHOLE_FEATURES = 21, BANDS + len(_LOG_PITCHES) + CELLS + 9, 18


class Features(NamedTuple):
    nodes: Floats  # (node, feature). The first is how much of the window the node sketched.
    slots: Floats  # (slot, feature). The first is how much of the slot is this source's.
    whole: Floats  # (feature)

    @property
    def twin_coherence(self) -> float:
        return float(self.whole[5]) / 5


def describe(detections: Sequence[Detection], window: Window) -> list[Features]:
    """`detections` are one window's, clearest first."""
    levels_db = window.sketched.levels_db
    lifts_db = levels_db - quantile(levels_db, 0.5, axis=1)[:, None] - window.usual_db
    of_the_nodes = _of_the_nodes(window, lifts_db)
    described = []
    for rank, detection in enumerate(detections):
        nodes = np.stack([*of_the_nodes, *_at_the_nodes(detection, window, lifts_db)], axis=1)
        parts = nodes, _by_slot(detection, window), _as_a_whole(detection, rank, detections, of_the_nodes[0].sum())
        described.append(Features(*(np.nan_to_num(part).clip(-6, 6).astype(np.float32) for part in parts)))
    return described


def arrivals(paths: TdoaVector) -> Floats:
    """How much later than the strongest path each one is, on a scale that is fine near 0. Paths may be (..., node)."""
    strongest = np.abs(paths.strengths).argmax(axis=-1, keepdims=True)
    later = wrapped(paths.delays - np.take_along_axis(paths.delays, strongest, axis=-1))
    scaled: Floats = np.arcsinh(later / 30) / 2 * (paths.strengths != 0)
    return scaled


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


def _at_the_nodes(detection: Detection, window: Window, lifts_db: Floats) -> list[Floats]:
    sketched, strengths = window.sketched, detection.paths.strengths
    weights = (detection.shares[_CELL_OF_BAND].T ** 4)[:, None]
    own_db = 10 * np.log10(_mean(10 ** (sketched.levels_db[..., 1:] / 10), weights[..., 1:], (0, 2)) + 1e-30)
    own_db[~np.isfinite(sketched.peaks_db).any(axis=0)] = np.nan
    return [
        3 * np.abs(strengths),
        np.abs(strengths) / (np.abs(strengths).max() + 1e-6),
        (strengths < 0) * 1.0,
        detection.heights / 8,
        arrivals(detection.paths),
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
            detection.shares.T,
            (levels_db - totals_db[:, None]) / 10 + 2,
            3 * _mean(pitches, weights[:, None], 1),
        ]
    )


def _as_a_whole(detection: Detection, rank: int, detections: Sequence[Detection], nodes: float) -> Floats:
    paths = np.count_nonzero(detection.paths.strengths)
    sizes = np.log([detection.certainty / 15, (nodes + 1) / 40, (paths + 1) / 20, rank + 1])
    twins = *_twin(detection, detections[:rank]), *_twin(detection, detections[rank + 1 :])
    return np.array([*sizes, *twins, detection.hinted, 3 * detection.shares.mean()])


def _twin(detection: Detection, others: Sequence[Detection]) -> list[float]:
    """Of the other that is most like it. An echo or a loudspeaker carries the same signal, at the same moments."""
    if not others:
        return [0.0] * 6
    coherences, lags = likeness(detection.beam, np.stack([each.beam for each in others], axis=2))
    best = int(coherences.argmax())
    twin, shares, strengths = others[best], detection.shares, np.abs(detection.paths.strengths)
    overlap = np.sum(twin.shares * shares) / (np.linalg.norm(twin.shares) * np.linalg.norm(shares) + 1e-9)
    covered = np.minimum(np.abs(twin.paths.strengths), strengths) @ strengths / (strengths @ strengths + 1e-9)
    later = wrapped(
        lags[best]
        + detection.paths.delays[strengths.argmax()]
        - twin.paths.delays[np.abs(twin.paths.strengths).argmax()]
    )
    return [
        1,
        5 * coherences[best],
        math.asinh(later / 30) / 2,
        overlap,
        covered,
        np.log(twin.certainty / detection.certainty),
    ]
