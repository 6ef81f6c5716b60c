"""Plays one real day with two installations of micmesh, and compares the rooms that both have finished.

    python -m benchmarks.paired_day OUT --old OLD/.venv/bin/micmesh --first-seed 900700 --speech DIR --noises DIR
    python -m benchmarks.paired_day OUT      (only the table)

Other options go to `micmesh day`. The two take turns, so an interrupted day still has pairs, and the same command
resumes it. Each judges its rooms with its own checker. A pair of rooms takes about seven minutes of one core.
"""

import argparse
import subprocess
import sys
import tomllib
from collections.abc import Callable, Sequence
from pathlib import Path
from statistics import mean, median

from micmesh.lab.day import draw, results
from micmesh.lab.day.results import RoomResult

_COLUMNS: dict[str, tuple[str, Callable[[list[float]], float], str]] = {
    "Misses": ("snr_violations", sum, ",.0f"),
    "Worst room": ("snr_violations", max, ".0f"),
    "Rooms over 50": ("snr_violations", lambda misses: sum(it > 50 for it in misses), ".0f"),
    "`snr_checked`": ("snr_checked", sum, ",.0f"),
    "Gain, dB": ("gain_db", median, ".1f"),
    "Degraded": ("degraded_share", mean, ".1%"),
    "Leak, dB": ("leak_db", median, ".0f"),
    "Ghosts": ("ghost_streams", sum, ".0f"),
    "Wrong links": ("wrong_same_talker", sum, ".0f"),
    "`der`": ("der", mean, ".1%"),
}


def _cell(rooms: Sequence[RoomResult], column: str) -> str:
    key, pooled, style = _COLUMNS[column]
    figures = [it.figures[key] for it in rooms if it.figures[key] is not None]
    return format(pooled(figures), style) if figures else "none"


def compare(folder: Path) -> None:
    days = {side: {it.name: it for it in results.load_some(folder / side)} for side in ("old", "new")}
    paired = [it for name, it in days["new"].items() if name in days["old"]]
    rows = {kind: [it for it in paired if it.kind == kind] for kind in draw.KINDS}
    rows["with loudspeakers"] = [
        it for it in paired if tomllib.loads(it.scenario)["room"][0].get("pa", "none") != "none"
    ]
    print("| Old, new | Rooms |", " | ".join(_COLUMNS), "|\n|---|" + "--:|" * (len(_COLUMNS) + 1))
    for title, rooms in (rows | {"all": paired}).items():
        cells = (", ".join(_cell([day[it.name] for it in rooms], each) for day in days.values()) for each in _COLUMNS)
        print(f"| {title} | {len(rooms)} |", " | ".join(cells), "|")
    for side, day in days.items():
        for name, room in day.items():
            counts = room.figures["broken"] | {"crashes": room.figures["crashes"], "never_worse": 0}
            if others := {what: count for what, count in counts.items() if count}:
                print(f"{side} {name} also has {others}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--old", help="the other installation's `micmesh` command")
    parser.add_argument("--rooms", type=int, default=100)
    parser.add_argument("--turn", type=int, default=25, help="rooms that each plays before the other")
    arguments, options = parser.parse_known_args()
    for played in range(0, arguments.rooms, arguments.turn) if arguments.old else ():
        day = ["day", "--real", "--no-words", "--rooms", str(min(played + arguments.turn, arguments.rooms)), *options]
        for side, command in ("old", [arguments.old]), ("new", [sys.executable, "-m", "micmesh"]):
            subprocess.run([*command, *day, "--out", arguments.folder / side], stdout=subprocess.DEVNULL, check=True)
    compare(arguments.folder)


if __name__ == "__main__":
    main()
