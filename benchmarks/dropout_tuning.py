"""Fine-tunes the detection net on the training rooms with dropouts, and compares it with the net that it began as.

The net learns to answer, after a dropout, as the old net would have with the node's true floor; and with no dropout,
as the old net does (distillation). journal/bugs/N134-a-dropout-lowers-the-floor.md has the figures.

    python benchmarks/dropout_tuning.py gather FOLDER VOICES NOISES RESPONSES SEED...
    python benchmarks/dropout_tuning.py tune FOLDER OLD.npz NEW.npz STEPS RATE
    python benchmarks/dropout_tuning.py compare SPEECH NOISES OLD.npz,NEW.npz SEED...
"""

import json
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import torch

import micmesh
from micmesh.common import RATE_HZ
from micmesh.dsp.tracking import places
from micmesh.dsp.tracking.detection import Detection
from micmesh.dsp.tracking.features import Features, describe
from micmesh.dsp.tracking.levels import LevelHistory, Window
from micmesh.dsp.tracking.nets import Judgement, Weights, judge, load_weights
from micmesh.dsp.tracking.sketch import unpack
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.lab.rooms import render
from micmesh.lab.scenario import Scenario, parse
from micmesh.lab.scene import Scene
from micmesh.lab.training.tracking import detector, rooms
from micmesh.lab.training.tracking.descent import Tensors, as_arrays, descend

DROPOUTS = {"none": (0, 0), "early": (2, 50), "shallow": (7, 20)}  # for a second: from when in s, and by how many dB
BY_NODE = "nodes", "scores_db", "shortfalls_db", "desk_odds"
FIRST_HARD_SEED = 136200


def lessons(room: SketchedRoom, heard: SketchedRoom) -> Iterator[tuple[np.ndarray, ...]]:
    """For each window of `heard`: its features, and the net's judgement if it had the floors of `room`."""
    finder, levels = places.PlaceFinder(iter(range(1, 9999)).__next__), LevelHistory()
    described: list[tuple[list[Detection], Window, Features]] = []

    def noted(detections: list[Detection], window: Window) -> Features:
        described.append((detections, window, describe(detections, window)))
        return described[-1][2]

    for slot in range(1, len(room.sketches)):
        for node in np.flatnonzero(room.arrived[slot - 1]).tolist():
            finder.add(node, slot - 1, heard.sketches[slot - 1, node].tobytes())
        if slot % REFRESH_SLOTS or slot < WINDOW_SLOTS or not (columns := list(finder._columns)):
            continue
        span = slice(slot - WINDOW_SLOTS, slot)
        true = levels.window(unpack(room.sketches[span, columns], room.arrived[span, columns]), REFRESH_SLOTS)
        with patch.object(places, "describe", noted):
            finder.refresh(slot)
        if described:
            detections, window, features = described.pop()
            taught = features if heard is room else describe(detections, true._replace(sketched=window.sketched))
            yield *features, *judge(load_weights(), *taught)


def gather(folder: str, voices: str, noises: str, responses: str, *seeds: str) -> None:
    for seed in map(int, seeds):
        if not (file := Path(folder, f"{seed}.npz")).exists():
            with patch.object(rooms, "_DURATION_S", 24):
                rooms.record_room(seed, Path(voices), Path(noises), Path(responses)).save(file)
        random = np.random.default_rng(seed)
        whole, few = rooms.variants(SketchedRoom.load(file), random, dropout_share=0)
        windows = [
            window
            for room in (whole, few, rooms._thinned(whole, random))
            for heard in (room, rooms.with_dropouts(room, random))
            for window in lessons(room, heard)
        ]
        columns: dict[str, Any] = {"sizes": np.array([len(window[0]) for window in windows])}
        for name, parts in zip(Features._fields + Judgement._fields, zip(*windows, strict=True), strict=True):
            column = np.concatenate([_padded(part) if name in BY_NODE else part for part in parts])
            columns[name] = column.astype(np.float16)
        np.savez(Path(folder, f"lessons-{seed}.npz"), **columns)


def _padded(part: np.ndarray) -> np.ndarray:
    return np.pad(part, [(0, (detector._NODES - size) * (axis == 1)) for axis, size in enumerate(part.shape)])


