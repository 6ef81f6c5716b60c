"""Runs and checks a venue's day on virtual time: keynotes, panels, boards, workshops and receptions, in turn.

Prints a table by kind of event, and writes DIR/day.html. Run the same command again to resume after an interruption.

    micmesh day --first-seed 1000 --out days/tidy --speech LibriSpeech/test-clean
    micmesh day --first-seed 1000 --out days/real --real --rooms 20 --no-words --against days/before
    micmesh day --first-seed 1000 --out days/desk --real --kinds panel --set pa=roving --set desk_feed=true
    micmesh day --first-seed 1000 --out days/real --real --rooms 20 --method all      (adds the peers to that day)
    micmesh day --first-seed 1000 --out days/part-0 --share 0/4      (`micmesh day report` joins the four parts)
"""

import argparse
import sys
import tomllib
from collections.abc import Collection
from pathlib import Path

import psutil

from micmesh.commands import day_report
from micmesh.commands.stations import add_settings, settings_from
from micmesh.common import InputError
from micmesh.lab.day import draw, results
from micmesh.lab.day.running import Day, DrawnRoom, run_day
from micmesh.lab.peers.trial import PEERS
from micmesh.lab.rooms.workers import job_limit

_BYTES_A_ROOM = 2_500_000_000  # of memory, while a real room is rendered
_BYTES_WITH_PEERS = 5_000_000_000  # AuxIVA holds the whole of eight talkers' spectra several times
_METHODS = [results.MESH, *PEERS]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--first-seed", type=int, required=True, metavar="N", help="of the first room; the others count up from it")
    add("--out", type=Path, required=True, metavar="DIR", help="a new folder, or that of a day to resume")
    add("--rooms", type=int, default=100, metavar="N", help="in the whole day (default: %(default)s)")
    # A real day shows what turning heads, clatter and loudspeakers cost: its median gain is 9.2 dB, and a tidy day's
    # 11.5. It is off, as those hazards are in a scenario, and its rooms take twice as long to render. Turn it on for
    # any figure that should hold outside the lab. See journal/day.md and journal/real-rooms.md.
    add("--real", action="store_true", help="with restless talkers, uneven microphones, clatter and loudspeakers")
    # It shows what unlike devices cost. It is off so that a seed's room sounds as it does in earlier days. Turn it on
    # after a change to how microphones are judged or ranked. See journal/noisy-microphones.md.
    add("--mixed-microphones", action="store_true", help="some suppress noise, and their noise floors differ")
    # Recorded speech and noises are what the reported figures use; what they change in `gain_db` was not measured in
    # pairs. They are off since none is shipped. Give them for any figure that is to be reported. See journal/day.md,
    # and journal/hypotheses.md for how alike the synthetic voices are.
    add("--speech", type=Path, metavar="DIR", help="speech in LibriSpeech layout (default: synthetic voices)")
    add("--noises", type=Path, metavar="DIR", help="recorded noises (default: made-up ones)")
    add("--words", action=argparse.BooleanOptionalAction, default=True, help="measure word errors")
    add_settings(parser)
    add("--jobs", type=int, metavar="N", help="rooms at once (default: one for each core, if memory allows)")
    add("--kinds", default=",".join(draw.KINDS), metavar="KIND,...", help="only these (default: %(default)s)")
    # The other methods show what the mesh is worth: it gained 8.1 dB, and the best of them 5.0. They are off since each
    # is one more run, with the truth's help. Name them for a comparison. See journal/peers.md.
    add("--method", default=results.MESH, metavar="NAME,...", help=f"of {', '.join(_METHODS)}; or all (default: mesh)")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="give every room this key of a scenario")
    add("--share", default="0/1", metavar="K/N", help="only the Kth of N equal shares of the rooms, from 0")
    # It lets a room's misses be traced without playing it again. It is off since a run takes up to 1 GB. Turn it on for
    # a few rooms that went wrong. See journal/day.md.
    add("--keep", action="store_true", help="keep each room's run, with its report, in DIR/runs (up to 1 GB each)")
    # It saves a second day the rendering, 62 CPU-seconds for a real room. It is off since a room takes 0.3 to 1 GB.
    # Turn it on to play the same rooms again. See journal/real-rooms.md.
    add("--cache", action="store_true", help="keep rendered rooms in the cache, so that a second day starts sooner")
    day_report.add_comparison(parser)


def run(arguments: argparse.Namespace) -> int:
    methods = _METHODS if arguments.method == "all" else _chosen("--method", arguments.method, _METHODS)
    jobs = _jobs_that_fit(methods) if arguments.jobs is None else arguments.jobs
    if arguments.rooms < 1 or jobs < 1 or arguments.first_seed < 0:
        raise InputError("--rooms and --jobs must be 1 or more, and --first-seed 0 or more")
    for option, folder in (("--speech", arguments.speech), ("--noises", arguments.noises)):
        if folder is not None and not folder.is_dir():
            raise InputError(f"{option}: {folder} is not a folder")
    others = results.load_some(arguments.against) if arguments.against else None
    day = Day(
        folder=arguments.out.resolve(),
        real=arguments.real,
        speech=arguments.speech,
        noises=arguments.noises,
        words=arguments.words,
        settings=settings_from(arguments),
        room_keys=tuple(map(_as_toml, arguments.set)),
        methods=methods,
        keep_runs=arguments.keep,
        use_cache=arguments.cache,
        mixed_microphones=arguments.mixed_microphones,
    )
    failures = run_day(day, [room.with_keys(day.room_keys) for room in _rooms(arguments)], jobs)
    if results.load_methods(day.folder):
        day_report.report(arguments.out, others)
    if failures:
        print(f"Not finished: {', '.join(failures)}. The same command tries them again.", file=sys.stderr)
    return 1 if failures else 0


def _as_toml(setting: str) -> str:
    """A bare word, as a shell leaves it, is a string."""
    key, _, value = (part.strip() for part in setting.partition("="))
    line = f'{key} = "{value}"' if value.isalpha() and value not in ("true", "false") else f"{key} = {value}"
    try:
        tomllib.loads(line)
    except tomllib.TOMLDecodeError:
        raise InputError(f"--set: write {setting!r} as KEY=VALUE, such as node_spread=0.33") from None
    return line


def _chosen(option: str, names: str, known: Collection[str]) -> list[str]:
    if unknown := set(names.split(",")) - set(known):
        raise InputError(f"{option}: there is no {unknown.pop()!r}; choose from {', '.join(known)}")
    return [name for name in known if name in names.split(",")]


def _jobs_that_fit(methods: list[str]) -> int:
    each = _BYTES_A_ROOM if methods == [results.MESH] else _BYTES_WITH_PEERS
    return max(1, min(job_limit(), psutil.virtual_memory().available // each))


def _rooms(arguments: argparse.Namespace) -> list[DrawnRoom]:
    kinds = _chosen("--kinds", arguments.kinds, draw.KINDS)
    share, _, shares = arguments.share.partition("/")
    if not (share.isdecimal() and shares.isdecimal() and int(share) < int(shares)):
        raise InputError("write --share as K/N, with K from 0 to N - 1")
    # Dealt out kind by kind, so that every share gets as many of the dear kinds.
    drawn = sorted((draw.kind_of(number), arguments.first_seed + number) for number in range(arguments.rooms))
    mine = [(kind, seed) for kind, seed in drawn if kind in kinds][int(share) :: int(shares)]
    hazards = arguments.real, arguments.mixed_microphones
    return [DrawnRoom(kind, seed, draw.scenario(kind, seed, *hazards)) for kind, seed in mine]
