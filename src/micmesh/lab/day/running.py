"""Renders, runs and checks a day's rooms side by side, each in a process of its own on one core."""

import multiprocessing
import os
import shutil
import sys
import time
import tomllib
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from contextlib import contextmanager, redirect_stderr
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from tqdm import tqdm

from micmesh.common import InputError
from micmesh.lab import scenario as scenarios
from micmesh.lab.check.figures import Figures
from micmesh.lab.check.report import check_run
from micmesh.lab.day import results
from micmesh.lab.day.results import MESH, Conditions, RoomResult, exhibit_path, folder_of, room_name
from micmesh.lab.peers.trial import PEERS, try_peer
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.simulator.run import run_virtual
from micmesh.node.settings import NodeSettings
from micmesh.orphans import die_with_parent


class DrawnRoom(NamedTuple):
    kind: str
    seed: int
    toml: str

    @property
    def name(self) -> str:
        return room_name(self.kind, self.seed)

    @property
    def scenario(self) -> scenarios.Scenario:
        return scenarios.parse(tomllib.loads(self.toml))

    def with_keys(self, lines: Sequence[str]) -> "DrawnRoom":
        """Each line is `KEY = VALUE`, for the room's table, which is the last."""
        replaced = tuple(line.partition("=")[0] + "=" for line in lines)
        head, _, table = self.toml.rpartition("[[room]]")
        kept = [line for line in table.splitlines() if not line.startswith(replaced)]
        return self._replace(toml="\n".join([f"{head}[[room]]", *kept[1:], *lines, ""]))


@dataclass(frozen=True)
class Day:
    folder: Path
    real: bool
    speech: Path | None
    noises: Path | None
    words: bool
    settings: NodeSettings
    room_keys: tuple[str, ...] = ()
    methods: Sequence[str] = (MESH,)
    keep_runs: bool = False
    # Off, to spare the disk. The comment on `micmesh day --cache` says what it saves and when (journal/real-rooms.md).
    use_cache: bool = False  # without it, each room is rendered beside its run and goes with it
    mixed_microphones: bool = False

    @property
    def conditions(self) -> Conditions:
        speech, noises = (folder.resolve().name if folder else None for folder in (self.speech, self.noises))
        settings = self.settings
        mesh = settings.caution, self.room_keys, settings.danse, settings.heads
        return Conditions(self.real, speech, noises, self.words, *mesh, self.mixed_microphones, settings.signals)


def run_day(day: Day, rooms: Sequence[DrawnRoom], jobs: int) -> dict[str, str]:
    """Runs those of the rooms that have no result yet. Returns, by room, why any could not be finished."""
    results.require_conditions(day.folder, day.conditions)
    finished = {(method, each.name) for method, its in results.load_methods(day.folder).items() for each in its}
    missing = {room: [method for method in day.methods if (method, room.name) not in finished] for room in rooms}
    waiting = sorted((room for room in rooms if missing[room]), key=_expected_cost, reverse=True)
    day.folder.mkdir(parents=True, exist_ok=True)
    failures = {}
    progress = tqdm(total=len(rooms), initial=len(rooms) - len(waiting), unit="room", smoothing=0, disable=None)
    with progress, ThreadPoolExecutor(jobs) as threads:
        futures = {threads.submit(_in_own_process, day, room, missing[room]): room.name for room in waiting}
        try:
            for count, future in enumerate(as_completed(futures), len(rooms) - len(waiting) + 1):
                if isinstance(error := future.exception(), InputError):
                    raise error
                if error is None:
                    news = future.result()
                else:
                    news = failures[futures[future]] = f"failed: {error.__cause__ or repr(error)}"
                progress.write(f"{count}/{len(rooms)} {futures[future]}: {news}", sys.stderr)
                progress.update()
        finally:
            threads.shutdown(wait=False, cancel_futures=True)
    return failures


def _expected_cost(room: DrawnRoom) -> float:
    """The dearest rooms go first, so that the day does not end on one busy core."""
    return sum(each.talkers * each.at_once**0.5 for each in room.scenario.rooms)


def _brief(method: str, result: RoomResult) -> str:
    gain_db, broken = result.figures["gain_db"], sum(result.figures.get("broken", {}).values())
    gain = "no gain figure" if gain_db is None else f"gain {gain_db:.1f} dB"
    return (
        f"{gain}, {broken} broken, {sum(result.cpu_s.values()):.0f} s of CPU" if method == MESH else f"{method} {gain}"
    )


def _in_own_process(day: Day, room: DrawnRoom, methods: list[str]) -> str:
    """A room that runs out of memory then takes no other with it."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), die_with_parent, (os.getpid(),)) as process:
        return process.submit(_run_room, day, room, methods).result()


def _run_room(day: Day, room: DrawnRoom, methods: list[str]) -> str:
    """Saves each method's result as it comes, and returns a line about them."""
    folder = day.folder / "runs" / room.name
    if MESH not in methods:  # a run of the mesh may have been kept there
        folder = folder.with_suffix(".peers")
    shutil.rmtree(folder, ignore_errors=True)  # left by an interruption
    (folder / "logs").mkdir(parents=True)
    (folder / "scenario.toml").write_text(room.toml)
    os.environ["MICMESH_JOBS"] = "1"
    if not day.use_cache:
        os.environ["MICMESH_CACHE"] = str(folder / "cache")
    rendering_s, briefs, crashed, breached = dict[str, float](), [], False, False
    with (folder / "logs" / "progress.log").open("w") as log, redirect_stderr(log):
        with _timed(rendering_s, "render"):
            scenes = render(room.scenario, day.speech, noises=day.noises)
        for method in methods:
            cpu_s = dict(rendering_s)
            if method == MESH:
                figures = _run_mesh(day, room, scenes, folder, cpu_s)
                crashed = figures["crashes"] > 0
                # Most rooms miss 1 dB somewhere, and the day's page has their worst moments.
                breached = bool(figures["broken"].keys() - {"never_worse"})
            else:
                with _timed(cpu_s, "run"):
                    figures = try_peer(PEERS[method], room.scenario, *scenes.values(), words=day.words)
            result = RoomResult(room.kind, room.seed, day.conditions, room.toml, figures, cpu_s)
            result.save(folder_of(day.folder, method))
            briefs.append(_brief(method, result))
    if not (day.keep_runs or breached):
        shutil.rmtree(folder / "cache" if crashed else folder, ignore_errors=True)
    return "; ".join(briefs)


def _run_mesh(day: Day, room: DrawnRoom, scenes: dict[str, Path], folder: Path, cpu_s: dict[str, float]) -> Figures:
    with _timed(cpu_s, "run"):
        manifest = run_virtual(Job(room.scenario, scenes, day.settings, folder, clear=day.words))
    with _timed(cpu_s, "check"):
        report = check_run(folder, words=day.words)
    ((name, figures),) = report["rooms"].items()
    for exhibit in (folder / "detail").glob(f"{name}-*"):
        kept = exhibit_path(day.folder, room.name, exhibit.name.removeprefix(f"{name}-"))
        kept.parent.mkdir(exist_ok=True)
        shutil.copyfile(exhibit, kept)
    return dict(figures, crashes=len(manifest.crashes))


@contextmanager
def _timed(cpu_s: dict[str, float], step: str) -> Iterator[None]:
    began_s = time.process_time()
    yield
    cpu_s[step] = round(time.process_time() - began_s, 1)
