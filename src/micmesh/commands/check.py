"""Holds a run against the five promises and measures it. Exits 1 if a promise was broken.

Writes RUN/report.html and RUN/report.json. Each broken promise is in RUN/detail/broken.jsonl, and each frame in
RUN/detail/ROOM.csv.

    micmesh check runs/meeting --words
"""

import argparse
import os
from pathlib import Path

from micmesh.lab.check.report import check_run
from micmesh.lab.check.summary import summary


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", metavar="RUN", type=Path, help="the --out folder of a run")
    # It adds word errors, which `gain_db` does not show. It is off since a check then took 55 core-seconds, and not 22.
    # Turn it on after a change to the sound or the captions. See journal/checker.md.
    parser.add_argument("--words", action="store_true", help="add word error rates, which takes a few times as long")
    parser.add_argument("--jobs", type=int, default=os.cpu_count() or 1, help="rooms to check at once")


def run(arguments: argparse.Namespace) -> int:
    report = check_run(arguments.folder, words=arguments.words, jobs=arguments.jobs)
    print(summary(report))
    print(f"The report is {arguments.folder / 'report.html'}")
    return 1 if report["broken"] else 0
