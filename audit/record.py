"""The evidence about one room: every reading of its streams, and what the lab saw."""

import hashlib
import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import soundfile

from audit.clients import HABITS, ROOM_CLOSED

Json = dict[str, Any]


class Breach(NamedTuple):
    promise: str
    detail: str


class Frame(msgspec.Struct, frozen=True):
    stream: str
    seq: int
    epoch: int
    nodes: tuple[int, ...]
    reference: int
    degraded: bool
    samples: int
    digest: str
    captured_at: float
    emitted_at: float
    received_at: float = 0.0
    borrowed: tuple[int, ...] = ()
    lost: bool = False
    late: bool = False
    audio: bytes = b""

    def __str__(self) -> str:
        return f"{self.stream}:{self.seq}"

    @property
    def pcm(self) -> bytes:
        return self.audio or bytes(2 * self.samples)

    @property
    def contributors(self) -> set[int]:
        return {*self.nodes, *self.borrowed}

    def true_digest(self) -> str:
        nodes = ",".join(map(str, self.nodes))
        labels = f"{self.stream} {self.seq} {self.epoch} {nodes} {self.reference} {int(self.degraded)}\n"
        return hashlib.sha256(labels.encode() + self.pcm).hexdigest()[:32]


@dataclass
class Reading:
    """What one reader got, each kind in order of receipt."""

    name: str
    frames: list[Frame]
    events: list[Json] = field(default_factory=list)
    from_start: bool = True
    finished: bool = True

    def of(self, kind: str) -> list[Json]:
        return [event for event in self.events if event["type"] == kind]

    def streams(self) -> dict[str, list[Frame]]:
        streams = defaultdict(list)
        for frame in self.frames:
            streams[frame.stream].append(frame)
        return streams


@dataclass
class Record:
    started_at: float
    live: list[Reading]  # the first was there all the time
    archive: Reading
    plans: list[Json]
    syncs: list[Json]
    faults: list[Json]

    @classmethod
    def load(cls, run: Path, room: str, folder: Path) -> "Record":
        about = json.loads((run / "run.json").read_text())
        logs = [] if about["virtual"] else [(folder / f"{habit.name}.jsonl", habit.from_start) for habit in HABITS]
        return cls(
            started_at=about["started_at"],
            live=[*(_client_reading(*log) for log in logs), _recorder_reading(run, room)],
            archive=_archive_reading(folder / "export"),
            plans=list(_lines(run / "plans.jsonl", room)),
            syncs=list(_lines(run / "syncs.jsonl", room)),
            faults=[fault for fault in about["faults"] if fault["room"] in (room, None)],
        )


def _lines(path: Path, room: str | None = None) -> Iterator[Json]:
    with path.open("rb") as file:
        yield from (line for line in map(msgspec.json.decode, file) if room is None or line["room"] == room)


def _client_reading(path: Path, from_start: bool) -> Reading:
    lines = list(_lines(path))
    frames = [msgspec.convert(line, Frame) for line in lines if line["type"] == "frame"]
    finished = bool(lines) and lines[-1].get("code") == ROOM_CLOSED
    return Reading(path.stem, frames, [line for line in lines if line["type"] != "frame"], from_start, finished)


def _recorder_reading(run: Path, room: str) -> Reading:
    lines = list(_lines(run / "events.jsonl", room))
    ends: dict[str, int] = defaultdict(int)
    for line in lines:
        if line["type"] == "frame":
            line["first_sample"] = ends[line["stream"]]
            ends[line["stream"]] += line["samples"]
    frames = _with_audio([line for line in lines if line["type"] == "frame"], run / "streams" / room)
    return Reading("recorder", frames, [line for line in lines if line["type"] != "frame"])


def _archive_reading(export: Path) -> Reading:
    return Reading("archive", _with_audio(list(_lines(export / "provenance.jsonl")), export))


def _with_audio(lines: list[Json], folder: Path) -> list[Frame]:
    sounds = {s: soundfile.read(folder / f"{s}.flac", dtype="int16")[0] for s in {line["stream"] for line in lines}}
    frames = []
    for line in lines:
        sound = sounds[line["stream"]][line["first_sample"] :][: line["samples"]].copy()
        sound[: line.get("trimmed", 0)] = 0  # an export may cut silence; if it cut sound, the digest will not match
        frames.append(msgspec.convert(line | {"audio": sound.tobytes()}, Frame))
    return frames
