"""What each hazard of a real room costs alone, at full strength, beside what it cost version 0.2 in another simulator.

python -m benchmarks.hazards OUT --speech DIR --noises DIR --measured otala.npy

Each hazard runs on virtual time in the same rooms, and its cost is the mean fall of `gain_db` from the room without it.
Results stay in OUT, so a second call only does what is missing. journal/real-rooms.md has the figures.
"""

import argparse
import json
import multiprocessing
import os
import shutil
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from micmesh.lab.check.report import check_run
from micmesh.lab.rooms import render
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.scenario import parse
from micmesh.lab.simulator.run import run_virtual
from micmesh.node.settings import NodeSettings

ROOM = {"nodes": 54, "talkers": 8, "at_once": 1.9}
DURATION_S = 75
PLAIN_ELSEWHERE_DB = 13.1
LAYOUTS = ("rounds", "boardroom")  # the other simulator had a U of tables, which lies between these

COMINGS_AND_GOINGS = [
    *({"talker": seat, "at_s": 22 + 5 * seat, "do": "leave"} for seat in range(4)),
    *({"talker": 8 + seat, "at_s": 28 + 5 * seat, "do": "arrive", "seat_of": seat} for seat in range(4)),
    {"talker": 4, "at_s": 36, "do": "swap", "seat_of": 5},
]


class Hazard(NamedTuple):
    keys: dict[str, Any]
    elsewhere_db: float | None  # `gain_db` in the other simulator
    control: str = "none"  # the room without it


def hazards(measured: Path | None) -> dict[str, Hazard]:
    found = {
        "none": Hazard({}, PLAIN_ELSEWHERE_DB),
        "interjections": Hazard({"interjections": 1}, 14.4),
        "mic_spread": Hazard({"mic_spread": 1}, 9.7),
        "crowd": Hazard({"crowd_db": -15}, 9.4),
        "lectern": Hazard({"lectern_m": 3.5}, 7.8),
        "skew": Hazard({"skew": 1}, None),  # talker 0 has 37% of the turns, as a presenter might
        "skew_lectern": Hazard({"skew": 1, "lectern_m": 3.5}, 7.8, "skew"),
        "echo": Hazard({"rt60_s": 0.75}, None),
        "echo_lectern": Hazard({"rt60_s": 0.75, "lectern_m": 3.5}, 7.8, "echo"),
        "presenter": Hazard({"lectern_m": 3.5, "pa": "presenter"}, 6.9),
        "changes": Hazard({"talkers": 12, "changes": COMINGS_AND_GOINGS}, 5.9),
        "clatter": Hazard({"clatter_per_min": 24}, 5.3),
        "moved_mics": Hazard({"moved_mics_per_min": 4}, 4.2),
        "restless": Hazard({"restless": 1}, 3.2),
        "half_restless": Hazard({"restless": 0.5}, 8.6),
        "roving": Hazard({"pa": "roving"}, -4.7),
        "applause": Hazard({"applause_per_min": 5}, -5.2),
        "some_applause": Hazard({"applause_per_min": 2}, None),
        "ordinary": Hazard({"restless": 0.5, "mic_spread": 0.5, "interjections": 0.25, "clatter_per_min": 12}, 4.2),
    }
    if measured:
        found["measured_mics"] = Hazard({"mic_responses": str(measured)}, 8.1)  # it cost from 2 to 8 dB
    return found


def run_room(arguments: argparse.Namespace, name: str, layout: str, seed: int) -> None:
    folder = arguments.out / f"{name}-{layout}-{seed}"
    if folder.with_suffix(".json").exists():
        return
    shutil.rmtree(folder, ignore_errors=True)
    os.environ.update(MICMESH_JOBS="1", MICMESH_CACHE=str(folder / "cache"))
    room = ROOM | {"layout": layout} | hazards(arguments.measured)[name].keys
    scenario = parse({"seed": seed, "duration_s": DURATION_S, "room": [room]})
    scenes = render(scenario, arguments.speech, noises=arguments.noises)
    run_virtual(Job(scenario, scenes, NodeSettings(), folder / "run"))
    folder.with_suffix(".json").write_text(json.dumps(check_run(folder / "run", words=True)))
    shutil.rmtree(folder)


def print_table(arguments: argparse.Namespace) -> None:
    def reports(name: str) -> dict[str, dict[str, Any]]:
        files = sorted(arguments.out.glob(f"{name}-*.json"))
        return {file.stem.removeprefix(name): json.loads(file.read_text()) for file in files}

    print("| hazard | rooms | gain, dB | cost here (least, most) | cost elsewhere | word errors, best mic -> micmesh |")
    print("|---|---|---|---|---|---|")
    for name, hazard in hazards(arguments.measured).items():
        plain = reports(hazard.control)
        rooms = {room: report for room, report in reports(name).items() if room in plain}
        if not rooms:
            continue
        costs_db = [plain[room]["gain_db"] - report["gain_db"] for room, report in rooms.items()]
        gain_db, best, wer = (np.mean([r[key] for r in rooms.values()]) for key in ("gain_db", "wer_best_mic", "wer"))
        here = f"{np.mean(costs_db):.1f} ({min(costs_db):.1f}, {max(costs_db):.1f})"
        elsewhere = "" if hazard.elsewhere_db is None else f"{PLAIN_ELSEWHERE_DB - hazard.elsewhere_db:.1f}"
        print(f"| {name} | {len(rooms)} | {gain_db:.1f} | {here} | {elsewhere} | {best:.0%} -> {wer:.0%} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--noises", type=Path)
    parser.add_argument("--measured", type=Path, help="impulse responses to cut microphones' own from")
    parser.add_argument("--seeds", type=int, nargs="*", default=[1, 2, 3, 4], help="with none, only prints the table")
    parser.add_argument("--only", nargs="+", help="the hazards to run")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)
    rooms = product(arguments.only or hazards(arguments.measured), LAYOUTS, arguments.seeds)
    with ProcessPoolExecutor(job_limit(), multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        for done in [pool.submit(partial(run_room, arguments), *room) for room in rooms]:
            done.result()
    print_table(arguments)


if __name__ == "__main__":
    main()
