"""Plays rooms on virtual time while a modelled host steals their processors, and prints what that costs them.

    python -m benchmarks.stalled_rooms --speech SPEECH --stolen 0.2 700000 700001 700002

A room is its seed, which also gives its kind as in `micmesh day`: from a keynote to the babble of a reception. Run it
with two versions and the same rooms, and compare the lines in pairs. `busy_host.py` has the model.
"""

import argparse
import json
import os
import re
import tomllib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from itertools import pairwise
from pathlib import Path
from statistics import mean
from tempfile import TemporaryDirectory
from typing import Any
from unittest.mock import patch

from benchmarks.busy_host import Host, on_a_busy_host
from micmesh.lab import scenario
from micmesh.lab.check.report import check_run
from micmesh.lab.day import draw
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.simulator.run import run_virtual
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.coordinator.load_shedding import LoadShedder, Step
from micmesh.node.settings import NodeSettings

COLUMNS = {  # each one's form, and how the rooms are summed up
    "gain_db": (".2f", mean),
    "late_share": (".2%", mean),
    "degraded_share": (".2%", mean),
    "snr_violations": ("d", sum),
    "ghost_streams": ("d", sum),
    "delay_p50_ms": (".0f", mean),
    "kbps_mean": (".0f", mean),
    "kbps_peak": (".0f", max),
    "saved_share": (".2%", min),
}


def toml_of(seed: int, seconds: int, has_standby: bool = False) -> str:
    """Returns the scenario of a tidy day's room, cut to its first seconds."""
    text = draw.scenario(draw.kind_of(seed % 10000), seed, False)
    walks = [walk for walk in tomllib.loads(text)["room"][0]["walks"] if walk["at_s"] + walk["for_s"] < seconds]
    tables = ["{" + ", ".join(f"{key} = {value}" for key, value in walk.items()) + "}" for walk in walks]
    text = re.sub("walks = .*", f"walks = [{', '.join(tables)}]", text)
    return re.sub("duration_s = .*", f"duration_s = {seconds}", text) + f"standby_gateway = {json.dumps(has_standby)}\n"


def usual_step(run: Path, started_at: float, seconds: int) -> str:
    """Returns the step of the ladder on which the room stood longest."""
    notes = map(json.loads, (run / "notes.jsonl").read_text().splitlines())
    moves = [(note["at"], note["step"]) for note in notes if "step" in note and "shortage" in note]
    spent_s = Counter[str]()
    for (since, step), (until, _) in pairwise([(started_at, "full"), *moves, (started_at + seconds, "")]):
        spent_s[step] += until - since
    return max(spent_s, key=spent_s.__getitem__)


def held_on(step: str | None) -> AbstractContextManager[Any]:
    """The ladder goes down to that step and no further, whatever it sees."""
    if step is None:
        return nullcontext()
    held = Step[step.upper()]
    return patch.multiple(LoadShedder, _step_down=lambda *_: held, _step_up=lambda *_: held, _is_short=bool(held))


def play(seed: int, options: argparse.Namespace) -> dict[str, Any]:
    """Returns the checker's figures of that room."""
    drawn = scenario.parse(tomllib.loads(toml_of(seed, options.seconds, options.standby)))
    host = Host(options.stolen, options.stall_ms / 1000, options.work_ms / 1000, options.cores, options.load)
    with TemporaryDirectory() as folder:
        os.environ["MICMESH_CACHE"], run = str(options.cache or folder), Path(folder) / "run"
        job = Job(drawn, render(drawn, options.speech), NodeSettings(heads=options.heads), run, clear=False)
        with on_a_busy_host(host._replace(draw=options.draw)), held_on(options.step):
            run_virtual(job)
        ((kind, figures),) = check_run(run, html=False)["rooms"].items()
        return figures | {"seed": seed, "kind": kind, "step": usual_step(run, STARTED_AT, options.seconds)}


def line_of(name: str, figures: dict[str, Any], *remarks: str) -> str:
    cells = ["-" if figures[key] is None else format(figures[key], form) for key, (form, _) in COLUMNS.items()]
    return " ".join([f"{name:16}", *(cell.rjust(len(key)) for cell, key in zip(cells, COLUMNS, strict=True)), *remarks])


def parser_of_options() -> argparse.ArgumentParser:
    usual, parser = Host(), argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="+", type=int)
    parser.add_argument("--speech", type=Path, required=True)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--stolen", type=float, default=usual.stolen, help="the share of the time; 0 is a calm room")
    parser.add_argument("--stall-ms", type=float, default=1000 * usual.stall_s, help="a stall's mean length")
    parser.add_argument("--work-ms", type=float, default=1000 * usual.work_s, help="a head's work on a slot")
    parser.add_argument("--cores", type=int, default=0, help="stations that share one stall together; 0 for none")
    parser.add_argument("--load", type=float, default=usual.load, help="of the machine, without the stolen time")
    parser.add_argument("--draw", type=int, default=0, help="another gives the same rooms other stalls")
    parser.add_argument("--heads", choices=["auto", "2", "each"], default="auto")
    parser.add_argument("--step", choices=[step.name.lower() for step in Step], help="holds the ladder there")
    parser.add_argument("--standby", action="store_true", help="gives each room a second gateway")
    parser.add_argument("--cache", type=Path, help="keeps the rendered rooms for the next run")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    return parser


def main() -> None:
    options = parser_of_options().parse_args()
    os.environ["MICMESH_JOBS"] = "1"
    print(f"{'room':16}", *COLUMNS, "step", "broken", flush=True)
    rooms = []
    with ProcessPoolExecutor(options.jobs) as pool:
        for figures in pool.map(partial(play, options=options), options.seeds):
            rooms.append(figures)
            broken = sorted(figures["broken"].keys() - {"never_worse"})
            print(line_of(f"{figures['seed']} {figures['kind']}", figures, figures["step"], *broken), flush=True)
    known = {key: [room[key] for room in rooms if room[key] is not None] for key in COLUMNS}
    print(line_of("all", {key: total(known[key]) if known[key] else None for key, (_, total) in COLUMNS.items()}))


if __name__ == "__main__":
    main()
