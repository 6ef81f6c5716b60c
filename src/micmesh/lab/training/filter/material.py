"""A simulated room, cut down to what the filter trains on: each talker's nearest nodes as a head would receive them."""

from itertools import count
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.random import Generator
from numpy.typing import NDArray

from micmesh.dsp import codec
from micmesh.dsp.mwf.observation import power_of
from micmesh.dsp.primitives.stft import WINDOW, analyse
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Samples
from micmesh.dsp.tracking.sketch import sketch
from micmesh.dsp.tracking.snapshot import paths_in
from micmesh.dsp.tracking.tdoa import SAMPLES_PER_M
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from micmesh.lab.scene import Scene
from micmesh.node.coordinator.talker_tracker import TalkerTracker

_GROUP = 4
_SAME_PLACE_M = 0.1
_RANKING_ERROR_DB = 1.0  # the mesh does not always find the best nodes


class Material(NamedTuple):
    signals: Samples  # (talker, member, sample); the first member is the reference
    voices: Samples  # (talker, sample), at the references
    in_turn: NDArray[np.bool_]  # (talker, slot)
    usual_power: Floats  # (talker, bin), the mean over that talker's turns
    paths: Floats  # (survey, talker, group, member, delay or strength), as the survey had them by then


def save_material(scene: Scene, random: Generator, folder: Path) -> None:
    samples, groups = scene.samples // BLOCK * BLOCK, _groups(scene, random)
    signals = np.array([[scene.mic(node, 0, samples) for node in group] for group in groups])
    step_per_floor, most_bytes = random.uniform(0.4, 1), int(random.choice([300, 480, 480, 640]))
    for blocks in signals.reshape(-1, samples // BLOCK, BLOCK):
        floor = codec.NoiseFloor()
        for block in blocks:
            floor.update(block)
            block[:] = codec.decode(codec.encode(block, step_per_floor * floor.rms, most_bytes))
    if scene.room.mics_per_node > 1:  # a head's other microphones, which are far more alike than two nodes
        signals[:, -1] = [scene.recorded(group[0], 0, samples)[1] for group in groups]
    voices = np.array([scene.image(talker, group[0], 0, samples) for talker, group in enumerate(groups)])
    in_turn = np.array([scene.in_turn(talker, 0, samples)[::BLOCK] for talker in range(len(groups))])
    usual_power = [
        (turns[1:] / max(turns.sum(), 1)) @ power_of(analyse(sliding_window_view(voice, WINDOW)[::BLOCK])) + 1e-12
        for voice, turns in zip(voices, in_turn, strict=True)
    ]
    folder.mkdir(parents=True, exist_ok=True)
    material = Material(
        signals, voices, in_turn, np.array(usual_power, np.float32), surveyed_paths(scene)[:, :, groups]
    )
    for name, array in material._asdict().items():
        np.save(folder / f"{name}.npy", array)


def load_material(folder: Path) -> Material:
    return Material(*(np.asarray(np.load(folder / f"{name}.npy", mmap_mode="r")) for name in Material._fields))


def surveyed_paths(scene: Scene) -> Floats:
    """(survey, talker, node, delay or strength). A talker's first path also stands for the time before it was found."""
    talkers, nodes = scene.mic_snr_db.shape
    survey, span = TalkerTracker(count(1).__next__), REFRESH_SLOTS * BLOCK
    paths = np.zeros((scene.samples // span + 1, talkers, nodes, 2), np.float32)
    for turn in range(1, len(paths)):
        for node in range(nodes):
            blocks = scene.mic(node, (turn - 1) * span, turn * span).reshape(-1, BLOCK)
            for slot, sketched in enumerate(sketch(blocks), (turn - 1) * REFRESH_SLOTS):
                survey.add(node, slot, sketched)
        survey.refresh(turn * REFRESH_SLOTS)
        paths[turn] = paths[turn - 1]
        for stream in survey.talkers:
            path = np.zeros((nodes, 2))
            for node, arrival in paths_in(survey.snapshot(stream)).items():
                path[node] = arrival
            if (talker := _talker_at(path, scene, turn * span / RATE_HZ)) is not None:
                paths[turn if paths[turn, talker].any() else 0 : turn + 1, talker] = path
    return paths


def _talker_at(path: Floats, scene: Scene, at_s: float) -> int | None:
    nearest = np.argsort(-path[:, 1])[:8]
    mouths_m = np.array([scene.mouth_m(talker, at_s) for talker in range(scene.room.talkers)])
    misses_m = (
        np.linalg.norm(mouths_m - np.array(scene.layout.nodes_m)[nearest], axis=2) - path[nearest, 0] / SAMPLES_PER_M
    )
    spreads_m = np.median(abs(misses_m - np.median(misses_m, 1, keepdims=True)), 1)
    return int(spreads_m.argmin()) if spreads_m.min() < _SAME_PLACE_M else None


def _groups(scene: Scene, random: Generator) -> NDArray[np.intp]:
    """(talker, member). In each round, the talker who is heard best by a node that is still free takes it."""
    talkers, nodes = scene.mic_snr_db.shape
    scores_db = np.fmax(scene.mic_snr_db, -99) + random.normal(0, _RANKING_ERROR_DB, (talkers, nodes))
    groups = np.zeros((talkers, min(_GROUP, nodes // talkers)), np.intp)
    for members in groups.T:
        bids = scores_db.copy()
        for _ in range(talkers):
            talker, node = np.unravel_index(bids.argmax(), bids.shape)
            members[talker] = node
            bids[talker] = bids[:, node] = scores_db[:, node] = -np.inf
    return groups
