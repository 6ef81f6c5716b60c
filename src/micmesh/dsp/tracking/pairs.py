"""What the association net is told of a pair of tracks: their places, levels, motion, voices and times of speaking."""

import math
from array import array
from collections.abc import Sequence

import numpy as np

from micmesh.dsp.native.modules import Kernels
from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.tracking.loudspeakers import holder_among
from micmesh.dsp.tracking.tdoa import packed
from micmesh.dsp.tracking.track import Track

_paths = Kernels("tracking._paths")

PAIR_NODES = 24  # those that hear either track best
PAIR_NODE_FEATURES, PAIR_FEATURES = 15, 49


def pair_features(heard: Sequence[Track], known: Sequence[Track]) -> tuple[Floats, Floats]:
    """(heard, known, node, feature) and (heard, known, feature). The tracks in `heard` have just been heard."""
    nodes, spreads = by_node(_rows(heard), _rows(known))
    slot, holder, all_held = heard[0].heard_slot, holder_among(known), sum(track.held_hearings for track in known)
    room_age_s = SLOT_S * (slot - min(track.born_slot for track in known))
    context = _gently(room_age_s), math.log(min(len(known), 30)) / 2
    sizes = {track: math.hypot(*track.voice.tolist()) for track in (*heard, *known)}
    alone = {track: _alone(track, size, slot, all_held, track is holder) for track, size in sizes.items()}
    products = (packed([it.voice for it in heard]) @ packed([it.voice for it in known]).T).tolist()
    whole: list[float] = []
    for new, its_products, its_spreads in zip(heard, products, spreads.tolist(), strict=True):
        nearness = [-math.log1p(it) / 2 for it in its_spreads]
        together = [
            _together(new, old, product, (sizes[new], sizes[old]), context)
            for old, product in zip(known, its_products, strict=True)
        ]
        leads = (_leads(it, known, new) for it in (nearness, [each[0] for each in together]))
        for old, both, *near in zip(known, together, nearness, *leads, strict=True):
            whole += near + alone[new] + alone[old] + both
    return nodes, np.frombuffer(array("f", whole), np.float32).reshape(len(heard), len(known), PAIR_FEATURES)


def _leads(likeness: Sequence[float], known: Sequence[Track], heard: Track) -> list[float]:
    """By how much each known track is more like the heard one than any of its rivals is."""
    rivals = [-4.0 if track is heard else it for it, track in zip(likeness, known, strict=True)]
    second, best = sorted([-4.0, *rivals])[-2:]
    return [min(it - second, 2.0) if it >= best else max(it - best, -2.0) for it in likeness]


def by_node(heard: Floats, known: Floats) -> tuple[Floats, Floats]:
    """From the tracks' `_rows`: each pair's features at the nodes that hear either best, and its `spread` there."""
    nodes, spreads = _paths.by_node(heard, known, min(heard.shape[2], PAIR_NODES))
    return nodes, spreads


def _rows(tracks: Sequence[Track]) -> Floats:
    return packed([(*track.paths, track.scores_db, track.score_weights) for track in tracks])


def _gently(size: float) -> float:
    return math.log1p(0 if size < 0 else 100 if size > 100 else size) / 2


def _alone(track: Track, voice_size: float, slot: int, all_held: int, is_holder: bool) -> list[float]:
    silence_s, age_s = SLOT_S * (slot - track.heard_slot), max(SLOT_S * (slot - track.born_slot), 0)
    unheld_s = SLOT_S * (slot - track.held_slot) if track.held_hearings else math.inf
    return [
        *map(_gently, (silence_s, age_s, unheld_s, track.hearings, track.held_hearings, track.mouthless_hearings)),
        math.log1p(voice_size) / 2,
        math.log1p(track.travel) / 2,
        min(track.hearings / (4 * age_s + 10), 1),
        min(track.held_hearings / track.hearings, 1),
        min(track.held_hearings / (all_held + 4), 1),
        math.tanh(track.evidence / 5),
        track.weight,
        track.directness,
        track.amplified,
        track.serial is not None,
        is_holder,
    ]


def _together(new: Track, old: Track, product: float, sizes: Sequence[float], context: Sequence[float]) -> list[float]:
    """`product` and `sizes` are of their voices."""
    cosine, history = product / (sizes[0] * sizes[1] + 1e-6), old.history_at(new.heard_slot)
    since_birth = history % 2 ** new.history.bit_length()
    gap_s = min(max(SLOT_S * (new.born_slot - old.heard_slot), -100), 100)
    is_at_once = new.heard_slot == old.heard_slot
    return [
        3 * cosine,
        cosine * math.log1p(min(sizes)),
        math.log1p((new.history & history).bit_count()),
        math.log1p(since_birth.bit_count()),
        math.log1p((history % 16).bit_count()),
        math.asinh(gap_s) / 2,
        gap_s > 0,
        *context,
        new.hearings == 1,
        is_at_once,
        5 * max(new.twins.get(old.rank, 0), old.twins.get(new.rank, 0)) if is_at_once else 0,
    ]
