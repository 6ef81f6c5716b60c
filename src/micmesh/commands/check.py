"""Holds a run against the four promises and measures it. Exits 1 if a promise was broken.

Writes RUN/report.json, each broken promise to RUN/detail/broken.jsonl, and each frame to RUN/detail/ROOM.csv.

    micmesh check runs/meeting
"""

import argparse
import os
from pathlib import Path

from micmesh.check.report import check_run
from micmesh.check.summary import summary


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", metavar="RUN", type=Path, help="the --out folder of a run")
    parser.add_argument("--jobs", type=int, default=min(8, os.cpu_count() or 1), help="rooms to check at once")


def run(arguments: argparse.Namespace) -> int:
    report = check_run(arguments.folder, jobs=arguments.jobs)
    print(summary(report))
    return 1 if report["broken"] else 0
