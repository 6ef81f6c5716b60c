"""A scripted meeting in a simulated room, with the real tracker and filters, and what became of each remark in it."""

import asyncio
import json
import math
import tempfile
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import product
from pathlib import Path
from unittest.mock import patch

import numpy as np
import soundfile
from msgspec.structs import replace

from micmesh.archive.export import export
from micmesh.archive.history import Page
from micmesh.archive.spans import Kept, Span
from micmesh.archive.tracks import Track
from micmesh.common import RATE_HZ
from micmesh.dsp.primitives.units import BLOCK
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.events import Frame, SameTalker, Saved, Talkers, is_nameless
from micmesh.lab.check.remarks import pieces_in, voiced_pieces
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.rooms import rendering, staging
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.lab.scene.truth import Turn
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from tests.gateway.staff import SimulatedStaff

_HOP = 320
_ROOM = "aspen"


@dataclass
class Script:
    now_s: float = 0.0
    said: list[tuple[str, int, float, float]] = field(default_factory=list)  # kind, talker, start and length
    orders: list[tuple[float, str]] = field(default_factory=list)
    faults: list[dict] = field(default_factory=list)
    changes: list[dict] = field(default_factory=list)
    watchers: list[Callable[[VirtualRoom], None]] = field(default_factory=list)  # each is called ten times a second

    def say(self, kind: str, talker: int, for_s: float, pause_s: float = 0.6) -> None:
        self.said.append((kind, talker, self.now_s, for_s))
        self.now_s += for_s + pause_s

    def order(self, order: str, pause_s: float = 0.3) -> None:
        self.orders.append((self.now_s, order))
        self.now_s += pause_s

    def strike(self, **fault) -> None:
        self.faults.append({"at_s": self.now_s, **fault})
        self.now_s += 0.15


@dataclass
class Fate:
    """Of one piece of speech. The shares are of its voiced pieces."""

    kind: str
    turn: Turn
    in_history: float
    in_export: float
    twice: float  # in a nameless stream and in another
    files: dict[str, float]  # by the id of each talker that has some of it


def play(
    script: Script, cache: Path, seed: int = 1, speech: Path | None = None, noises: Path | None = None, **room_keys
) -> tuple[Scene, list]:
    """Returns the room, and its history."""
    scene, rig = perform(script, cache, seed, speech, noises, **room_keys)
    return scene, history_of(rig)


def deaf_tracker():
    """While this is entered, no coordinator's tracker is given a sketch."""
    return patch.object(PlaceFinder, "add", lambda *_: None)


def pages_of(rig: VirtualRoom) -> list[Page]:
    return rig.archive.memory.read_back(_ROOM)


def perform(
    script: Script, cache: Path, seed: int = 1, speech: Path | None = None, noises: Path | None = None, **room_keys
) -> tuple[Scene, VirtualRoom]:
    """Returns the room, and its machines once the meeting is over."""
    room = {"name": _ROOM, "talkers": 1 + max(it[1] for it in script.said), "changes": script.changes, **room_keys}
    scenario = parse({"seed": seed, "duration_s": math.ceil(script.now_s), "room": [room], "fault": script.faults})
    with (
        patch.dict("os.environ", MICMESH_CACHE=str(cache)),
        patch.object(staging, "plan_turns", lambda _, readers, __, random: _turns(script, readers, random)),
        patch.object(rendering, "start_workers", lambda _: ThreadPoolExecutor(1)),
    ):
        (folder,) = rendering.render(scenario, speech, noises=noises).values()
    scene, settings = Scene.load(folder), NodeSettings(listens_from_boot=False)
    rig = VirtualRoom(
        scenario,
        scenario.rooms[0],
        lambda boot: Node(boot.me, boot.key, boot.random, settings, boot.files, boot.hardware),
        lambda node, clock: SoundCard(LabMicrophone(scene, node, clock, scenario.duration_s)),
        lambda *_: None,
    )
    rig.world.run_until(0)
    staff = SimulatedStaff(rig.world)
    for at_s, order in script.orders:
        staff.at(at_s, getattr(staff, order))
    for watch, tenth in product(script.watchers, range(1, round(10 * script.now_s))):
        rig.world.at(tenth / 10, partial(watch, rig))
    rig.run()
    return scene, rig


