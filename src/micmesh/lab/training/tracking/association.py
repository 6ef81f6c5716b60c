"""Trains the association net by dataset aggregation (DAgger; Ross, Gordon and Bagnell, 2011).

In the first round the truth decides, with some mistakes. In later rounds the net does, and so learns from the very
tracks that it makes. Each case is one track that has just been heard, and the loss is over who it may be, or nobody.
"""

import multiprocessing
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from copy import copy
from functools import partial
from itertools import count
from pathlib import Path
from typing import cast

import numpy as np
import torch

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.features import Features
from micmesh.dsp.tracking.nets import Weights, same_talker
from micmesh.dsp.tracking.pairs import PAIR_FEATURES, PAIR_NODE_FEATURES, PAIR_NODES, pair_features
from micmesh.dsp.tracking.tdoa import TdoaVector
from micmesh.dsp.tracking.track import REFRESH_SLOTS, Found, Track
from micmesh.dsp.tracking.tracker import Tracker
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.training.tracking.descent import Tensors, as_arrays, descend, fresh_weights
from micmesh.lab.training.tracking.examples import Examples

_LAYERS = {
    "pair1": ([PAIR_NODE_FEATURES], 32),
    "pair2": ([32], 24),
    "pair3": ([24, 24, PAIR_FEATURES], 64),
    "pair4": ([64, PAIR_FEATURES], 48),
    "pair5": ([48, PAIR_FEATURES], 1),
}
_RIVALS = 8  # of a case: the tracks that are its talker's, and then those that seem most like it
_BATCH = 384
_EASY_KEPT = 0.12  # of the cases that are decided rightly and surely. Each then counts for more.
_FAULTS_A_REFRESH = 0.003
_RESTART_SAMPLES = 8.0  # how far out a restarted node's clock is

Cases = dict[str, np.ndarray]


