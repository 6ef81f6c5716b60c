"""Fine-tunes the detection net on dropouts, and compares it with the shipped one in `Pipeline`.

    python benchmarks/dropout_tuning.py FOLDER VOICES SPEECH
"""

import shutil
import sys
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import numpy as np
import torch

import micmesh
from micmesh.common import RATE_HZ
from micmesh.dsp.tracking import places
from micmesh.dsp.tracking.nets import VOICE_SIZE, load_weights
from micmesh.dsp.tracking.sketch import LEVEL_BYTES, LEVEL_STEP_DB
from micmesh.lab.replay.sketched_room import SketchedRoom, record
from micmesh.lab.rooms import render
from micmesh.lab.scenario import Scenario, parse
from micmesh.lab.scene import Scene
from micmesh.lab.training.tracking import detector
from micmesh.lab.training.tracking.descent import as_arrays, descend
from micmesh.lab.training.tracking.examples import examples_in

FROZEN = "slot", "sound", "voice", "pair"  # the association net depends on these
DROPOUTS = {"none": (0, 0), "early": (2, 50), "shallow": (7, 20)}  # for a second: from when in s, and by how many dB


def scenario(seed: int, duration_s: int) -> Scenario:
    keys = {"nodes": [5, 8, 12, 8][seed % 4], "talkers": [2, 3, 3, 2][seed % 4], "rt60_s": 0.3 + 0.1 * (seed % 3)}
    return parse({"seed": seed, "duration_s": duration_s, "room": [keys | {"at_once": 1.6, "size_m": [8, 6, 3]}]})


def with_dropouts(room: SketchedRoom, random: np.random.Generator) -> SketchedRoom:
    sketches = room.sketches.copy()
    for slot, fall_db in (random.integers(30, 64), random.uniform(15, 60)), (random.integers(150, 250), 22):
        where = slice(slot, slot + 16), random.integers(sketches.shape[1]), LEVEL_BYTES
        sketches[where] = (sketches[where] - fall_db / LEVEL_STEP_DB).clip(1, 255)
    return replace(room, sketches=sketches)


def tuned(folder: Path, rooms: list[SketchedRoom], copies: int) -> dict[str, np.ndarray]:
    random, files = np.random.default_rng(0), []
    for room in rooms:
        for variant in room, *(with_dropouts(room, random) for _ in range(copies)):
            files.append(folder / f"examples-{len(files)}.npz")
            examples_in(variant, random).save(files[-1])
    with patch.object(detector, "_NODES", 12):
        data, edges = detector._load(files)
    data["reader"] = np.zeros(len(data["reader"]))  # with one reader, the voice's loss is nil
    weights = {name: torch.from_numpy(each.copy()) for name, each in load_weights().items()}
    free = {name: each for name, each in weights.items() if not name.startswith(FROZEN)}
    reader = torch.ones(1, VOICE_SIZE)
    descend(free, lambda: detector._losses(weights, reader, detector._batch(data, edges, random)), 600, 5e-4)
    return as_arrays(weights)


def snrs_db(scene: Scene, weights: dict[str, np.ndarray], at_s: int, fall_db: int, seed: int) -> list[float]:
    """From 8 to 16 s: each talker's best row, against their image at the node that fits it best."""
    nodes, start, stop = range(scene.room.nodes), 8 * RATE_HZ, 16 * RATE_HZ
    sounds = np.array([scene.mic(node, 0, scene.samples) for node in nodes])
    sounds[seed % len(nodes), at_s * RATE_HZ : (at_s + 1) * RATE_HZ] *= 10 ** (-fall_db / 20)
    with patch.object(places, "load_weights", lambda: weights):
        pipeline = micmesh.Pipeline(rate_hz=RATE_HZ)
    voices = pipeline.push(sounds)[:, start + pipeline.delay : stop + pipeline.delay]
    found = []
    for talker in range(scene.room.talkers):
        if scene.in_turn(talker, start, stop).mean() > 0.25:
            images = np.array([scene.image(talker, node, start, stop) for node in nodes])
            ratios = np.square(images).sum(1) / np.square(voices[:, None] - images).sum(2)
            found.append(float(10 * np.log10(ratios.max(initial=1))))
    return found


def main(folder: Path, voices: Path, speech: Path) -> None:
    torch.set_num_threads(1)
    files = {seed: folder / f"{seed}.npz" for seed in range(134000, 134024)}
    for seed, file in files.items():
        if not file.exists():
            record(scenario(seed, 24), voices, None).save(file)
    rooms = [*map(SketchedRoom.load, files.values())]
    nets = {"shipped": dict(load_weights()), "dropouts": tuned(folder, rooms, 3), "control": tuned(folder, rooms, 0)}
    for seed in range(134100, 134112):
        scene = Scene.load(rendered := render(scenario(seed, 17), speech)["aspen"])
        for kind, dropout in DROPOUTS.items():
            for name, weights in nets.items():
                print(seed, kind, name, *np.round(snrs_db(scene, weights, *dropout, seed), 1), flush=True)
        shutil.rmtree(rendered)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
