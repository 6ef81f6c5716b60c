"""Trains the tracker's two nets again, on simulated rooms.

Each seed is a room, and takes about two minutes of one core. It is kept in FOLDER. Machines can share the
seeds between them, and then fit together, each from its own FOLDER. Fitting takes some 20 minutes on 32 cores.

    micmesh train tracker FOLDER --seeds 40000 41200 --speech voices --noises noises --responses otala.npy
    micmesh train tracker FOLDER --fit
"""

import argparse
import json
import multiprocessing
import subprocess
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import numpy as np
from torch import distributed
from tqdm import tqdm

from micmesh.common import InputError
from micmesh.dsp.tracking.nets import WEIGHTS_FILE, load_weights
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.training.tracking import association, detector
from micmesh.lab.training.tracking.descent import everyones
from micmesh.lab.training.tracking.examples import Examples, examples_in
from micmesh.lab.training.tracking.rooms import is_held_out, record_room, variants

_ROUNDS = 2


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="where rooms and examples are kept")
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 0), metavar=("FROM", "TO"), help="rooms to gather")
    parser.add_argument("--speech", type=Path, metavar="DIR", help="hundreds of readers, in LibriSpeech layout")
    parser.add_argument("--noises", type=Path, metavar="DIR", help="recorded noises, as KIND/*.ogg")
    # Measured responses colour microphones as real ones are; what training gains by that was not measured apart. It is
    # off since no such file is shipped. Give one for weights that are to be shipped. No journal entry covers it;
    # journal/real-rooms.md has what such microphones cost.
    parser.add_argument("--responses", type=Path, metavar="FILE", help="measured ones, to colour some microphones")
    parser.add_argument("--fit", action="store_true", help="learn from all that is in FOLDER")
    parser.add_argument("--steps", type=int, nargs=2, default=(10_000, 5_000), metavar=("DETECTOR", "ASSOCIATION"))
    parser.add_argument("--resume", type=Path, metavar="WEIGHTS", help="keep their detection net, and train the other")
    parser.add_argument("--machines", type=int, default=1, metavar="N", help="that fit together")
    parser.add_argument("--machine", type=int, default=0, metavar="N", help="which of them this is, counted from 0")
    parser.add_argument("--first", default="127.0.0.1:8790", metavar="HOST:PORT", help="where machine 0 listens")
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
        if arguments.machines > 1:
            place = {"world_size": arguments.machines, "rank": arguments.machine}
            distributed.init_process_group("gloo", f"tcp://{arguments.first}", **place)
        _fit(folder, arguments)
    return 0


def _gather(folder: Path, seed: int, speech: Path, noises: Path, responses: Path | None) -> None:
    """The association net plays whole rooms. The detection net needs only their detections."""
    room, random = record_room(seed, speech, noises, responses), np.random.default_rng(seed)
    if is_held_out(seed):
        room.save(folder / f"{seed}.npz")
    else:
        for suffix, variant in zip(("", "-few"), variants(room, random), strict=True):
            examples_in(variant, random).save(folder / f"{seed}{suffix}.npz")


def _fit(folder: Path, arguments: argparse.Namespace) -> None:
    seeds = {file: int(file.stem.split("-")[0]) for file in sorted(folder.glob("*.npz"))}
    rooms = [file for file, seed in seeds.items() if is_held_out(seed)]
    examples = [file for file in seeds if file not in rooms]
    if len(rooms) < _ROUNDS or not examples:
        raise InputError("--fit needs at least five seeds in a row; gather them with --seeds")
    readers = [*(SketchedRoom.load(it).readers for it in rooms), *(Examples.load(it).reader for it in examples)]
    provenance = {
        "commit": arguments.commit or subprocess.getoutput("git describe --always --dirty"),
        "steps": arguments.steps,
        "seeds": sorted(map(int, everyones({*map(str, seeds.values())}))),
        "readers": everyones({*np.concatenate(readers).tolist()}),
    }
    weights = dict(load_weights(arguments.resume)) if arguments.resume else detector.train(examples, arguments.steps[0])
    weights |= association.train(rooms, weights, _ROUNDS, arguments.steps[1])
    halves = {name: each.astype(np.float16) for name, each in weights.items()}
    np.savez_compressed(arguments.out, allow_pickle=False, provenance=json.dumps(provenance), **halves)
