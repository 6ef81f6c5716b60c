"""A run's folder: the job that fills it, its run.json, and joining the folders of a run's parts into one."""

import heapq
import json
import os
import shutil
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from micmesh.common import InputError
from micmesh.lab.scenario import Room, Scenario
from micmesh.node.settings import NodeSettings

_LOGS = ("events", "clear", "plans", "clocks", "syncs", "air", "notes", "offsets", "footprints", "levelling")
_UNGATHERED = "logs-by-process"
_TREES = ("streams", "clear", "archive", "logs")


class Crash(Struct):
    """A process that died without being struck."""

    at: float
    who: str
    log: str
    last_lines: str = ""  # of that log as it died, so that they outlive the folder


class Manifest(Struct):
    """run.json."""

    started_at: float
    virtual: bool
    scenario: dict[str, Any]
    caution: float
    scenes: dict[str, str]
    faults: list[dict[str, Any]] = []
    crashes: list[Crash] = []
    machines: dict[str, dict[str, Any]] = {}  # by number, when there are several
    completed: bool = False

    def save(self, folder: Path) -> None:
        draft = folder / "run.json.new"
        with draft.open("wb") as file:
            file.write(msgspec.json.format(msgspec.json.encode(self)))
            file.flush()
            os.fsync(file.fileno())
        draft.replace(folder / "run.json")

    @staticmethod
    def load(folder: Path) -> "Manifest":
        try:
            return msgspec.json.decode((folder / "run.json").read_bytes(), type=Manifest)
        except (OSError, msgspec.DecodeError) as error:
            raise InputError(f"{folder} holds no readable run.json: {error}") from error


@dataclass(frozen=True)
class Job:
    """What a run is asked to do, in either kind of time."""

    scenario: Scenario
    scenes: Mapping[str, Path]  # of the simulated rooms that this machine needs
    settings: NodeSettings
    folder: Path
    clear: bool = False  # a second client records the clear signal

    def settings_in(self, room: Room) -> NodeSettings:
        return replace(self.settings, is_bridged=room.has_phones)

    def manifest(self, started_at: float, *, virtual: bool) -> Manifest:
        scenario = msgspec.json.decode(msgspec.json.encode(self.scenario))
        scenes = {room: str(scene.resolve()) for room, scene in self.scenes.items()}
        return Manifest(started_at, virtual, scenario, self.settings.caution, scenes)


def create(folder: Path) -> None:
    try:
        (folder / "logs").mkdir(parents=True, exist_ok=True)
        for log in _LOGS:
            (folder / f"{log}.jsonl").touch()
    except OSError as error:
        raise InputError(f"cannot write to {folder}: {error.strerror}") from error


def own_logs(folder: Path, room: str) -> Path:
    """A folder for this process's logs, until `gather_logs`.

    Processes must not share a log. A write locks its file, so a starved writer would hold up all the others.
    """
    (own := folder / _UNGATHERED / room / str(os.getpid())).mkdir(parents=True, exist_ok=True)
    return own


def ungathered(folder: Path, log: str, room: str = "*") -> list[Path]:
    return sorted((folder / _UNGATHERED).glob(f"{room}/*/{log}.jsonl"))


def gather_logs(folder: Path) -> None:
    """Once the processes have ended."""
    for log in _LOGS:
        if ungathered(folder, log):
            draft = folder / f"{log}.jsonl.new"
            draft.write_bytes(b"".join(line for _, _, line in _all_entries(folder, log)))
            draft.replace(folder / f"{log}.jsonl")
    shutil.rmtree(folder / _UNGATHERED, ignore_errors=True)


def merge(parts: Sequence[Path], folder: Path) -> Manifest:
    """Leaves the parts as they are."""
    manifests = [Manifest.load(part) for part in parts]
    whole = msgspec.structs.replace(manifests[0], scenes={}, faults=[], crashes=[], machines={})
    for part, manifest in zip(parts, manifests, strict=True):
        if (manifest.started_at, manifest.scenario) != (whole.started_at, whole.scenario):
            raise InputError(f"{part} and {parts[0]} are not parts of the same run")
        if manifest.machines.keys() & whole.machines.keys():
            raise InputError(f"{part} is from the same machine as another of the folders")
        whole.scenes |= manifest.scenes
        whole.machines |= manifest.machines
        whole.crashes += manifest.crashes
        whole.faults += [fault for fault in manifest.faults if fault not in whole.faults]
    whole.faults.sort(key=lambda fault: fault["at"])
    create(folder)
    for log in _LOGS:
        entries = heapq.merge(*(_all_entries(part, log) for part in parts))
        with (folder / f"{log}.jsonl").open("wb") as file:
            file.writelines(line for _, _, line in entries)
    for tree in (part / name for part in parts for name in _TREES):
        if tree.is_dir():
            shutil.copytree(tree, folder / tree.name, dirs_exist_ok=True)
    if usages := [json.loads(path.read_bytes()) for part in parts if (path := part / "usage.json").exists()]:
        processes = [process for usage in usages for process in usage["processes"]]
        (folder / "usage.json").write_text(json.dumps(usages[0] | {"processes": processes}))
    whole.save(folder)
    return whole


class _Stamped(Struct):
    at: float = 0
    received_at: float = 0


def _all_entries(folder: Path, log: str) -> Iterable[tuple[float, int, bytes]]:
    """With those that are not gathered, as a machine that has failed leaves them."""
    gathered, others = _entries(folder / f"{log}.jsonl"), ungathered(folder, log)
    return sorted(chain(gathered, *map(_entries, others))) if others else gathered


def _entries(path: Path) -> Iterator[tuple[float, int, bytes]]:
    decode = msgspec.json.Decoder(_Stamped).decode
    with suppress(FileNotFoundError), path.open("rb") as file:
        for number, line in enumerate(file):
            with suppress(msgspec.DecodeError):  # a machine that loses power may leave a torn line
                stamped = decode(line)
                yield stamped.at or stamped.received_at, number, line.rstrip() + b"\n"