class _LabelledTrack(Track):
    talkers: Counter[int]  # of its recent hearings; -1 is nobody
    mouth_m: Floats

    @property
    def talker(self) -> int:
        return self.talkers.most_common(1)[0][0]

    def absorb(self, later: Track) -> None:
        assert isinstance(later, _LabelledTrack)
        self.talkers = Counter({talker: 3 * votes // 4 for talker, votes in self.talkers.items()}) + later.talkers
        self.mouth_m = later.mouth_m
        super().absorb(later)


class _Pupil(Tracker):
    """Notes each case that it meets. Without weights of its own, it follows the truth."""

    def __init__(self, weights: Weights, random: np.random.Generator) -> None:
        super().__init__(count().__next__, weights)
        self.cases: list[tuple[np.ndarray, ...]] = []
        self._random = random

    def _log_odds(self, heard: Sequence[Track], known: Sequence[Track]) -> Floats:
        new, old = cast("Sequence[_LabelledTrack]", heard), cast("Sequence[_LabelledTrack]", known)
        nodes, whole = pair_features(heard, known)
        is_same = np.array([[one.talker == other.talker >= 0 for other in old] for one in new])
        is_other = np.array([[one is not other for other in old] for one in new])
        if "pair1.0" in self._weights:
            log_odds = same_talker(self._weights, nodes, whole)
        else:
            apart_m = np.array([[np.linalg.norm(one.mouth_m - other.mouth_m) for other in old] for one in new])
            is_seen = self._random.random(is_same.shape) < np.where(apart_m < 0.5, 0.95, 0.1 * (not is_other.all()))
            log_odds = np.where(is_same & is_seen, 6 - apart_m.clip(max=1), -5 - apart_m)
        is_speech = np.array([one.talker >= 0 for one in new])  # noise is the other net's concern
        for row in np.flatnonzero(is_other.any(axis=1) & is_speech):
            self._note(nodes[row], whole[row], is_same[row] & is_other[row], is_other[row], log_odds[row])
        return np.asarray(log_odds)

    def _note(self, nodes: Floats, whole: Floats, is_same: np.ndarray, is_other: np.ndarray, log_odds: Floats) -> None:
        is_easy = (np.where(is_same, log_odds, -log_odds)[is_other] > 4).all()
        if not is_easy or self._random.random() < _EASY_KEPT:
            rivals = np.resize(np.argsort(-(log_odds + 99 * is_same - 999 * ~is_other)), _RIVALS)
            counts = is_other[rivals] & (np.arange(_RIVALS) < len(log_odds))
            padded = np.pad(nodes[rivals], ((0, 0), (0, PAIR_NODES - nodes.shape[1]), (0, 0))).astype(np.float16)
            self.cases.append(
                (padded, whole[rivals], is_same[rivals] & counts, counts, np.array(1 / _EASY_KEPT if is_easy else 1))
            )

    def hand_over(self, with_a_rival: bool) -> None:
        """Leaves only what snapshots hold. A rival coordinator had found one of the talkers too."""
        self.tracks = list(self.confirmed.values())
        if with_a_rival and self.tracks:
            self.tracks.append(copy(self.tracks[self._random.integers(len(self.tracks))]))
            self.tracks[-1].serial = self._new_serial()
        for track in self.tracks:
            track.mouth, track.directness, track.weight, track.travel = track.paths, 0.5, 0.5, 0.0
            track.history, track.heard_slot, track.evidence = 0, self._slot - REFRESH_SLOTS, 30.0


def train(files: Sequence[Path], detector: Weights, rounds: int, steps: int) -> dict[str, Floats]:
    torch.manual_seed(0)
    torch.set_num_threads(job_limit())
    weights, cases = fresh_weights(_LAYERS), list[Cases]()
    with ProcessPoolExecutor(job_limit(), multiprocessing.get_context("spawn")) as workers:
        for turn in range(rounds):
            deciding = {name: it for name, it in detector.items() if name not in weights}
            deciding |= as_arrays(weights) if turn else {}
            played = workers.map(partial(_play, deciding, turn), files[turn % 3 :: 3 if turn else 7])
            cases = cases if turn > 1 else []  # the truth's own tracks give the answers away
            cases += filter(None, played)
            data = {name: torch.from_numpy(np.concatenate([each[name] for each in cases])) for name in cases[0]}
            descend(weights, partial(_loss, weights, data), steps if turn == rounds - 1 else steps // 3, rate=5e-3)
    return as_arrays(weights)


def _play(weights: Weights, turn: int, file: Path) -> Cases:
    examples, random = Examples.load(file), np.random.default_rng([turn, *file.stem.encode()])
    pupil, offsets = _Pupil(weights, random), np.zeros(examples.paths.shape[2], np.float32)
    alive = np.ones(len(offsets), bool)
    for slot in np.unique(examples.slot).tolist():
        crash, restart, handover = random.random(3) < np.array([1, 4, 1]) * _FAULTS_A_REFRESH
        if crash and alive.all():
            alive = random.random(len(alive)) > random.uniform(0.1, 0.6)
            alive[:3] = True
        elif restart:
            offsets[~alive], alive[:] = random.normal(0, _RESTART_SAMPLES, np.sum(~alive)), True
        if handover:
            pupil.hand_over(with_a_rival=random.random() < 0.5)
        pupil.update(_detected(examples, slot, weights, offsets, alive), slot)
    columns = map(np.array, zip(*pupil.cases, strict=True))
    return dict(zip(("nodes", "whole", "is_same", "counts", "weight"), columns, strict=False))


def _detected(
    examples: Examples, slot: int, weights: Weights, offsets: Floats, alive: np.ndarray
) -> list[_LabelledTrack]:
    rows, found = np.flatnonzero(examples.slot == slot), []
    for row in rows:
        features = Features(
            *(each[row].astype(np.float32) for each in (examples.nodes, examples.slots, examples.whole))
        )
        paths = TdoaVector(examples.paths[row, 0] + offsets, examples.paths[row, 1] * alive)
        features.nodes[~alive] = 0
        found.append(Found(paths, examples.certainty[row] * alive.mean() ** 0.5, examples.twin[row], features))
    tracks = _LabelledTrack.detected(found, weights, slot)
    for track, talker, mouth_m in zip(tracks, examples.talker[rows].tolist(), examples.mouth_m[rows], strict=True):
        track.talkers, track.mouth_m = Counter({talker: 1000 if talker >= 0 else 300}), mouth_m
    return tracks


def _loss(weights: Tensors, data: Tensors) -> Tensors:
    rows = torch.randint(len(data["weight"]), (_BATCH,))
    is_same, counts = data["is_same"][rows], data["counts"][rows]
    log_odds = same_talker(weights, data["nodes"][rows].float(), data["whole"][rows]) - 1e4 * ~counts
    options = torch.cat([log_odds, torch.zeros(_BATCH, 1)], dim=1)
    is_right = torch.cat([is_same, ~is_same.any(dim=1, keepdim=True)], dim=1)
    losses = options.logsumexp(dim=1) - (options - 1e4 * ~is_right).logsumexp(dim=1)
    return {"association": (losses * data["weight"][rows]).mean()}
