"""Renders the training rooms, trains the filter's nets on them, and writes the weights that dsp/wiener.py loads."""

import argparse
import os
import tempfile
from pathlib import Path

import numpy as np

from micmesh.lab.filter_training.material import save_material
from micmesh.lab.filter_training.training import fresh_weights, train
from micmesh.lab.guard_training.curriculum import scenario_for
from micmesh.lab.rooms import render
from micmesh.scene import Scene

_FIRST_SEED = 500
_SYNTHETIC_EVERY = 10  # one room in ten has the synthetic voices that the demo uses


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m micmesh.lab.filter_training", description=__doc__)
    parser.add_argument("--speech", type=Path, required=True, help="a folder in LibriSpeech layout")
    parser.add_argument("--out", type=Path, required=True, help="the .npz file to write")
    parser.add_argument("--rooms", type=int, default=48, help="each takes about 0.6 GB of disk")
    parser.add_argument("--frames", type=int, default=800_000, help="each takes about 7 ms of one core")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folders = {seed: Path(scratch, str(seed)) for seed in range(_FIRST_SEED, _FIRST_SEED + arguments.rooms)}
        for seed, folder in folders.items():
            (room,) = render(scenario_for(seed), arguments.speech if seed % _SYNTHETIC_EVERY else None).values()
            save_material(Scene.load(room), np.random.default_rng(seed), folder)
        weights = train(fresh_weights(np.random.default_rng(0)), [*folders.values()], arguments.frames, arguments.jobs)
    np.savez(arguments.out, weights=weights)


if __name__ == "__main__":
    main()
