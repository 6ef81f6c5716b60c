"""Tracks made with the truth's help, and then spoiled in the ways that a real tracker's are.

They come late, with stale paths and imperfect rankings. Now and then one is a ghost, a double, or never comes at all.
"""

from collections.abc import Iterator
from itertools import count

import numpy as np
from numpy.random import Generator
from scipy import fft

from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Floats, Spectra
from micmesh.lab.scene import Scene
from micmesh.lab.training.filter.example import Energies, Track

_REFRESH_SLOTS, _LATENCY_SLOTS = 6, 6
_BINS = slice(16, 208)
_OVERSAMPLING, _LONGEST_DELAY = 4, 400
_SENDERS = 32
_WINDOW = np.sin(np.pi * (np.arange(BLOCK) + 0.5) / BLOCK).astype(np.float32)

Estimate = tuple[Floats, dict[int, tuple[float, float]], int]  # scores in dB by node; paths; moves


def oracle_tracks(scene: Scene, energies: Energies, random: Generator) -> dict[int, list[Track]]:
    heard = np.array([_stft(scene.mic(node, 0, scene.samples)) for node in range(scene.room.nodes)])
    talkers: list[int | None] = [talker for talker in range(scene.room.talkers) if random.random() > 0.03]
    talkers += [int(random.integers(scene.room.talkers))] * (random.random() < 0.05)
    talkers += [None] * (random.random() < 0.15)
    followers = [_ghost(heard, random) if t is None else _follow(scene, energies, heard, t, random) for t in talkers]
    tracks: dict[int, list[Track]] = {}
    groups: dict[int, list[int]] = {}
    regrouped_slot, regroup_slots = 0, random.uniform(1.5, 6) / SLOT_S
    for slot in range(_REFRESH_SLOTS, heard.shape[1], _REFRESH_SLOTS):
        found = {stream: estimate for stream, each in enumerate(followers) if (estimate := next(each))}
        before = {track.stream: track.moves for track in tracks.get(slot - _REFRESH_SLOTS + _LATENCY_SLOTS, [])}
        if {s: moves for s, (_, _, moves) in found.items()} != before or slot > regrouped_slot + regroup_slots:
            groups, regrouped_slot = _regroup({s: scores for s, (scores, _, _) in found.items()}, groups), slot
        tracks[slot + _LATENCY_SLOTS] = [
            Track(stream, talkers[stream], tuple(groups[stream]), paths, moves)
            for stream, (_, paths, moves) in found.items()
            if groups[stream]
        ]
    return tracks


def _follow(
    scene: Scene, energies: Energies, heard: Spectra, talker: int, random: Generator
) -> Iterator[Estimate | None]:
    nodes = scene.room.nodes
    bias_db = random.normal(0, random.uniform(0.3, 2), nodes)
    needed_slots = random.uniform(0.2, random.choice([0.8, 2.5])) / SLOT_S
    keep, has_paths, scale = random.uniform(0.5, 0.92), random.random() > 0.06, random.uniform(0.7, 1.2)
    image, noise = energies.image[talker] * energies.in_turn[talker], energies.noise[talker]
    usual_noise = np.exp(np.log(noise + 1e-12).mean(1)) + 1e-3 * np.median(noise) + 1e-12
    anchors = np.argsort(-image.sum(1) / usual_noise)[:3]
    own = sum(abs(_stft(scene.image(talker, int(node), 0, scene.samples))) ** 2 for node in anchors)
    dominant = own > 0.6 * np.square(abs(heard[anchors])).sum(0)
    phasors = heard / (abs(heard) + 1e-12)
    level, cross, cells = np.zeros(nodes), np.zeros((nodes, heard.shape[2]), complex), 0.0
    spoken = elsewhere = moves = 0
    estimate, anchor, place_m = None, -1, None
    for stop in count(_REFRESH_SLOTS, _REFRESH_SLOTS):
        slots = slice(stop - _REFRESH_SLOTS, stop)
        if (mask := dominant[slots]).mean() > 0.03:
            now_m = scene.mouth_m(talker, stop * SLOT_S)[0]
            elsewhere = elsewhere + 1 if place_m is not None and np.linalg.norm(now_m - place_m) > 1.0 else 0
            if elsewhere > 2:
                level[:], moves, elsewhere = 0, moves + 1, 0
            if not elsewhere:
                place_m, spoken = now_m, spoken + _REFRESH_SLOTS
                level = 0.9 * level + image[:, slots].sum(1)
                scores_db = 10 * np.log10(level / usual_noise + 1e-9) + bias_db
                if anchor < 0 or scores_db.max() > scores_db[anchor] + 3:
                    anchor, cross[:], cells = int(scores_db.argmax()), 0, 0.0
                cross = keep * cross + (phasors[:, slots] * (phasors[anchor, slots].conj() * mask)).sum(1)
                cells = keep * cells + mask.sum()
                if spoken > needed_slots:
                    estimate = scores_db, _paths(cross, cells, anchor, scale) if has_paths else {}, moves
        yield estimate


def _paths(cross: Spectra, cells: float, anchor: int, scale: float) -> dict[int, tuple[float, float]]:
    """GCC-PHAT peaks against the anchor. A peak no higher than chance would give is no path."""
    size = BLOCK * _OVERSAMPLING
    lags = np.arange(-_LONGEST_DELAY * _OVERSAMPLING, _LONGEST_DELAY * _OVERSAMPLING)
    correlation = fft.irfft(np.pad(cross, ((0, 0), (_BINS.start, 0))), size)[:, lags] * (size / 2 / cells)
    peaks = abs(correlation).argmax(1)
    heights = np.take_along_axis(correlation, peaks[:, None], 1)[:, 0]
    strengths = np.maximum(abs(heights) - 2 / np.sqrt(cells), 0)
    strengths[anchor] = 0
    strengths[anchor] = own = np.sqrt(strengths.max()) + 1e-6
    strengths = np.where(np.arange(len(cross)) == anchor, own, strengths / own) * np.sign(heights) * scale
    return {n: (lags[peaks[n]] / _OVERSAMPLING, float(strengths[n])) for n in np.flatnonzero(strengths).tolist()}


def _ghost(heard: Spectra, random: Generator) -> Iterator[Estimate | None]:
    nodes, born_slot = len(heard), random.integers(heard.shape[1])
    paths = {int(node): (random.uniform(-80, 80), random.uniform(0.1, 0.5)) for node in random.choice(nodes, 6)}
    estimate = random.normal(0, 5, nodes), paths, 0
    for slot in count(0, _REFRESH_SLOTS):
        yield estimate if slot > born_slot else None


def _regroup(scores_db: dict[int, Floats], before: dict[int, list[int]]) -> dict[int, list[int]]:
    """Each group in turn takes its best free node, and a node that it already has counts for a little more."""
    groups: dict[int, list[int]] = {stream: [] for stream in scores_db}
    taken: list[int] = []
    for rank in range(_SENDERS):
        for stream, scores in scores_db.items():
            bids = scores.copy()
            bids[before.get(stream, [])[: None if rank else 1]] += 3 if rank else 1.5
            bids[taken] = -np.inf
            if len(taken) < min(_SENDERS, len(bids)):
                taken.append(int(bids.argmax()))
                groups[stream].append(taken[-1])
    return groups


def _stft(samples: Floats) -> Spectra:
    blocks = samples[: len(samples) // BLOCK * BLOCK].reshape(-1, BLOCK)
    return np.asarray(fft.rfft(blocks * _WINDOW)[:, _BINS], np.complex64)
