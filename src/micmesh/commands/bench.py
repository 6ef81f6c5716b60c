"""Puts micmesh and its baselines side by side on the same rooms. Prints a table, and writes every figure as JSON.

    micmesh bench scenarios/{meeting,lively,babble}.toml --speech LibriSpeech/test-clean --out bench.json

To spread it over machines, give each some of the scenarios, --seeds or contenders, and then join what they wrote:

    micmesh bench first.json second.json --out bench.json
"""

import argparse
import os
import sys
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from micmesh.common import InputError
from micmesh.lab import scenario as scenarios
from micmesh.lab.bench.benchmark import run_benchmark, stages_of
from micmesh.lab.bench.table import table
from micmesh.lab.bench.trial import CONTENDERS, Result

_TRIAL_BYTES = 5 * 2**30  # AuxIVA on eight talkers for two minutes


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("inputs", nargs="+", type=Path, metavar="FILE", help="a SCENARIO.toml to run, or earlier results as .json")
    add("--out", type=Path, required=True, metavar="FILE.json", help="a new file, rewritten as each result comes")
    add("--speech", type=Path, metavar="DIR", help="speech in LibriSpeech layout (default: synthetic voices)")
    add("--only", nargs="+", choices=CONTENDERS, default=CONTENDERS, metavar="NAME", help=", ".join(CONTENDERS))
    add("--seeds", nargs="+", type=int, metavar="N", help="run each scenario with each of these, not with its own")
    add("--real", action="store_true", help="run micmesh as real processes, one room at a time, not on virtual time")
    add("--no-words", action="store_true", help="leave out word error rates")
    jobs = max(1, min(os.cpu_count() or 1, psutil.virtual_memory().available // _TRIAL_BYTES))
    add("--jobs", type=int, default=jobs, help="trials at once (default: as many as cores and memory allow)")


def run(arguments: argparse.Namespace) -> int:
    if arguments.jobs < 1 or min(arguments.seeds or [0]) < 0:
        raise InputError("--jobs must be 1 or more, and --seeds 0 or more")
    if arguments.out.exists() and not any(
        path.suffix == ".json" and path.resolve() == arguments.out.resolve() for path in arguments.inputs
    ):
        raise InputError(f"{arguments.out} exists; choose another --out or, to add to it, give it as a FILE too")
    results = [result for path in arguments.inputs if path.suffix == ".json" for result in _read(path)]
    loaded = [(path.stem, scenarios.load(path)) for path in arguments.inputs if path.suffix != ".json"]
    results = _write(results, arguments.out)
    stages = [
        stage
        for name, scenario in loaded
        for seed in arguments.seeds or [scenario.seed]
        for stage in stages_of(name, replace(scenario, seed=seed), arguments.speech)
    ]
    words, virtual = not arguments.no_words, not arguments.real
    for result in run_benchmark(stages, arguments.only, words=words, virtual=virtual, jobs=arguments.jobs):
        print(f"Done: {result.contender} in {result.room} of {result.stage}, seed {result.seed}", file=sys.stderr)
        results = _write([*results, result], arguments.out)
    print(table(results))
    return 0


def _read(path: Path) -> list[Result]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[Result])
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read results from {path}: {error}") from error


def _write(results: list[Result], path: Path) -> list[Result]:
    """Of two results for the same trial, the later stands."""
    latest = {(result.stage, result.seed, result.room, result.contender): result for result in results}
    results = [latest[trial] for trial in sorted(latest)]
    try:
        path.write_bytes(msgspec.json.format(msgspec.json.encode(results)) + b"\n")
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error
    return results