def shares_in_the_room_file(scene: Scene, pages: list[Page]) -> list[float]:
    """Returns, for each turn, the share of its voiced pieces that the real export's `room.flac` has."""

    async def stored():
        for page in pages:
            for frame in page.track:
                yield frame

    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder, "out")
        asyncio.run(export("room", Span(STARTED_AT, STARTED_AT + 1e4), stored(), out, {}, Talkers()))
        sound, _ = soundfile.read(out / "room.flac", dtype="int16")
        changes = [json.loads(line) for line in (out / "room-microphones.jsonl").read_text().splitlines()]
    firsts, frames = [change["first_sample"] for change in changes], []
    for seq, at in enumerate(range(0, len(sound) - BLOCK, BLOCK)):
        node = changes[max(bisect_right(firsts, at + BLOCK // 2) - 1, 0)]["node"]
        labels = "room", "room", seq, 0, (node,), (), node, True, False, BLOCK, ""
        frames.append(Frame(*labels, STARTED_AT + at / RATE_HZ, 0, sound[at : at + BLOCK].tobytes()))
    found = (pieces_in(frames, scene, turn, STARTED_AT)[voiced_pieces(scene, turn)] for turn in scene.turns)
    return [float(pieces.mean()) for pieces in found]


def history_of(rig: VirtualRoom) -> list:
    return [event for page in rig.archive.memory.history(_ROOM) for event in page.events]


def fates(script: Script, scene: Scene, history: list) -> list[Fate]:
    talkers, found = Talkers(it for it in history if isinstance(it, SameTalker)), []
    saved = by_stream(history)
    exported = as_exported(history, talkers)
    for (kind, *_), turn in zip(sorted(script.said, key=lambda it: it[2]), scene.turns, strict=True):
        voiced = voiced_pieces(scene, turn)
        kept, given = (
            {stream: pieces_in(frames, scene, turn, STARTED_AT)[voiced] for stream, frames in streams.items()}
            for streams in (saved, exported)
        )
        none, files = np.zeros(voiced.sum(), int), defaultdict(float)
        for stream in (it for it in given if given[it].any()):
            files[talkers.of(stream)] += float(given[stream].mean())
        copies, nameless = sum(given.values(), none), sum((given[it] for it in given if is_nameless(it)), none)
        shares = sum(kept.values(), none) > 0, copies > 0, (copies > 1) & (nameless > 0)
        found.append(Fate(kind, turn, *(float(it.mean()) for it in shares), dict(files)))
    return found


def as_exported(history: list, talkers: Talkers) -> dict[str, list[Frame]]:
    """Each stream's frames, with the audio that the real export puts into their talker's file."""

    async def kept():
        for frame in frames:
            yield Kept(frame, Saved(frame.room, frame.stream, frame.seq, frame.digest, ()))

    def read_back(_room, _people, _moves, tracks, *_rest):
        own = {stream: it.without_others() for stream, it in tracks.items()}
        heard = (
            replace(it, audio=own[it.stream].read(at, at + it.samples, repeats=False).tobytes()) for it, at in laid
        )
        found.update(by_stream(it if any(it.audio) else replace(it, audio=b"") for it in heard))

    def note(track: Track, frame: Frame, *where: int) -> int:
        laid.append((frame, at := add(track, frame, *where)))
        return at

    frames, found, laid, add = [it for it in history if isinstance(it, Frame)], {}, [], Track.add
    with (
        tempfile.TemporaryDirectory() as folder,
        patch.object(Track, "add", note),
        patch("micmesh.archive.export._write_streams", read_back),
    ):
        asyncio.run(export("room", Span(STARTED_AT - 1, STARTED_AT + 1e4), kept(), Path(folder, "out"), {}, talkers))
    return found


def by_stream(events: Iterable) -> dict[str, list[Frame]]:
    streams = defaultdict(list)
    for event in events:
        if isinstance(event, Frame):
            streams[event.stream].append(event)
    return streams


def _turns(script: Script, readers, random):
    readings = [_reading(reader, random) for reader in readers]
    turns, speech = [], [np.zeros(1, np.float32) for _ in readers]
    for _, talker, at_s, for_s in sorted(script.said, key=lambda it: it[2]):
        piece, start = _piece(readings[talker], round(for_s * RATE_HZ / _HOP), random), round(at_s * RATE_HZ)
        turns.append(Turn(talker, start, start + len(piece), "", len(speech[talker])))
        speech[talker] = np.append(speech[talker], piece)
    return turns, speech


def _reading(reader, random):
    sound = np.zeros(0, np.float32)
    for utterance in reader.utterances(random):
        if len(sound := np.append(sound, utterance.samples)) > 25 * RATE_HZ:
            break
    return sound[: len(sound) // _HOP * _HOP].reshape(-1, _HOP)


def _piece(hops, count, random):
    """It begins after a pause, and has few of them."""
    levels = hops.std(axis=1)
    loud = levels > np.quantile(levels, 0.9) / 6
    starts = [it for it in range(3, len(loud) - count) if loud[it] and not loud[it - 3 : it].any()]
    starts = sorted(starts, key=lambda it: -loud[it : it + count].mean())[: len(starts) // 2 + 1]
    piece = hops[random.choice(starts) - 1 :][:count].flatten()
    piece[-_HOP:] *= np.linspace(1, 0, _HOP)
    return piece / piece.std()
