"""Prints the table of a day that `micmesh day` ran, and writes DIR/day.html. It runs no room.

micmesh day report days/after --against days/before
micmesh day report days/whole --join days/part-*
micmesh day report days/after --figures leak_db,switches_per_min
"""

import argparse
from pathlib import Path
from statistics import median

from micmesh.common import InputError
from micmesh.lab.day import page, results, tables
from micmesh.lab.day.results import RoomResult

_ROOMS_AT_EACH_END = 5


def add_comparison(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--against", type=Path, metavar="OTHER", help="compare, room by room, with that day's folder")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("folder", type=Path, metavar="DIR")
    add("--join", type=Path, nargs="+", default=[], metavar="PART", help="first copy these folders' rooms into DIR")
    add("--figures", metavar="KEY,...", help="print only the medians of these keys of report.json")
    add_comparison(parser)


def run(arguments: argparse.Namespace) -> int:
    results.join(arguments.join, arguments.folder)
    if arguments.figures:
        finished = results.load_some(arguments.folder)
        print(
            tables.as_text(tables.by_kind(finished, [_column(key, finished) for key in arguments.figures.split(",")]))
        )
    else:
        report(arguments.folder, results.load_some(arguments.against) if arguments.against else None)
    return 0


def report(folder: Path, others: list[RoomResult] | None) -> None:
    methods = results.load_methods(folder)
    if has_peers := bool(methods.keys() - {results.MESH}):
        _print_tables(tables.by_method(methods))
    if results.MESH in methods or not has_peers:
        _report_mesh(folder, results.load_some(folder), others)


def _report_mesh(folder: Path, finished: list[RoomResult], others: list[RoomResult] | None) -> None:
    print(f"{len(finished)} rooms: {finished[0].conditions}")
    _print_tables(tables.all_by_kind(finished))
    print(tables.room_counts(finished), *tables.troubles(finished), sep="\n")
    if others:
        print(f"\nLess the other day ({others[0].conditions}): the mean change in a room, and its standard error")
        _print_tables(tables.changes_by_kind(finished, others))
        headings, *rooms = tables.changes_by_room(finished, others)
        del rooms[_ROOMS_AT_EACH_END:-_ROOMS_AT_EACH_END]
        print(tables.as_text([headings, *rooms]))
    (folder / "day.html").write_text(page.day_page(folder, finished, others), encoding="utf-8")
    print(f"The worst rooms, and their worst moments, are in {folder / 'day.html'}")


def _print_tables(several: dict[str, tables.Rows]) -> None:
    for title, rows in several.items():
        print(title, tables.as_text(rows), sep="\n", end="\n\n")


def _column(key: str, finished: list[RoomResult]) -> tables.Column:
    if not isinstance(finished[0].figures.get(key, ""), int | float | None):
        raise InputError(f"--figures: {key!r} is not a number in report.json")
    return tables.Column(key, key, median, ".4g")
