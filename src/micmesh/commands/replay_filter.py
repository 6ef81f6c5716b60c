"""Scores the filter and the guard alone, against the truth, in about half a minute a room.

Each scenario's first room is rendered and tracked once, and kept in FOLDER. Every room in FOLDER is then replayed, with
a row for each caution. There is no radio, so nothing is late.

    micmesh replay filter FOLDER --record scenarios/lively.toml day/*.toml --speech LibriSpeech
    micmesh replay filter FOLDER --weights new.npz --cautions 0 0.3 1 --senders 16
"""

import argparse
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from micmesh.common import InputError
from micmesh.dsp.mwf.network import load_weights, trained_weights
from micmesh.dsp.primitives.units import Floats
from micmesh.lab.rooms import render
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.scenario import load, random_for
from micmesh.lab.training.filter.dataset import write_example
from micmesh.lab.training.filter.episode import Conditions
from micmesh.lab.training.filter.example import Example
from micmesh.lab.training.filter.replay import replay
from micmesh.lab.training.filter.scoring import Recorded, table


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("folder", type=Path, metavar="FOLDER", help="where the rooms are kept")
    add("--record", type=Path, nargs="+", default=[], metavar="SCENARIO", help="rooms to add")
    # It shows the filter without the tracker's mistakes; what this option gains was not recorded. It is off since no
    # room has the truth. Turn it on to tell whose fault a loss is. No journal entry covers it; journal/holders.md makes
    # such a comparison.
    add("--oracle", action="store_true", help="make their tracks with the truth's help, not with the tracker")
    add("--speech", type=Path, metavar="DIR", help="real voices, in LibriSpeech layout")
    add("--noises", type=Path, metavar="DIR", help="recorded noises, as KIND/*.ogg")
    add("--weights", type=Path, metavar="FILE.npz", help="default: those in use")
    add("--cautions", type=float, nargs="+", default=[0, 1], metavar="N")
    add("--senders", type=int, default=Conditions().senders, metavar="N")


def run(arguments: argparse.Namespace) -> int:
    jobs, os.environ["MICMESH_JOBS"] = job_limit(), "1"
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as pool:
        list(
            pool.map(
                partial(_add, arguments.folder, arguments.speech, arguments.noises, arguments.oracle), arguments.record
            )
        )
        if not (rooms := sorted(filter(Example.is_in, arguments.folder.glob("*")))):
            raise InputError(f"{arguments.folder} holds no room; add some with --record")
        weights = load_weights(arguments.weights) if arguments.weights else dict(trained_weights())
        records = list(pool.map(partial(_replay, weights, Conditions(arguments.senders)), rooms))
    print(table(records, weights, arguments.cautions))
    return 0


def _add(folder: Path, speech: Path | None, noises: Path | None, is_helped: bool, file: Path) -> None:
    scenario = load(file)
    if (room := scenario.rooms[0]).recording is not None or not room.talkers:
        raise InputError(f"room {room.name}: only a simulated room with talkers has a truth to replay against")
    if not Example.is_in(folder / file.stem):
        rendered = render(scenario, speech, only={room.name}, noises=noises)[room.name]
        write_example(folder / file.stem, rendered, is_helped, random_for(scenario.seed, "tracks"))


def _replay(weights: dict[str, Floats], conditions: Conditions, room: Path) -> list[Recorded]:
    return replay(Example(room), weights, conditions)