def losses(weights: Tensors, old: Tensors, batch: Tensors) -> Tensors:
    new = judge(weights, *(batch[name] for name in Features._fields))
    present, speech = batch["nodes"][..., 0] > 0, batch["log_odds"][:, 0] > -3
    errors = {name: getattr(new, name) - batch[name] for name in Judgement._fields}
    errors["voice"] = errors["voice"] / 10
    sizes = {name: (1 + error.square()).sqrt() - 1 for name, error in errors.items()}
    return {
        "odds": 3 * (sizes["log_odds"] * (0.1 + (batch["log_odds"].abs() < 5))).mean(),
        "ranking": detector._ranking_loss(new.scores_db[speech], batch["scores_db"][speech], present[speech]),
        "nodes": sum(sizes[name] for name in BY_NODE[1:])[present & speech[:, None]].mean() / 2,
        "voice": sizes["voice"][speech].mean(),
        "drift": 1e-3 * sum((weights[name] - old[name]).square().sum() for name in old),
    }


def tune(folder: str, old_file: str, new_file: str, steps: str, rate: str) -> None:
    files = sorted(Path(folder).glob("lessons-*.npz"))
    parts = [np.load(file) for file in files]
    data = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
    edges, random = np.append(0, data.pop("sizes").cumsum()), np.random.default_rng(0)
    print(len(files), "rooms,", len(edges) - 1, "windows,", edges[-1], "detections")
    old = {name: torch.from_numpy(each) for name, each in load_weights(Path(old_file)).items()}
    weights = {name: each.clone() for name, each in old.items()}
    free = {name: each for name, each in weights.items() if not name.startswith("pair")}
    held = {name: old[name] for name in free}
    descend(free, lambda: losses(weights, held, detector._batch(data, edges, random)), int(steps), float(rate))
    tuning = {
        "commit": subprocess.getoutput("git describe --always --dirty"),
        "recipe": f"benchmarks/dropout_tuning.py tune, {steps} steps at {rate}",
        "seeds": [int(file.stem.split("-")[1]) for file in files],
    }
    provenance = json.loads(str(np.load(old_file)["provenance"])) | {"tuning": tuning}
    halves = {name: each.astype(np.float16) for name, each in as_arrays(weights).items()}
    np.savez_compressed(new_file, allow_pickle=False, provenance=json.dumps(provenance), **halves)


def scenario(seed: int) -> Scenario:
    """A plain room, or one with clatter, and with loudspeakers or music."""
    room: dict[str, Any] = {"nodes": [5, 8, 12, 8][seed % 4], "talkers": [2, 3, 3, 2][seed % 4], "size_m": [8, 6, 3]}
    room |= {"rt60_s": 0.3 + 0.1 * (seed % 3), "at_once": 1.6}
    if seed >= FIRST_HARD_SEED:
        room |= {"nodes": 24, "size_m": [12, 9, 3.2], "clatter_per_min": 20, "mic_spread": 0.6, "restless": 0.5}
        room |= {"layout": "classroom", "pa": "presenter", "at_once": 1.2} if seed % 2 else {"music_db": -15}
    return parse({"seed": seed, "duration_s": 17, "room": [room]})


def snrs_db(scene: Scene, sounds: np.ndarray, images: list[np.ndarray], weights: Weights) -> list[float]:
    """From 8 to 16 s: each talker's best row, against their image at the node that fits it best."""
    with patch.object(places, "load_weights", lambda: weights):
        pipeline = micmesh.Pipeline(rate_hz=RATE_HZ)
    voices = pipeline.push(sounds)[:, 8 * RATE_HZ + pipeline.delay : 16 * RATE_HZ + pipeline.delay]
    ratios = (np.square(it).sum(1) / np.square(voices[:, None] - it).sum(2) for it in images)
    return [float(10 * np.log10(it.max(initial=1))) for it in ratios]


def compare(speech: str, noises: str, files: str, *seeds: str) -> None:
    for seed in map(int, seeds):
        scene = Scene.load(rendered := render(scenario(seed), Path(speech), noises=Path(noises))["aspen"])
        nodes, span = range(scene.room.nodes), (8 * RATE_HZ, 16 * RATE_HZ)
        talkers = [it for it in range(scene.room.talkers) if scene.in_turn(it, *span).mean() > 0.25]
        images = [np.array([scene.image(talker, node, *span) for node in nodes]) for talker in talkers]
        whole = np.array([scene.mic(node, 0, scene.samples) for node in nodes])
        for kind, (at_s, fall_db) in DROPOUTS.items():
            sounds = whole.copy()
            sounds[seed % len(nodes), at_s * RATE_HZ : (at_s + 1) * RATE_HZ] *= 10 ** (-fall_db / 20)
            for file in map(Path, files.split(",")):
                found = snrs_db(scene, sounds, images, load_weights(file))
                print(seed, kind, file.stem, *np.round(found, 2), flush=True)
        shutil.rmtree(rendered)


if __name__ == "__main__":
    torch.set_num_threads(1)
    {"gather": gather, "tune": tune, "compare": compare}[sys.argv[1]](*sys.argv[2:])
