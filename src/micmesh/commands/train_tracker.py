"""Trains the tracker's two nets again, on simulated rooms.

Each seed is a room, and takes about a minute of one core. Its examples are kept in FOLDER, so machines can share the
seeds between them. Fitting takes some ten minutes on eight cores.

    micmesh train tracker FOLDER --seeds 30000 32000 --speech voices --noises noises --responses otala.npy
    micmesh train tracker FOLDER --fit
"""

import argparse
import json
import multiprocessing
import subprocess
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import numpy as np
from tqdm import tqdm

from micmesh.common import InputError
from micmesh.dsp.tracking.nets import WEIGHTS_FILE, load_weights
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.training.tracking import association, detector
from micmesh.lab.training.tracking.examples import Examples, examples_in
from micmesh.lab.training.tracking.rooms import is_held_out, record_room, thinned

_ROUNDS = 4


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="where examples are kept")
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 0), metavar=("FROM", "TO"), help="rooms to gather")
    parser.add_argument("--speech", type=Path, metavar="DIR", help="hundreds of readers, in LibriSpeech layout")
    parser.add_argument("--noises", type=Path, metavar="DIR", help="recorded noises, as KIND/*.ogg")
    parser.add_argument("--responses", type=Path, metavar="FILE", help="measured ones, to colour some microphones")
    parser.add_argument("--fit", action="store_true", help="learn from all the examples in FOLDER")
    parser.add_argument("--steps", type=int, nargs=2, default=(10_000, 6_000), metavar=("DETECTOR", "ASSOCIATION"))
    parser.add_argument("--detector", type=Path, metavar="WEIGHTS", help="keep these weights' detection net")
    parser.add_argument("--commit", help="recorded with the weights (default: ask git)")
    parser.add_argument("--out", type=Path, default=WEIGHTS_FILE, help="the weights to write (default: those in use)")


def run(arguments: argparse.Namespace) -> int:
    folder: Path = arguments.folder
    if not (arguments.fit or range(*arguments.seeds)):
        raise InputError("there is nothing to do; give --seeds FROM TO, or --fit, or both")
    if range(*arguments.seeds) and not (arguments.speech and arguments.noises):
        raise InputError("--seeds needs --speech and --noises")
    folder.mkdir(parents=True, exist_ok=True)
    sounds = arguments.speech, arguments.noises, arguments.responses
    seeds = [seed for seed in range(*arguments.seeds) if not (folder / f"{seed}.npz").exists()]
    with ProcessPoolExecutor(job_limit(), multiprocessing.get_context("spawn")) as pool:
        rooms = {pool.submit(_gather, folder, seed, *sounds): seed for seed in seeds}
        for room in tqdm(as_completed(rooms), total=len(rooms), unit="room"):
            try:
                room.result()
            except InputError as error:  # a draw can be a room that cannot be built
                tqdm.write(f"left out seed {rooms[room]}: {error}")
    if arguments.fit:
        _fit(sorted(folder.glob("*.npz")), arguments)
    return 0


def _gather(folder: Path, seed: int, speech: Path, noises: Path, responses: Path | None) -> None:
    room, random = record_room(seed, speech, noises, responses), np.random.default_rng(seed)
    examples_in(thinned(room, np.random.default_rng([seed, 1])), np.random.default_rng(seed)).save(
        folder / f"{seed}-thinned.npz"
    )
    examples_in(room, random).save(folder / f"{seed}.npz")


def _seed_of(file: Path) -> int:
    return int(file.stem.split("-")[0])


def _fit(files: list[Path], arguments: argparse.Namespace) -> None:
    held_out = [file for file in files if is_held_out(_seed_of(file))]
    if len(held_out) in (0, len(files)):
        raise InputError("--fit needs the examples of at least five seeds in a row; gather them with --seeds")
    provenance = {
        "commit": arguments.commit or subprocess.getoutput("git describe --always --dirty"),
        "steps": arguments.steps,
        "seeds": sorted({*map(_seed_of, files)}),
        "readers": sorted({str(reader) for file in files for reader in np.unique(Examples.load(file).reader)}),
    }
    if arguments.detector:
        weights = dict(load_weights(arguments.detector))
    else:
        weights = detector.train([file for file in files if file not in held_out], arguments.steps[0])
    weights |= association.train(held_out, weights, _ROUNDS, arguments.steps[1])
    halves = {name: each.astype(np.float16) for name, each in weights.items()}
    np.savez_compressed(arguments.out, allow_pickle=False, provenance=json.dumps(provenance), **halves)
