"""Trains the guard again, as any change to the filter's behaviour requires.

Each seed is a room of its own layout, size, noise, loss, faults and voices, and takes about three minutes of one core.
Lessons are kept in FOLDER, so machines can share the seeds between them. Every fifth room is held out for the score.

    micmesh train-guard FOLDER --seeds 20000 20600 --speech LibriSpeech
    micmesh train-guard FOLDER --fit
"""

import argparse
import multiprocessing
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tqdm import tqdm

from micmesh.common import InputError
from micmesh.dsp.guard.policy import WEIGHTS
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.training.guard import fitting, lessons

_HELD_OUT_EVERY = 5
_CAUTIONS = (1e-5, 1e-3, 0.01, 0.03, 0.1, 0.3, 1, 3, 10)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="where lessons are kept")
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 0), metavar=("FROM", "TO"), help="rooms to gather")
    parser.add_argument("--speech", type=Path, metavar="DIR", help="real voices, in LibriSpeech layout")
    parser.add_argument("--fit", action="store_true", help="learn from all the lessons in FOLDER")
    parser.add_argument("--out", type=Path, default=WEIGHTS, help="the weights to write (default: those in use)")


def run(arguments: argparse.Namespace) -> int:
    folder: Path = arguments.folder
    if not (arguments.fit or range(*arguments.seeds)):
        raise InputError("there is nothing to do; give --seeds FROM TO, or --fit, or both")
    folder.mkdir(parents=True, exist_ok=True)
    seeds = [seed for seed in range(*arguments.seeds) if not (folder / f"{seed}.npz").exists()]
    with ProcessPoolExecutor(job_limit(), multiprocessing.get_context("spawn")) as pool:
        rooms = {pool.submit(lessons.gather, seed, arguments.speech, folder): seed for seed in seeds}
        for room in tqdm(as_completed(rooms), total=len(rooms), unit="room"):
            try:
                room.result()
            except InputError as error:  # a draw can be a room that cannot be built
                tqdm.write(f"left out seed {rooms[room]}: {error}")
    if arguments.fit:
        _fit(sorted(folder.glob("*.npz")), arguments.out)
    return 0


def _fit(files: list[Path], out: Path) -> None:
    if len(files) < _HELD_OUT_EVERY:
        raise InputError(f"--fit needs at least {_HELD_OUT_EVERY} lessons; gather them with --seeds")
    held_out = files[::_HELD_OUT_EVERY]
    policy = fitting.train(lessons.load(file for file in files if file not in held_out))
    policy.save(out)
    for score in fitting.score(policy, lessons.load(held_out), _CAUTIONS):
        print(
            f"caution {score.caution:<6g} gain {score.gain_db:5.2f} dB  leak {score.leak_db:5.1f} dB  "
            f"plain {score.plain_share:4.0%}  violations {score.violations} in {score.checked}, "
            f"among {score.talkers_wronged} of {score.talkers} talkers"
        )
