"""Trains the guard's nets again, on rooms that are played in the whole mesh.

Each seed is a room, and takes about three minutes of one core. It is kept in FOLDER, so a stopped command can go on.
Record again after a change to the filter, the tracker, identity or `dsp/guard/view.py`. Fitting takes a few minutes.

    micmesh train guard FOLDER --seeds 60000 60200 --speech voices --noises noises
    micmesh train guard FOLDER --score --prices silent_risk=8000 --prices leak=10,end=100
    micmesh train guard FOLDER --fit

`--score` replays each room with nets that were fitted on the others, at the present prices and at those that are given.
"""

import argparse
import json
import multiprocessing
import subprocess
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from pathlib import Path

import numpy as np
import torch
from tqdm import tqdm

from micmesh.common import InputError
from micmesh.dsp.guard.choice import Prices
from micmesh.dsp.guard.net import WEIGHTS_FILE
from micmesh.dsp.mwf.network import load_weights
from micmesh.dsp.primitives.units import Floats
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.scenario import random_for
from micmesh.lab.training.guard.cases import RoomCases, cases_of
from micmesh.lab.training.guard.fitting import REFINING, Examples, Recipe, chances_of, fit, joined
from micmesh.lab.training.guard.hardships import with_hardships
from micmesh.lab.training.guard.recording import Recording, record
from micmesh.lab.training.guard.replay import Replay, summary
from micmesh.lab.training.guard.rooms import draw_room

_Weights = Mapping[str, Floats]
_FOLDS = 3
_HARDENED_EVERY = 4  # seeds: that room is also learned from with hardships


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="where the recorded rooms are kept")
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 0), metavar=("FROM", "TO"), help="rooms to record")
    parser.add_argument("--seconds", type=float, default=90, help="of each room (default: %(default)g)")
    parser.add_argument("--speech", type=Path, metavar="DIR", help="hundreds of readers, in LibriSpeech layout")
    parser.add_argument("--noises", type=Path, metavar="DIR", help="recorded noises, as KIND/*.ogg")
    parser.add_argument("--score", action="store_true", help="replay all that is in FOLDER")
    parser.add_argument("--prices", type=_prices, action="append", default=[], metavar="NAME=NUMBER,...")
    parser.add_argument("--fit", action="store_true", help="learn from all that is in FOLDER")
    parser.add_argument("--steps", type=int, help="for each net (default: 1500, or 500 to refine)")
    parser.add_argument("--refine", action="store_true", help="start from the weights in use, and learn slowly")
    parser.add_argument("--commit", help="recorded with the weights (default: ask git)")
    parser.add_argument("--out", type=Path, default=WEIGHTS_FILE, help="the weights to write (default: those in use)")


def run(arguments: argparse.Namespace) -> int:
    folder: Path = arguments.folder
    if not (arguments.fit or arguments.score or range(*arguments.seeds)):
        raise InputError("there is nothing to do; give --seeds FROM TO, --score or --fit")
    folder.mkdir(parents=True, exist_ok=True)
    seeds = [seed for seed in range(*arguments.seeds) if not (folder / f"{seed}.room").exists()]
    record_seed = partial(_record, folder, arguments.seconds, arguments.speech, arguments.noises)
    with ProcessPoolExecutor(job_limit(), multiprocessing.get_context("spawn")) as pool:
        rooms = {pool.submit(record_seed, seed): seed for seed in seeds}
        for room in tqdm(as_completed(rooms), total=len(rooms), unit="room"):
            try:
                room.result()
            except InputError as error:  # a draw can be a room that cannot be built
                tqdm.write(f"left out seed {rooms[room]}: {error}")
        if not (arguments.fit or arguments.score):
            return 0
        files = sorted(folder.glob("*.room"))
        if len(files) < (_FOLDS if arguments.score else 1):
            raise InputError(f"{folder} has too few rooms; record some with --seeds")
        versions = [*pool.map(_versions, files)]
    recipe, start = (REFINING, load_weights(WEIGHTS_FILE)) if arguments.refine else (Recipe(), None)
    recipe = recipe._replace(steps=arguments.steps or recipe.steps)
    if arguments.score:
        _score(versions, recipe, start, [Prices(), *arguments.prices])
    if arguments.fit:
        provenance = {
            "commit": arguments.commit or subprocess.getoutput("git describe --always --dirty"),
            "recipe": recipe._asdict(),
            "seconds": arguments.seconds,
            "seeds": [its[0].seed for its in versions],
        }
        if arguments.refine:
            provenance["refines"] = json.loads(str(np.load(WEIGHTS_FILE)["provenance"]))
        halves = {name: each.astype(np.float16) for name, each in _fit(versions, recipe, start).items()}
        np.savez_compressed(arguments.out, allow_pickle=False, provenance=json.dumps(provenance), **halves)
    return 0


def _prices(text: str) -> Prices:
    changes = dict(part.split("=") for part in text.split(","))
    if unknown := changes.keys() - {*Prices._fields}:
        raise argparse.ArgumentTypeError(f"no price is called {min(unknown)}; they are {', '.join(Prices._fields)}")
    return Prices(**{name: float(number) for name, number in changes.items()})


def _record(folder: Path, seconds: float, speech: Path | None, noises: Path | None, seed: int) -> None:
    record(*draw_room(seed, seconds), speech, noises).save(folder / f"{seed}.room")


def _versions(file: Path) -> list[RoomCases]:
    """Returns the room's cases as they were recorded, and then any harder ones."""
    recordings = [Recording.load(file)]
    seed = recordings[0].seed
    if seed % _HARDENED_EVERY == 0:
        recordings.append(with_hardships(recordings[0], random_for(seed, "guard's hardships")))
    return [*map(cases_of, recordings)]


def _fit(versions: Sequence[Sequence[RoomCases]], recipe: Recipe, start: _Weights | None) -> dict[str, Floats]:
    examples = Examples.of([case for its in versions for room in its for case in room.cases])
    torch.set_num_threads(min(job_limit(), 4))  # the layers are too small for more
    return joined([fit(examples, recipe, seed, start) for seed in tqdm(range(recipe.nets), unit="net")])


def _score(
    versions: Sequence[Sequence[RoomCases]], recipe: Recipe, start: _Weights | None, all_prices: Sequence[Prices]
) -> None:
    rooms, chances = [], []
    for fold in range(_FOLDS):
        weights = _fit([its for index, its in enumerate(versions) if index % _FOLDS != fold], recipe, start)
        for room, *_ in versions[fold::_FOLDS]:
            rooms.append(room)
            chances.append([chances_of(case, weights) for case in room.cases])
    replay = Replay(rooms, chances)
    for prices in all_prices:
        print(prices, summary(replay.score(prices)), sep="\n    ")
