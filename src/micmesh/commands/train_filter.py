"""Trains the Wiener filter's nets again: renders the training rooms, learns in them, and writes the weights.

The filter loads dsp/mwf/weights.npz. With new ones there, the guard must be trained again too.

    micmesh train-filter --speech LibriSpeech --out weights.npz
"""

import argparse
import os
import tempfile
from pathlib import Path

import numpy as np

from micmesh.lab.rooms import render
from micmesh.lab.scene import Scene
from micmesh.lab.training.curriculum import scenario_for
from micmesh.lab.training.filter.material import save_material
from micmesh.lab.training.filter.training import fresh_weights, train

_FIRST_SEED = 500
_SYNTHETIC_EVERY = 10  # one room in ten has the synthetic voices that the demo uses


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--speech", type=Path, required=True, help="a folder in LibriSpeech layout")
    parser.add_argument("--out", type=Path, required=True, help="the .npz file to write")
    parser.add_argument("--rooms", type=int, default=48, help="each takes about 0.6 GB of disk")
    parser.add_argument("--frames", type=int, default=800_000, help="each takes about 7 ms of one core")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())


def run(arguments: argparse.Namespace) -> int:
    with tempfile.TemporaryDirectory() as scratch:
        folders = {seed: Path(scratch, str(seed)) for seed in range(_FIRST_SEED, _FIRST_SEED + arguments.rooms)}
        for seed, folder in folders.items():
            (room,) = render(scenario_for(seed), arguments.speech if seed % _SYNTHETIC_EVERY else None).values()
            save_material(Scene.load(room), np.random.default_rng(seed), folder)
        weights = train(fresh_weights(np.random.default_rng(0)), [*folders.values()], arguments.frames, arguments.jobs)
    np.savez(arguments.out, weights=weights)
    return 0
