"""Makes up runs whose right answers are known, to prove the checker on."""

import json
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from scipy import ndimage, signal

from micmesh import events
from micmesh.archive.copy import write_copy
from micmesh.archive.history import Page
from micmesh.common import RATE_HZ, Floats
from micmesh.lab.check.report import check_run
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_writer import RunWriter
from micmesh.lab.scenario import Scenario, parse
from micmesh.lab.scene import Scene

STARTED_AT = 1_800_000_000.0
DELAY_S = 0.2
KEEPERS = (0, 1)


@cache
def small_room(duration_s: float, talkers: int, at_once: float, snr_db: float = 25) -> Scene:
    room = {"size_m": [8, 6, 3], "rt60_s": 0.3, "nodes": 12, "talkers": talkers, "at_once": at_once, "snr_db": snr_db}
    return Scene.load(render(parse({"duration_s": duration_s, "room": [room]}), None)["aspen"])


@dataclass
class Draft:
    """A frame that a test may still change."""

    stream: str
    seq: int
    waveform: Floats
    true_s: float
    reference: int
    nodes: tuple[int, ...]
    borrowed: tuple[int, ...] = ()
    epoch: int = 1
    degraded: bool = False
    lost: bool = False
    claimed_error_s: float = 0.0
    emitted_after_s: float = DELAY_S - 0.001
    received_after_s: float = DELAY_S
    labels: dict[str, object] = field(default_factory=dict)  # outside the digest, written as they are

    def event(self, room: str) -> events.Frame:
        audio = events.to_audio(self.waveform)
        pcm = audio or bytes(2 * len(self.waveform))
        return events.Frame(
            room=room,
            stream=self.stream,
            seq=self.seq,
            epoch=self.epoch,
            nodes=self.nodes,
            borrowed=self.borrowed,
            reference=self.reference,
            degraded=self.degraded,
            lost=self.lost,
            samples=len(self.waveform),
            digest=events.digest(self.stream, self.seq, self.epoch, self.nodes, self.reference, self.degraded, pcm),
            captured_at=STARTED_AT + self.true_s + self.claimed_error_s,
            emitted_at=STARTED_AT + self.true_s + self.emitted_after_s,
            audio=audio,
        )


def drifting(ppm: float, offset: float = 0.37, slew_ppm: float = 0.0) -> Callable[[Floats], Floats]:
    """From a stream's samples to true ones, on a clock that also slews for two seconds near its 7th."""
    return lambda n: offset + n * (1 + ppm * 1e-6) + slew_ppm * 1e-6 * np.clip(n - 90 * 1024, 0, 30 * 1024)


def drafts(
    scene: Scene,
    talker: int,
    *,
    quieter_db: float,
    node: int | None = None,
    clock: Callable[[Floats], Floats] | None = None,
    length: int = 1024,
) -> list[Draft]:
    """A stream of one node (the talker's best, if not given) with all but the talker turned down by so much.

    Unless that is by nothing, its frames also name the node that hears the talker worst.
    """
    ranking = np.argsort(-scene.mic_snr_db[talker]).tolist()
    node = ranking[0] if node is None else node
    image = scene.image(talker, node, 0, scene.samples).astype(float)
    cleaned = image + (scene.mic(node, 0, scene.samples) - image) * 10 ** (-quieter_db / 20)
    positions = (clock or drifting(80))(np.arange((scene.samples - 256) // length * length, dtype=float))
    # Not the checker's way of reading between samples, so that the two cannot share a mistake.
    finer = 4 * signal.upfirdn(signal.firwin(513, 1 / 4, window=("kaiser", 10.0)), cleaned, 4)[256:]
    samples = ndimage.map_coordinates(finer, [4 * positions], mode="mirror")  # a cubic spline
    borrowed = (ranking[-1],) if quieter_db else ()
    return [
        Draft(str(talker), seq, waveform, float(positions[seq * length]) / RATE_HZ, node, (node,), borrowed)
        for seq, waveform in enumerate(samples.reshape(-1, length))
    ]


@dataclass
class MadeUpRun:
    """An honest run of those frames, which a test may spoil before it is written."""

    scene: Scene
    drafts: list[Draft]
    faults: list[dict[str, Any]] = field(default_factory=list)
    logs: dict[str, list[dict[str, Any]]] = field(default_factory=dict)
    other_events: list[dict[str, Any]] = field(default_factory=list)
    ends: bool = True  # whether a stream that stops early has an `end`

    def __post_init__(self) -> None:
        self.scenario = Scenario(duration_s=self.scene.samples / RATE_HZ, room_tables=(self.scene.room,))
        self.room = self.scene.room.name
        self.archive = [draft.event(self.room) for draft in self.drafts]
        self.live: list[tuple[events.Event, float]] = []
        self.syncs: list[dict[str, Any]] = []
        for draft, frame in zip(self.drafts, self.archive, strict=True):
            received_s = draft.true_s + draft.received_after_s
            saved = events.Saved(self.room, frame.stream, frame.seq, frame.digest, KEEPERS)
            self.live += [(frame, received_s), (saved, received_s + 0.3)]
            record = {"stream": frame.stream, "seq": frame.seq, "digest": frame.digest}
            self.syncs += [{"node": node, "at": STARTED_AT + received_s + 0.1, **record} for node in KEEPERS]
        for name, last in {draft.stream: draft for draft in self.drafts}.items():
            if self.ends and last.true_s < self.scenario.duration_s - 1:
                self.live.append((events.End(self.room, name, last.seq), self.scenario.duration_s + 9))

    def write(self, folder: Path) -> Path:
        with RunWriter(folder) as writer:
            for event, received_s in self.live:
                writer.write(event, STARTED_AT + received_s)
        self._add_labels_and_events(folder / "events.jsonl")
        write_copy(
            folder / "archive",
            self.room,
            [Page(STARTED_AT, tuple((STARTED_AT, event) for event in self.archive))],
        )
        for name, lines in {"syncs": self.syncs, **self.logs}.items():
            self._write_lines(folder / f"{name}.jsonl", lines)
        run = {
            "started_at": STARTED_AT,
            "scenario": msgspec.to_builtins(self.scenario),
            "scenes": {self.room: str(self.scene.folder)},
            "faults": self.faults,
        }
        (folder / "run.json").write_text(json.dumps(run))
        return folder

    def report(self, folder: Path, *, words: bool = False) -> dict[str, Any]:
        return check_run(self.write(folder), words=words, html=False)

    def _add_labels_and_events(self, path: Path) -> None:
        labels = {(draft.stream, draft.seq): draft.labels for draft in self.drafts}
        lines = [json.loads(line) for line in path.read_text().splitlines()]
        for line in lines:
            line |= labels[line["stream"], line["seq"]] if line["type"] == "frame" else {}
        self._write_lines(path, lines + [{"received_at": STARTED_AT + 99, **event} for event in self.other_events])

    def _write_lines(self, path: Path, lines: Iterable[dict[str, Any]]) -> None:
        path.write_text("".join(json.dumps({"room": self.room, **line}) + "\n" for line in lines))


def fault(at_s: float, for_s: float | None, do: str, target: int | str, **more: Any) -> dict[str, Any]:
    until = None if for_s is None else STARTED_AT + at_s + for_s
    return {"at": STARTED_AT + at_s, "until": until, "do": do, "target": target, **more}
