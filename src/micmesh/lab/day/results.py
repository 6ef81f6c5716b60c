"""A day's folder: one small JSON file for each finished room, with that room's clips and timeline beside it.

Rooms share no file, so an interrupted day resumes, and the folders of several machines join by copying.
Each peer that ran the same rooms has such a folder of its own, in peers/.
"""

import shutil
from collections.abc import Iterable
from itertools import chain
from pathlib import Path

import msgspec

from micmesh.common import InputError
from micmesh.lab.check.figures import Figures

MESH = "mesh"


class Conditions(msgspec.Struct, frozen=True):
    """What all rooms of one day have in common. Folders of sound are known by name, since machines' paths differ."""

    real: bool
    speech: str | None
    noises: str | None
    words: bool
    caution: float
    room_keys: tuple[str, ...] = ()  # lines of TOML that every room has, in place of what was drawn
    danse: bool = False
    heads: str = "auto"
    mixed_microphones: bool = False
    signals: str = "plain"

    def __str__(self) -> str:
        parts = ["real" if self.real else "tidy", f"speech from {self.speech or 'eSpeak'}"]
        parts += [f"noises from {self.noises}"] if self.noises else []
        parts += ["mixed microphones"] if self.mixed_microphones else []
        parts += [] if self.caution == 1 else [f"caution {self.caution:g}"]
        parts += [*self.room_keys, *["DANSE between groups"] * self.danse]
        parts += [] if self.heads == "auto" else [f"heads: {self.heads}"]
        parts += [f"{self.signals} signals"]
        return ", ".join(parts + ([] if self.words else ["no words"]))


class RoomResult(msgspec.Struct, frozen=True):
    kind: str
    seed: int
    conditions: Conditions
    scenario: str  # TOML
    figures: Figures  # the room's part of report.json, and `crashes`
    cpu_s: dict[str, float]  # by step: render, run, check

    @property
    def name(self) -> str:
        return room_name(self.kind, self.seed)

    def save(self, day: Path) -> None:
        draft = day / "rooms" / f"{self.name}.unfinished"
        draft.parent.mkdir(parents=True, exist_ok=True)
        draft.write_bytes(msgspec.json.encode(self) + b"\n")
        draft.replace(draft.with_suffix(".json"))


def room_name(kind: str, seed: int) -> str:
    return f"{seed}-{kind}"


def exhibit_path(day: Path, room: str, exhibit: str) -> Path:
    return day / "exhibits" / f"{room}-{exhibit}"


def folder_of(day: Path, method: str) -> Path:
    return day if method == MESH else day / "peers" / method


def load(day: Path) -> list[RoomResult]:
    """The finished rooms, in order of seed."""
    results = []
    for path in (day / "rooms").glob("*.json"):
        try:
            results.append(msgspec.json.decode(path.read_bytes(), type=RoomResult))
        except msgspec.DecodeError as error:
            raise InputError(f"{path} is damaged: {error}; delete it, and that room runs again") from error
    return sorted(results, key=lambda result: (result.seed, result.kind))


def load_methods(day: Path) -> dict[str, list[RoomResult]]:
    """The finished rooms of the mesh and of each peer, for those that have any."""
    methods = [MESH, *sorted(folder.name for folder in day.glob("peers/*"))]
    return {method: results for method in methods if (results := load(folder_of(day, method)))}


def load_some(day: Path) -> list[RoomResult]:
    if not (results := load(day)):
        raise InputError(f"{day} holds no finished room; give the --out folder of `micmesh day`")
    return results


def require_conditions(day: Path, conditions: Conditions) -> None:
    for result in chain(*load_methods(day).values()):
        if result.conditions != conditions:
            raise InputError(f"{day} holds another day ({result.conditions}), not ({conditions}); use a new folder")


def join(parts: Iterable[Path], day: Path) -> None:
    """Copies the rooms of other folders into this one."""
    for part in parts:
        if not (methods := load_methods(part)):
            raise InputError(f"{part} holds no finished room; give the --out folder of `micmesh day`")
        require_conditions(day, next(chain(*methods.values())).conditions)
        for name in ("exhibits", "rooms", "peers"):
            if (part / name).is_dir():
                shutil.copytree(part / name, day / name, copy_function=shutil.copyfile, dirs_exist_ok=True)
