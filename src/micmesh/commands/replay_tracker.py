"""Scores the talker tracker alone, against the truth, in some ten seconds a room.

Each scenario's first room is sketched once, which takes a minute or two, and kept in FOLDER. Every room in FOLDER is
then replayed. Rooms whose names differ only in their numbers share a row, which shows their means.

    micmesh replay tracker FOLDER --record scenarios/everyone-moves.toml day/*.toml --speech LibriSpeech
    micmesh replay tracker FOLDER --weights new.npz --set merging=0.9
"""

import argparse
import multiprocessing
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count
from pathlib import Path

import numpy as np

from micmesh.common import InputError
from micmesh.dsp.tracking.nets import WEIGHTS_FILE, load_weights
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.snapshot import paths_in
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from micmesh.dsp.tracking.tracker import Thresholds
from micmesh.lab.replay.scoring import Score, score
from micmesh.lab.replay.sketched_room import SketchedRoom, record
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.scenario import load


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="FOLDER", help="where sketched rooms are kept")
    parser.add_argument("--record", type=Path, nargs="+", default=[], metavar="SCENARIO", help="rooms to add")
    parser.add_argument("--speech", type=Path, metavar="DIR", help="real voices, in LibriSpeech layout")
    parser.add_argument("--noises", type=Path, metavar="DIR", help="recorded noises, as KIND/*.ogg")
    parser.add_argument("--weights", type=Path, default=WEIGHTS_FILE, help="default: those in use")
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=NUMBER", help=", ".join(Thresholds._fields))


def run(arguments: argparse.Namespace) -> int:
    folder: Path = arguments.folder
    replay = partial(_replay, arguments.weights, _thresholds(arguments.set))
    folder.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(job_limit(), multiprocessing.get_context("spawn")) as pool:
        list(pool.map(partial(_record, folder, arguments.speech, arguments.noises), arguments.record))
        if not (files := sorted(folder.glob("*.npz"))):
            raise InputError(f"{folder} holds no sketched room; add some with --record")
        scores = list(pool.map(replay, files))
    rows = defaultdict(list)
    for file, its in zip(files, scores, strict=True):
        rows[file.stem.strip("-0123456789")].append(its)
    print(f"{'':20} rooms  flawed", *(f"{name:>9}" for name in Score._fields))
    for name, row in [*rows.items(), ("all", scores)]:
        means = (f"{mean:{max(len(field), 9)}.3f}" for field, mean in zip(Score._fields, np.mean(row, 0), strict=True))
        print(f"{name:20} {len(row):5} {sum(each.is_flawed for each in row):7}", *means)
    return 0


def _thresholds(settings: list[str]) -> Thresholds:
    try:
        return Thresholds(**{name: float(value) for name, value in (each.split("=") for each in settings)})
    except (TypeError, ValueError) as error:
        raise InputError(f"--set takes NAME=NUMBER, where NAME is one of {', '.join(Thresholds._fields)}") from error


def _record(folder: Path, speech: Path | None, noises: Path | None, scenario: Path) -> None:
    if not (file := folder / f"{scenario.stem}.npz").exists():
        record(load(scenario), speech, noises).save(file)


def _replay(weights: Path, thresholds: Thresholds, file: Path) -> Score:
    tracker = PlaceFinder(count(1).__next__, load_weights(weights))
    tracker.tracker.thresholds = thresholds
    return score(SketchedRoom.load(file), tracker, lambda stream: paths_in(tracker.snapshot(stream)), REFRESH_SLOTS)
