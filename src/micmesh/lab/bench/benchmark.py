"""Renders the rooms once, and gives each to every contender, side by side."""

import multiprocessing
import os
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from concurrent.futures.process import BrokenProcessPool
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from micmesh.common import InputError
from micmesh.lab.bench.trial import BASELINES, CAUTIONS, BenchRoom, Result, try_baseline, try_mesh
from micmesh.lab.rooms import render
from micmesh.lab.scenario import Scenario
from micmesh.orphans import die_with_parent


def stages_of(name: str, scenario: Scenario, speech: Path | None) -> list[BenchRoom]:
    """A stage for each room. Baselines have no radio and no nodes to lose, so the scenario's faults are left out."""
    for room in scenario.rooms:
        if room.recording is not None or not 0 < room.talkers <= room.nodes:
            raise InputError(f"room {room.name}: a bench needs a simulated room, with talkers and a node for each")
    scenes = render(scenario, speech)
    return [
        BenchRoom(name, replace(scenario, room_tables=(room,), faults=()), scenes[room.name].resolve())
        for room in scenario.rooms
    ]


def run_benchmark(
    stages: Sequence[BenchRoom], contenders: Collection[str], *, words: bool, virtual: bool, jobs: int
) -> Iterator[Result]:
    """Each result as it comes. Real processes keep real time, so they have the machine to themselves, afterwards."""
    meshes = [
        partial(try_mesh, name, stage, words=words, virtual=virtual)
        for name in CAUTIONS
        for stage in stages
        if name in contenders
    ]
    baselines = [
        partial(try_baseline, name, stage, words=words) for name in BASELINES for stage in stages if name in contenders
    ]
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn"), die_with_parent, (os.getpid(),)) as pool:
        trials = [pool.submit(trial) for trial in (meshes + baselines if virtual else baselines)]
        try:
            yield from (trial.result() for trial in as_completed(trials))
        except BrokenProcessPool:
            raise InputError("a trial was killed, most likely for want of memory; try fewer --jobs") from None
        finally:
            pool.shutdown(cancel_futures=True)
    if not virtual:
        yield from (trial() for trial in meshes)
