"""Plays rooms of a real day on virtual time, and prints each one's misses of the 1 dB promise beside what they cost.

    python benchmarks/misses.py --speech SPEECH --noises NOISES 830000 830001:jams 830002:takeovers

A room is its seed, which also gives its kind as in `micmesh day`, and may name faults. Run it at two commits with the
same rooms, and compare the lines in pairs. journal/the-purse.md has its figures.
"""

import argparse
import os
import tomllib
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from micmesh.lab import scenario
from micmesh.lab.check.report import check_run
from micmesh.lab.day import draw
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.simulator.run import run_virtual
from micmesh.node.settings import NodeSettings

FAULTS = {
    "": [],
    "jams": [
        {"do": "radio", "kbps": 600, "at_s": 40, "for_s": 8},
        {"do": "pause", "target": "head", "at_s": 62, "for_s": 5},
        {"do": "radio", "kbps": 600, "at_s": 85, "for_s": 8},
    ],
    "takeovers": [{"do": "kill", "target": "gateway", "at_s": at_s, "for_s": 3} for at_s in (45, 85)],
}
COLUMNS = {
    "snr_violations": "d",
    "snr_violations_identity": "d",
    "snr_violations_silenced": "d",
    "snr_checked": "d",
    "gain_db": ".1f",
    "leak_db": ".0f",
    "ghost_streams": "d",
    "unlinked_stream_changes": "d",
    "wrong_same_talker": "d",
    "remarks_missing": "d",
    "degraded_share": ".1%",
    "late_share": ".1%",
}


def line_for(room: str, speech: Path, noises: Path) -> str:
    """Returns the room, its `COLUMNS`, and any other promise that it broke."""
    seed, _, faults = room.partition(":")
    table = tomllib.loads(draw.scenario(draw.kind_of(int(seed) % 10000), int(seed), True))
    drawn = scenario.parse(table | ({"fault": FAULTS[faults]} if faults else {}))
    with TemporaryDirectory() as folder:
        os.environ["MICMESH_CACHE"], run = folder, Path(folder) / "run"
        run_virtual(Job(drawn, render(drawn, speech, noises=noises), NodeSettings(), run, clear=False))
        (figures,) = check_run(run, html=False)["rooms"].values()
    cells = ["-" if figures[name] is None else format(figures[name], form) for name, form in COLUMNS.items()]
    return " ".join([room, *cells, *sorted(figures["broken"].keys() - {"never_worse"})])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rooms", nargs="+")
    parser.add_argument("--speech", type=Path, required=True)
    parser.add_argument("--noises", type=Path, required=True)
    arguments = parser.parse_args()
    os.environ["MICMESH_JOBS"] = "1"
    play = partial(line_for, speech=arguments.speech, noises=arguments.noises)
    print("room", *COLUMNS, flush=True)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        rooms = {pool.submit(play, room): room for room in arguments.rooms}
        for played in as_completed(rooms):
            print(f"{rooms[played]} {played.exception()!r}" if played.exception() else played.result(), flush=True)


if __name__ == "__main__":
    main()
