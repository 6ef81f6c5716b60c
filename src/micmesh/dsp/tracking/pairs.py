"""What the association net is told of a pair of tracks: their places, levels, motion, voices and times of speaking."""

import math
from collections.abc import Sequence

import numpy as np

from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.tracking.features import arrivals
from micmesh.dsp.tracking.tdoa import TdoaVector, changes, spread
from micmesh.dsp.tracking.track import Track

PAIR_NODES = 20  # those that hear either track best
PAIR_NODE_FEATURES, PAIR_FEATURES = 18, 34


def pair_features(heard: Sequence[Track], known: Sequence[Track]) -> tuple[Floats, Floats]:
    """(heard, known, node, feature) and (heard, known, feature). The tracks in `heard` have just been heard."""
    new, old = np.broadcast_arrays(_by_node(heard)[:, :, None], _by_node(known)[:, None])
    interest = sum(np.abs(each[1]) + 0.3 * np.exp(each[4] / 3) for each in (new, old))
    chosen = np.argsort(interest, axis=-1)[None, ..., -PAIR_NODES:]
    new, old = np.take_along_axis(new, chosen, axis=-1), np.take_along_axis(old, chosen, axis=-1)
    nodes, spreads = [old[-1] * new[-1], (new[4] - old[4]) / 3], []
    for rows in slice(0, 2), slice(2, 4):  # the mouths, and the clearest sounds
        before, after = TdoaVector(*old[rows]), TdoaVector(*new[rows])
        growths, both = changes(before, after), before.strengths * after.strengths != 0
        nodes += [both * np.log1p(np.abs(growths) + 1) / 3, both * np.exp(-np.abs(growths) / 5)]
        nodes += [both * np.arcsinh(growths / 10) / 2, 3 * np.abs(before.strengths), 3 * np.abs(after.strengths)]
        spreads.append(np.log1p(spread(growths, before, after)) / 2)
    for *_, scores_db, later, _ in (old, new):
        nodes += [1 + scores_db / 6, np.exp(scores_db / 2), later]
    slot = heard[0].heard_slot
    room_age_s = SLOT_S * (slot - min(track.born_slot for track in known))
    whole = np.concatenate(
        [
            np.stack(spreads, axis=-1),
            *np.broadcast_arrays(_alone(heard, slot)[:, None], _alone(known, slot)[None]),
            np.array([[_together(one, other, room_age_s, len(known)) for other in known] for one in heard]),
        ],
        axis=-1,
    )
    return np.stack(nodes, axis=-1).clip(-6, 6).astype(np.float32), whole.astype(np.float32)


def _by_node(tracks: Sequence[Track]) -> Floats:
    """(row, track, node). The rows: the mouth's two, the paths' two, score below the best, arrival, and if known."""
    delays_and_strengths = np.stack([(*track.mouth, *track.paths) for track in tracks], axis=1)
    known = np.array([track.score_weights > 0 for track in tracks])
    scores_db = np.where(known, [track.scores_db for track in tracks], -30)
    rows = scores_db - scores_db.max(axis=1, keepdims=True), arrivals(TdoaVector(*delays_and_strengths[:2])), known
    return np.stack([*delays_and_strengths, *rows], dtype=np.float32)


def _alone(tracks: Sequence[Track], slot: int) -> Floats:
    rows = []
    for track in tracks:
        silence_s, age_s = SLOT_S * (slot - track.heard_slot), SLOT_S * (slot - track.born_slot)
        sizes = (
            min(silence_s, 100),
            min(age_s, 100),
            min(track.hearings, 200),
            math.hypot(*track.voice),
            track.travel,
        )
        busy = min(track.hearings / (4 * age_s + 10), 1)
        rows.append(
            [
                *np.log1p(sizes) / 2,
                np.tanh(track.evidence / 5),
                track.weight,
                track.directness,
                busy,
                track.serial is not None and track.hearings > 12,
            ]
        )
    return np.array(rows)


def _together(new: Track, old: Track, room_age_s: float, tracks: int) -> list[float]:
    sizes = np.linalg.norm(new.voice), np.linalg.norm(old.voice)
    cosine = float(new.voice @ old.voice / (sizes[0] * sizes[1] + 1e-6))
    history = old.history_at(new.heard_slot)
    since_birth = history % 2 ** new.history.bit_length()
    counts = (new.history & history).bit_count(), since_birth.bit_count(), (history % 16).bit_count()
    gap_s = np.clip(SLOT_S * (new.born_slot - old.heard_slot), -100, 100)
    coherence = max(new.twins.get(old.rank, 0), old.twins.get(new.rank, 0))
    at_once = (1, 5 * coherence) if new.heard_slot == old.heard_slot else (0, 0)
    context = np.log1p(min(room_age_s, 100)) / 2, np.log(min(tracks, 12)) / 2, new.hearings == 1
    return [
        3 * cosine,
        cosine * np.log1p(min(sizes)),
        *np.log1p(counts),
        np.arcsinh(gap_s) / 2,
        gap_s > 0,
        *context,
        *at_once,
    ]
