"""All that was written down about one room."""

import base64
import hashlib
import json
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import numpy as np
import soundfile

from audit.record import Json, read_lines
from audit.strict.events import FRAME_S, SEAM_S, Key, by_stream, families, key, of
from audit.strict.faults import Faults
from audit.strict.minutes import Minutes
from audit.strict.voices import Measured, Voices, measure

_READERS = "steady", "restless", "exact", "latecomer", "historian", "hopper"


@dataclass
class Evidence:
    """Each list is in order of receipt."""

    started_at: float
    ended_at: float
    nodes: set[int]
    readers: dict[str, list[Json]]  # the first was there all the time
    archive: list[Json]
    syncs: list[Json]
    plans: list[Json] = field(default_factory=list)
    struck: list[Json] = field(default_factory=list)
    takeovers_at: list[float] = field(default_factory=list)
    crashes: list[Json] = field(default_factory=list)
    chair: list[Json] = field(default_factory=list)
    stitched: list[Json] = field(default_factory=list)
    clear: list[Json] = field(default_factory=list)
    measured: Measured | None = None  # only the audit's own rooms have a truth

    @property
    def steady(self) -> list[Json]:
        return next(iter(self.readers.values()))

    @property
    def readings(self) -> dict[str, list[Json]]:
        return self.readers | {"archive": self.archive}

    def told(self, kind: str) -> Iterator[Json]:
        return (event for events in self.readers.values() for event in of(events, kind))

    @cached_property
    def live(self) -> dict[Key, Json]:
        return {key(it): it for events in reversed(self.readers.values()) for it in of(events, "frame")}

    @cached_property
    def kept(self) -> dict[Key, Json]:
        return {key(it): it for it in self.archive}

    @property
    def frames(self) -> list[Json]:
        return [*(self.kept | self.live).values()]

    @cached_property
    def links(self) -> dict[tuple[str, str], Json]:
        """By the later stream and the earlier one."""
        return {(it["stream"], it["as"]): it for it in self.told("same_talker")}

    @cached_property
    def takeovers(self) -> dict[tuple[str, str], Json]:
        return {pair: link for pair, link in self.links.items() if link.get("takeover")}

    @cached_property
    def family(self) -> dict[str, frozenset[str]]:
        return families(self.links)

    @cached_property
    def chain(self) -> dict[str, frozenset[str]]:
        return families(self.takeovers)

    @cached_property
    def faults(self) -> Faults:
        return Faults(self.struck, self.takeovers_at, self.nodes, self.ended_at)

    @cached_property
    def minutes(self) -> Minutes:
        return Minutes(self.chair, [*self.live.values()], self.family, self.faults)

    @cached_property
    def voices(self) -> Voices | None:
        return Voices(self.measured, self.started_at, self.frames) if self.measured else None

    @cached_property
    def _unkept_at(self) -> list[float]:
        return [frame["captured_at"] for name, frame in self.live.items() if name not in self.kept]

    def was_live(self, at: float) -> bool:
        """Whether a client got a frame of that moment which the archive lacks."""
        return any(start - SEAM_S <= at < start + FRAME_S for start in self._unkept_at)

    def when(self, at: float) -> str:
        return f"{at - self.started_at:.1f} s"


def about_run(top: Path) -> tuple[Path, Json]:
    """`top` is a folder of the audit's, or one of `micmesh run` with each room's ungated export in export/ROOM."""
    run = top if (top / "run.json").exists() else top / "run"
    return run, json.loads((run / "run.json").read_text())


def load(top: Path, room: str) -> Evidence:
    """What it measures is kept in the room's folder, so a record can be judged again once its sound has gone."""
    run, about = about_run(top)
    folder, export = (top, top / "export" / room) if run == top else (top / room, top / room / "export")

    def log(client: str) -> list[Json]:
        return [*read_lines(path)] if (path := folder / f"{client}.jsonl").exists() else []

    readers = {name: log(name) for name in _READERS if (folder / f"{name}.jsonl").exists()}
    evidence = Evidence(
        started_at=about["started_at"],
        ended_at=about["started_at"] + about["scenario"]["duration_s"],
        nodes=set(range(next(it["nodes"] for it in about["scenario"]["room"] if it["name"] == room))),
        readers=readers | {"recorder": [*read_lines(run / "events.jsonl", room)]},
        archive=_read_export(export),
        syncs=[*read_lines(run / "syncs.jsonl", room)],
        plans=[*read_lines(run / "plans.jsonl", room)],
        struck=[it for it in about["faults"] if it["room"] in (room, None)],
        takeovers_at=[it["at"] for it in read_lines(run / "notes.jsonl", room) if it["kind"] == "takeover"],
        crashes=[it for it in about["crashes"] if room in it["who"] or " of " not in it["who"]],
        chair=log("chair"),
        stitched=log("stitched"),
        clear=log("clear"),
    )
    for frame in (it for it in evidence.told("frame") if "audio" in it):
        take_audio(frame, base64.b64decode(frame.pop("audio")))
    if not (heard := folder / "heard.npz").exists() and (folder / "images.npy").exists() and readers:
        measured = measure(folder, evidence.started_at, [*of(evidence.steady, "frame"), *evidence.archive])
        np.savez_compressed(heard, allow_pickle=False, **measured)
    evidence.measured = dict(np.load(heard)) if heard.exists() else None
    return evidence


def take_audio(frame: Json, pcm: bytes) -> None:
    frame["pcm"] = pcm or bytes(2 * frame["samples"])
    nodes = ",".join(map(str, frame["nodes"]))
    labels = f"{frame['stream']} {frame['seq']} {frame['epoch']} {nodes} {frame['reference']} {frame['degraded']:d}\n"
    frame["is_intact"] = hashlib.sha256(labels.encode() + frame["pcm"]).hexdigest()[:32] == frame["digest"]


def _read_export(export: Path) -> list[Json]:
    archive = [line | {"type": "frame"} for line in read_lines(export / "provenance.jsonl")]
    for stream, frames in by_stream(archive).items():
        if (path := export / f"{stream}.flac").exists():
            sound = soundfile.read(path, dtype="int16")[0]
            for frame in frames:
                part = sound[frame["first_sample"] :][: frame["samples"]].copy()
                part[: frame.get("trimmed", 0)] = 0
                take_audio(frame, part.tobytes())
    return archive
