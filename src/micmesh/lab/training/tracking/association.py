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
from micmesh.dsp.tracking.detection import Detection
from micmesh.dsp.tracking.nets import Weights, same_talker
from micmesh.dsp.tracking.pairs import PAIR_FEATURES, PAIR_NODE_FEATURES, PAIR_NODES, pair_features
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS, Track
from micmesh.dsp.tracking.tracker import Tracker
from micmesh.lab.replay.labels import Labeller
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.training.tracking.descent import Tensors, as_arrays, descend, fresh_weights
from micmesh.lab.training.tracking.examples import label_all
from micmesh.lab.training.tracking.rooms import variants

_LAYERS = {
    "pair1": ([PAIR_NODE_FEATURES], 40),
    "pair2": ([40], 32),
    "pair3": ([32, 32, PAIR_FEATURES], 128),
    "pair4": ([128, PAIR_FEATURES], 96),
    "pair5": ([96, PAIR_FEATURES], 1),
}
_RIVALS = 8  # of a case: the tracks that are its talker's, and then those that seem most like it
_BATCH = 96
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
            track.directness, track.weight, track.travel = float(track.has_mouth), 0.5, 0.0
            track.amplified, track.held_slot, track.mouthless_hearings = track.held_hearings / track.hearings, 0, 0
            track.history, track.heard_slot, track.evidence = 0, self._slot - REFRESH_SLOTS, 30.0


class _Lesson(PlaceFinder):
    """Plays a room to a pupil, and tells it whose each detection really is. Nodes crash and restart meanwhile."""

    def __init__(self, room: SketchedRoom, weights: Weights, random: np.random.Generator) -> None:
        super().__init__(count().__next__, weights)
        self.tracker = self.pupil = _Pupil(weights, random)
        self._room, self._labeller, self._random = room, Labeller(room), random
        self._columns = {node: node for node in range(len(room.nodes_m))}

    def play(self) -> None:
        room, random, alive = self._room, self._random, np.ones(len(self._columns), bool)
        for slot, arrived in enumerate(room.arrived):
            for node in np.flatnonzero(arrived & alive).tolist():
                self.add(node, slot, room.sketches[slot, node].tobytes())
            if (slot + 1) % REFRESH_SLOTS or slot + 1 < WINDOW_SLOTS:
                continue
            self.refresh(slot + 1)
            crash, restart, handover = random.random(3) < np.array([1, 4, 1]) * _FAULTS_A_REFRESH
            if crash and alive.all():
                alive = (random.random(len(alive)) > random.uniform(0.1, 0.6)) | (np.arange(len(alive)) < 3)
            elif restart:
                errors, alive = random.normal(0, _RESTART_SAMPLES, len(alive)) * ~alive, np.ones_like(alive)
                for track in self.pupil.tracks:
                    track.paths = track.paths._replace(delays=(track.paths.delays + errors).astype(np.float32))
            if handover:
                self.pupil.hand_over(with_a_rival=random.random() < 0.5)

    def _speech_among(self, detections: Sequence[Detection], judged: Sequence[Track]) -> list[Track]:
        speech, slot = super()._speech_among(detections, judged), self._slot
        amplified = self._room.amplified[slot - WINDOW_SLOTS : slot]
        labels = label_all([detections[each.rank] for each in speech], self._labeller, amplified, slot)
        tracks = [_LabelledTrack(**vars(each)) for each in speech]
        for track, (talker, *_) in zip(tracks, labels, strict=True):
            track.talkers = Counter({talker: 1000 if talker >= 0 else 300})
            track.mouth_m = self._room.mouths_m[slot - WINDOW_SLOTS // 2, talker]
        return [*tracks]


def train(rooms: Sequence[Path], first: Weights, rounds: int, steps: int) -> dict[str, Floats]:
    """`first` has the detection net. If it has an association net too, that one is trained further."""
    torch.manual_seed(0)
    torch.set_num_threads(job_limit())
    weights, cases, is_fresh = fresh_weights(_LAYERS), list[Cases](), "pair1.0" not in first
    weights |= {name: torch.tensor(first[name]) for name in weights if not is_fresh}
    with ProcessPoolExecutor(job_limit(), multiprocessing.get_context("spawn")) as workers:
        for turn in range(-is_fresh, rounds):
            deciding = {**first, **(as_arrays(weights) if turn >= 0 else {})}
            played = workers.map(partial(_play, deciding, turn), rooms[turn % rounds :: rounds])
            cases = cases if turn > 0 else []  # the truth's own tracks give the answers away
            cases += filter(None, played)
            data = {name: torch.from_numpy(np.concatenate([each[name] for each in cases])) for name in cases[0]}
            descend(weights, partial(_loss, weights, data), steps if turn == rounds - 1 else steps // 3, rate=4e-3)
    return as_arrays(weights)


def _play(weights: Weights, turn: int, file: Path) -> Cases:
    random, cases = np.random.default_rng([turn + 1, *file.stem.encode()]), []
    for room in variants(SketchedRoom.load(file), random):
        lesson = _Lesson(room, weights, random)
        lesson.play()
        cases += lesson.pupil.cases
    columns = map(np.array, zip(*cases, strict=True))
    return dict(zip(("nodes", "whole", "is_same", "counts", "weight"), columns, strict=False))


def _loss(weights: Tensors, data: Tensors) -> Tensors:
    rows = torch.randint(len(data["weight"]), (_BATCH,))
    is_same, counts = data["is_same"][rows], data["counts"][rows]
    log_odds = same_talker(weights, data["nodes"][rows].float(), data["whole"][rows]) - 1e4 * ~counts
    options = torch.cat([log_odds, torch.zeros(_BATCH, 1)], dim=1)
    is_right = torch.cat([is_same, ~is_same.any(dim=1, keepdim=True)], dim=1)
    losses = options.logsumexp(dim=1) - (options - 1e4 * ~is_right).logsumexp(dim=1)
    return {"association": (losses * data["weight"][rows]).mean()}
