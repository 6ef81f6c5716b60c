"""What the association net is told of a pair of tracks: their places, levels, motion, voices and times of speaking."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.tracking import _paths
from micmesh.dsp.tracking.loudspeakers import holder_among
from micmesh.dsp.tracking.tdoa import packed
from micmesh.dsp.tracking.track import Track

PAIR_NODES = 24  # those that hear either track best
PAIR_NODE_FEATURES, PAIR_FEATURES = 15, 49


def pair_features(heard: Sequence[Track], known: Sequence[Track]) -> tuple[Floats, Floats]:
    """(heard, known, node, feature) and (heard, known, feature). The tracks in `heard` have just been heard."""
    nodes, spreads = by_node(_rows(heard), _rows(known))
    slot = heard[0].heard_slot
    room_age_s = SLOT_S * (slot - min(track.born_slot for track in known))
    together = np.array([[_together(one, other, room_age_s, len(known)) for other in known] for one in heard])
    nearness, is_other = (
        -np.log1p(spreads) / 2,
        np.array([[a is not b for b in known] for a in heard]),
    )
    whole = np.concatenate(
        [
            np.stack([nearness, _lead(nearness, is_other), _lead(together[..., 0], is_other)], axis=-1),
            *np.broadcast_arrays(_alone(heard, known, slot)[:, None], _alone(known, known, slot)[None]),
            together,
        ],
        axis=-1,
    )
    return nodes, whole.astype(np.float32)


def _lead(likeness: Floats, is_other: NDArray[np.bool_]) -> Floats:
    """(heard, known): by how much each known track is more like the heard one than any of its rivals is."""
    second, best = np.sort(np.pad(np.where(is_other, likeness, -4), ((0, 0), (0, 1)), constant_values=-4)).T[
        -2:, :, None
    ]
    return np.asarray(likeness - np.where(likeness >= best, second, best)).clip(-2, 2)


def by_node(heard: Floats, known: Floats) -> tuple[Floats, Floats]:
    """From the tracks' `_rows`: each pair's features at the nodes that hear either best, and its `spread` there."""
    pairs = len(heard), len(known)
    nodes = np.empty((*pairs, min(heard.shape[2], PAIR_NODES), PAIR_NODE_FEATURES), np.float32)
    _paths.by_node(heard, known, nodes, spreads := np.empty(pairs, np.float32))
    return nodes, spreads


def _rows(tracks: Sequence[Track]) -> Floats:
    return packed([(*track.paths, track.scores_db, track.score_weights) for track in tracks])


def _alone(tracks: Sequence[Track], known: Sequence[Track], slot: int) -> Floats:
    holder, all_held = holder_among(known), sum(track.held_hearings for track in known)
    rows = []
    for track in tracks:
        silence_s, age_s = SLOT_S * (slot - track.heard_slot), SLOT_S * (slot - track.born_slot)
        unheld_s = SLOT_S * (slot - track.held_slot) if track.held_hearings else math.inf
        counts = track.hearings, track.held_hearings, track.mouthless_hearings
        sizes = *np.clip([silence_s, age_s, unheld_s, *counts], 0, 100), math.hypot(*track.voice), track.travel
        shares = (
            track.hearings / (4 * age_s + 10),
            track.held_hearings / track.hearings,
            track.held_hearings / (all_held + 4),
        )
        chances = np.tanh(track.evidence / 5), track.weight, track.directness, track.amplified
        rows.append([*np.log1p(sizes) / 2, *np.minimum(shares, 1), *chances, track.serial is not None, track is holder])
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
    context = np.log1p(min(room_age_s, 100)) / 2, np.log(min(tracks, 30)) / 2, new.hearings == 1
    return [
        3 * cosine,
        cosine * np.log1p(min(sizes)),
        *np.log1p(counts),
        np.arcsinh(gap_s) / 2,
        gap_s > 0,
        *context,
        *at_once,
    ]
