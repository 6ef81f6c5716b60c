"""The evidence about one room: every reading of its streams, and what the lab saw."""

import hashlib
import json
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import soundfile

from audit.clients import HABITS, ROOM_CLOSED, Habit
from audit.truth import RATE_HZ

Json = dict[str, Any]

_FRAME_SAMPLES = 1024
_PLACED_WITHIN = RATE_HZ // 50  # samples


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
    active: float = math.nan
    audio: bytes = b""

    def __str__(self) -> str:
        return f"{self.stream}:{self.seq}"

    @property
    def pcm(self) -> bytes:
        return self.audio or bytes(2 * self.samples)

    @property
    def ends_at(self) -> float:
        return self.captured_at + self.samples / RATE_HZ

    @property
    def born_at(self) -> float:
        """When its stream's first frame was captured, which may have been erased."""
        return self.captured_at - self.seq * self.samples / RATE_HZ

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
    exact: bool = False

    def of(self, kind: str) -> list[Json]:
        return [event for event in self.events if event["type"] == kind]

    @property
    def links(self) -> set[tuple[str, str, bool]]:
        """Each stream with the one that it goes on from, and whether that is a takeover."""
        return {(it["stream"], it["as"], bool(it.get("takeover"))) for it in self.of("same_talker")}

    def streams(self) -> dict[str, list[Frame]]:
        streams = defaultdict(list)
        for frame in self.frames:
            streams[frame.stream].append(frame)
        return streams

    def skipped(self, stream: str) -> set[int]:
        """The seqs that `gap` events stood for."""
        gaps = (gap for gap in self.of("gap") if gap["stream"] == stream)
        return {seq for gap in gaps for seq in range(gap["first"], gap["last"] + 1)}


@dataclass
class Record:
    started_at: float
    live: list[Reading]  # the first was there all the time
    archive: Reading
    plans: list[Json]
    syncs: list[Json]
    faults: list[Json]
    minutes: list[Json] = field(default_factory=list)  # the chair's orders and their answers
    access_log: list[Json] = field(default_factory=list)
    token_trials: list[Json] = field(default_factory=list)
    duration_s: float = 0.0
    crashes: list[object] = field(default_factory=list)
    room_track: list[Frame] = field(default_factory=list)  # the export's, as far as it has sound

    @property
    def takeovers(self) -> dict[str, str]:
        """By stream, the one that it took over, in the order in which the steady client heard of them."""
        links = (link for reading in self.live for link in reading.of("same_talker") if link.get("takeover"))
        return {link["stream"]: link["as"] for link in links}

    @classmethod
    def load(cls, run: Path, room: str, folder: Path) -> "Record":
        about = json.loads((run / "run.json").read_text())
        logs = [] if about["virtual"] else [(folder / f"{habit.name}.jsonl", habit) for habit in HABITS]
        chaired = (folder / "chair.jsonl").exists()
        return cls(
            started_at=about["started_at"],
            live=[
                *(client_reading(list(read_lines(path)), habit) for path, habit in logs),
                _recorder_reading(run, room),
            ],
            archive=_archive_reading(folder / "export"),
            plans=list(read_lines(run / "plans.jsonl", room)),
            syncs=list(read_lines(run / "syncs.jsonl", room)),
            faults=[fault for fault in about["faults"] if fault["room"] in (room, None)],
            minutes=list(read_lines(folder / "chair.jsonl")) if chaired else [],
            access_log=list(read_lines(run / "proxy" / "access.jsonl", room)) if chaired else [],
            token_trials=[line for path in folder.glob("tokens.jsonl") for line in read_lines(path)],
            duration_s=about["scenario"]["duration_s"],
            crashes=[crash for crash in about["crashes"] if room in crash["who"] or " of " not in crash["who"]],
            room_track=room_track_of(folder / "export"),
        )


def read_lines(path: Path, room: str | None = None) -> Iterator[Json]:
    with path.open("rb") as file:
        yield from (line for line in map(msgspec.json.decode, file) if room is None or line.get("room") == room)


def client_reading(lines: list[Json], habit: Habit) -> Reading:
    frames = [msgspec.convert(line, Frame) for line in lines if line["type"] == "frame"]
    finished = bool(lines) and lines[-1].get("code") == ROOM_CLOSED
    events = [line for line in lines if line["type"] != "frame"]
    return Reading(habit.name, frames, events, habit.from_start, finished, habit.exact)


def _recorder_reading(run: Path, room: str) -> Reading:
    lines = list(read_lines(run / "events.jsonl", room))
    ends: dict[str, int] = defaultdict(int)
    for line in lines:
        if line["type"] == "frame":
            line["first_sample"] = ends[line["stream"]]
            ends[line["stream"]] += line["samples"]
    frames = _with_audio([line for line in lines if line["type"] == "frame"], run / "streams" / room)
    return Reading("recorder", frames, [line for line in lines if line["type"] != "frame"])


def _archive_reading(export: Path) -> Reading:
    return Reading("archive", _with_audio(list(read_lines(export / "provenance.jsonl")), export))


def room_track_of(export: Path) -> list[Frame]:
    """Cuts the room's file into frames. It is placed to within 20 ms, so that much is left out beside each silence."""
    summary = json.loads((export / "export.json").read_text())
    if not summary.get("room_track"):
        return []
    sound = soundfile.read(export / summary["room_track"], dtype="int16")[0]
    start, sounding = datetime.fromisoformat(summary["start"]).timestamp(), np.flatnonzero(sound)
    frames: list[Frame] = []
    for run in np.split(sounding, np.flatnonzero(np.diff(sounding) > _PLACED_WITHIN) + 1) if len(sounding) else ():
        stop = int(run[-1]) - _PLACED_WITHIN
        for first in range(int(run[0]) + _PLACED_WITHIN, stop, _FRAME_SAMPLES):
            piece, at = sound[first : min(first + _FRAME_SAMPLES, stop)], start + first / RATE_HZ
            frames.append(Frame("room", len(frames), 0, (), 0, True, len(piece), "", at, at, audio=piece.tobytes()))
    return frames


def _with_audio(lines: list[Json], folder: Path) -> list[Frame]:
    sounds = {s: soundfile.read(folder / f"{s}.flac", dtype="int16")[0] for s in {line["stream"] for line in lines}}
    frames = []
    for line in lines:
        sound = sounds[line["stream"]][line["first_sample"] :][: line["samples"]].copy()
        sound[: line.get("trimmed", 0)] = 0  # an export may cut silence; if it cut sound, the digest will not match
        frames.append(msgspec.convert(line | {"audio": sound.tobytes()}, Frame))
    return frames
