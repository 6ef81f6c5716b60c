"""Rooms in which people leave, arrive and swap seats: does each keep, or get, a stream of their own?

    python -m benchmarks.seat_changes OUT --speech DIR --first-seed N [--rooms 8] [--words]

In each room two talkers swap seats, and a third leaves theirs to a newcomer. Each of the four has a stream of their
own if nine tenths of their turns, less the first 5 s in each seat, are in streams that the checker gives to them.
"""

import argparse
import csv
import json
import random
import shutil
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import fmean

import numpy as np

from micmesh.commands.cli import main as micmesh
from micmesh.common import RATE_HZ
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.lab.check.report import check_run
from micmesh.lab.check.run import Run
from micmesh.lab.check.truth import Truth

CHANGE_S, MOVERS = 80, range(4)
FIGURES = "gain_db", "stream_changes", "unlinked_stream_changes", "wrong_same_talker", "wer", "caption_wer"


def scenario(seed: int) -> str:
    draw = random.Random(seed)
    return f"""seed = {seed}
duration_s = 180
[[room]]
layout = "{draw.choice(["rounds", "boardroom"])}"
nodes = 40
talkers = 6
at_once = {draw.uniform(1.2, 2.2):.2f}
rt60_s = {draw.uniform(0.4, 0.7):.2f}
changes = [
  {{ talker = 0, at_s = {CHANGE_S}, do = "swap", seat_of = 1 }},
  {{ talker = 2, at_s = {CHANGE_S - 8}, do = "leave" }},
  {{ talker = 3, at_s = {CHANGE_S}, do = "arrive", seat_of = 2 }},
]
"""


def carried(folder: Path) -> tuple[int, list[float]]:
    """How many movers have their own stream, and the seconds of each one's turns that went elsewhere."""
    run = Run.load(folder)
    truth, owners, lost_s = Truth(run, run.scenario.rooms[0]), 0, []
    with next(folder.glob("detail/*.csv")).open() as file:
        rows = [row for row in csv.DictReader(file) if row["silent"] == "0"]
    for talker in MOVERS:
        slots = np.arange(int(run.scenario.duration_s / SLOT_S))
        slots = slots[truth.in_turn(talker, slots * float(BLOCK))]
        own = [round(float(row["true_sample"]) / BLOCK) for row in rows if row["talker"] == str(talker)]
        is_carried = np.isin(slots, np.add.outer(own, range(-4, 5)))  # a stream is silent between words
        by_seat = np.split(is_carried, [int(np.searchsorted(slots, CHANGE_S / SLOT_S))])
        settled = np.concatenate([each[5 * RATE_HZ // BLOCK :] for each in by_seat])
        owners += bool(settled.sum() >= 0.9 * len(settled))
        lost_s.append(float(np.sum(~is_carried) * SLOT_S))
    return owners, lost_s


def play(arguments: argparse.Namespace, seed: int) -> dict[str, float | None]:
    folder, file = arguments.out / str(seed), arguments.out / f"{seed}.toml"
    file.write_text(scenario(seed))
    shutil.rmtree(folder, ignore_errors=True)
    micmesh(["run", str(file), "--virtual", "--speech", str(arguments.speech), "--out", str(folder)])
    report = check_run(folder, words=arguments.words, html=False)
    owners, lost_s = carried(folder)
    result = {"own_share": owners / len(MOVERS), "lost_s": fmean(lost_s)} | {key: report.get(key) for key in FIGURES}
    print(seed, json.dumps(result), flush=True)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path)
    parser.add_argument("--speech", type=Path, required=True)
    parser.add_argument("--first-seed", type=int, required=True)
    parser.add_argument("--rooms", type=int, default=8)
    # It adds word errors, and is off since the recogniser is slow; by how much was not measured here. Turn it on for a
    # figure that is to be reported. No journal entry covers it.
    parser.add_argument("--words", action="store_true")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.rooms)
    with ProcessPoolExecutor() as pool:
        results = list(pool.map(partial(play, arguments), seeds))
    known = {key: [value for result in results if (value := result[key]) is not None] for key in results[0]}
    print("mean", json.dumps({key: round(fmean(values), 3) for key, values in known.items() if values}))


if __name__ == "__main__":
    main()
