"""Tries settings of the peers on rooms of the real day, so that each is compared at its best.

    python -m benchmarks.peer_settings --speech DIR --noises DIR 'gss mu=1' 'gss window=4096 mics=16' 'auxiva rounds=20'

Prints each setting's gain and word errors in each room, their means, and the cores that it takes.
"""

import argparse
import ast
import tomllib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from micmesh.lab.check.figures import Figures
from micmesh.lab.day import draw
from micmesh.lab.peers.trial import PEERS, try_peer
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse


def measure(arguments: argparse.Namespace, setting: str, number: int) -> Figures:
    name, *pairs = setting.split()
    options = {key: ast.literal_eval(value) for key, _, value in (pair.partition("=") for pair in pairs)}
    scenario = parse(tomllib.loads(draw.scenario(draw.kind_of(number), arguments.first_seed + number, real=True)))
    (folder,) = render(scenario, arguments.speech, noises=arguments.noises).values()
    return try_peer(partial(PEERS[name], **options), scenario, folder, words=arguments.words)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("settings", nargs="+")
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--noises", type=Path)
    parser.add_argument("--first-seed", type=int, default=3100)
    parser.add_argument("--rooms", type=int, default=5)
    # It adds word errors, and is off since the recogniser is slow; by how much was not measured here. Turn it on for a
    # figure that is to be reported. See journal/peers.md.
    parser.add_argument("--words", action="store_true")
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs) as pool:
        rooms = range(arguments.rooms)
        trials = {each: pool.map(partial(measure, arguments, each), rooms) for each in arguments.settings}
        for setting, trial in trials.items():
            figures = np.array([[room[key] for key in ("gain_db", "wer", "cores_per_room")] for room in trial], float)
            gain_db, wer, cores = figures.mean(axis=0)
            each = " ".join(f"{gain_db:.1f}/{wer:.0%}" for gain_db, wer, _ in figures)
            print(f"{setting}: {gain_db:.2f} dB, {wer:.1%}, {cores:.2f} cores ({each})", flush=True)


if __name__ == "__main__":
    main()
