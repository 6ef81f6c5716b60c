"""Stand-ins for all that deals in acoustics. Time, elections, plans, senders, keepers and gateways stay real."""

import math
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache, lru_cache, partial
from random import Random
from unittest.mock import patch

import numpy as np

from micmesh.dsp import codec
from micmesh.dsp.codec import framing
from micmesh.dsp.codec.pcm import pcm_of
from micmesh.dsp.identity.segments import Segment
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S, Floats, Samples
from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.dsp.tracking.places import Place, TrackNews
from micmesh.events import to_audio
from micmesh.gateway import versions
from micmesh.lab.emulation.clocks import Clock
from micmesh.node import roles
from micmesh.node.coordinator import coordinator
from micmesh.node.sender import capture_buffer, sketcher
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Frame, FrameRequest, Ready, Topic, VoiceReport, inbox_topic
from micmesh.protocol.plan import Group
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.station import Capture
from micmesh.protocol.timesync.timekeeper import Timekeeper

LEVEL_A_SECOND = 0.01
_SWEEP_S = 2.0
_STEP_CPU_S, _REFRESH_CPU_S = 0.0002, 0.015
_SOUND_BUFFER = 2 * RATE_HZ
_HISS = np.random.default_rng(0).normal(0, 3e-4, 4 * RATE_HZ)


def level(node: int, true_s: Floats) -> Floats:
    """What a node records: a slow zigzag in a range of its own, so any block says whose it is and of when."""
    return LEVEL_A_SECOND * (1.25 * _SWEEP_S * (node - 5) + abs(true_s % (2 * _SWEEP_S) - _SWEEP_S))


class ZigzagMicrophone:
    def __init__(self, node: int, clock: Clock) -> None:
        self._node = node
        self._clock = clock
        self._next: int | None = None

    def read(self, now_s: float) -> Capture | None:
        taken = math.floor(now_s * RATE_HZ) + 1
        first = taken if self._next is None else max(self._next, taken - _SOUND_BUFFER)
        self._next = taken
        start = first % _SOUND_BUFFER
        true_s = self._clock.true_s(first / RATE_HZ) + np.arange(taken - first) / RATE_HZ
        sound = level(self._node, true_s) + _HISS[start : start + taken - first]
        return Capture(first, sound.astype(np.float32)[None]) if taken > first else None


@dataclass(frozen=True)
class ScriptedTalker:
    arrives_s: float
    leaves_s: float
    moves_every_s: float


class ScriptedProcessor:
    """The CPU time that the stubbed work would have taken, so that slow nodes are slow, and alike in every run."""

    def __init__(self) -> None:
        self.spent_s = 0.0

    def read_s(self) -> float:
        """It is read before each step and after it."""
        self.spent_s += _STEP_CPU_S
        return self.spent_s


class _ScriptedFinder:
    """Knows the talkers from a script, but gives them tracks as a real tracker would: its own, or those it adopts."""

    def __init__(
        self,
        cast: Sequence[ScriptedTalker],
        true_s: Callable[[], float],
        processor: ScriptedProcessor,
        new_serial: Callable[[], int],
    ) -> None:
        self._processor = processor
        self.awaited_nodes = 0
        self.places: Mapping[int, Place] = {}
        self.faulty, self.desk, self.holder = frozenset[int](), None, None
        self.faults: Mapping[int, str] = {}
        self.news = TrackNews(0)
        self._cast = cast
        self._true_s = true_s
        self._new_serial = new_serial
        self._tracks: dict[int, int] = {}  # by talker
        self._twins: dict[int, int] = {}  # the talkers of adopted tracks that the next refresh will merge, by track
        self._nodes: set[int] = set()
        self._refreshes = 0

    def add(self, node: int, slot: int, sketch: bytes) -> None:
        self._nodes.add(node)

    def refresh(self, until_slot: int, two_people: object = (), left: object = ()) -> None:
        self._refreshes += 1
        self._processor.spent_s += _REFRESH_CPU_S
        merged = {track: self._tracks[talker] for track, talker in self._twins.items() if talker in self._tracks}
        self._twins = {}
        for talker, script in enumerate(self._cast):
            if not script.arrives_s <= self._true_s() < script.leaves_s:
                self._tracks.pop(talker, None)
            elif talker not in self._tracks and self._refreshes > 1:
                self._tracks[talker] = self._new_serial()
        self._publish()
        strangers = {track: dict.fromkeys(self.places, -20.0) for track in self.places}
        self.news = TrackNews(until_slot, frozenset(self.places), strangers, merged=merged)

    def snapshot(self, serial: int) -> bytes:
        return bytes([self._talkers()[serial]])

    def adopt(self, serial: int, snapshot: bytes, slot: int) -> None:
        for talker in snapshot:
            self._tracks[talker], *later = sorted({serial, self._tracks.get(talker, serial)})
            self._twins |= dict.fromkeys(later, talker)
        self._publish()

    def keep(self, serials: Collection[int]) -> None:
        self._tracks = {talker: track for talker, track in self._tracks.items() if track in serials}
        self._publish()

    def layout(self) -> Mapping[int, tuple[float, float]]:
        return {}

    def _talkers(self) -> dict[int, int]:
        return {track: talker for talker, track in self._tracks.items()} | self._twins

    def _publish(self) -> None:
        places = {}
        for track, talker in self._talkers().items():
            place = Random(1000 * talker + int(self._true_s() / self._cast[talker].moves_every_s))
            scores = {node: score for node in range(16) if (score := place.uniform(0, 20)) and node in self._nodes}
            places[track] = Place(tuple(sorted(scores, key=lambda node: -scores[node])), scores, 0)
        self.places = places


class _ScriptedHead:
    """Emits when and what a real head would, but its filtered audio is only a mark of who made it."""

    def __init__(
        self, link: Link, plans: PlanFollower, time: Timekeeper, snapshots: Mapping[int, bytes], *_: object
    ) -> None:
        self._snapshots = snapshots
        self._reports: list[VoiceReport] = []
        self._judged: list[tuple[int, int, int]] = []
        self._link = link
        self._plans = plans
        self._time = time
        self._random = Random(link.boot)
        self._due_s: dict[int, float] = {}
        self._blocks: dict[int, Samples] = {}
        self._emitted: dict[tuple[int, int], Frame] = {}

    def hear(self, slot: int, block: Samples) -> None:
        if len(block):
            self._blocks = {old: kept for old, kept in self._blocks.items() if old > slot - 4} | {slot: block[0]}
        self._due_s[slot - 1] = (slot + 1) * SLOT_S + 0.025 + self._random.expovariate(1 / 0.012)

    def receive(self, heard: Heard) -> None:
        wanted = heard.message
        if isinstance(wanted, FrameRequest) and (frame := self._emitted.get((wanted.stream, wanted.slot))):
            self._link.send(Topic.FRAMES, frame)

    def step(self, now_s: float) -> float:
        room_s = self._time.room_s(now_s)
        for slot in [slot for slot, due_s in self._due_s.items() if due_s <= room_s + 1e-6]:
            if room_s - self._due_s.pop(slot) < SLOT_S:
                self._emit(slot)
        return self._time.local_s(min(self._due_s.values())) if self._due_s else math.inf

    def take_voice_reports(self) -> list[VoiceReport]:
        reports, self._reports = self._reports, []
        return reports

    def take_activity(self) -> list[tuple[int, int, int]]:
        judged, self._judged = self._judged, []
        return judged

    def resign(self) -> None:
        self._due_s.clear()

    def _emit(self, slot: int) -> None:
        self._emitted = {key: frame for key, frame in self._emitted.items() if frame.slot > slot - 4}
        plan = self._plans.at(slot)
        for group in plan.groups if plan else ():
            assert plan is not None
            if group.head == self._link.me and (group.is_candidate or slot % 32 == 0):
                self._reports += [_voice(group.track, talker, slot) for talker in self._snapshots.get(group.track, b"")]
            if self._link.me in (group.head, plan.partner_of(group.head)) and not group.is_candidate:
                frame = Frame(
                    group.stream, slot, plan.epoch, group.reference, group.nodes, (), self._audio(group, slot)
                )
                self._emitted[group.stream, slot] = frame  # a partner sends it only if it is asked
                if group.head == self._link.me:
                    self._judged.append((group.stream, slot, frame.active_percent))
                    self._link.send(Topic.FRAMES, frame)
            if group.standby == self._link.me and slot % 16 == 0:
                self._link.send(inbox_topic(plan.coordinator), Ready(group.stream))

    def _audio(self, group: Group, slot: int) -> bytes:
        """A frame that names one node must be that node's signal, or silence."""
        if len(group.nodes) > 1:
            return _constant(self._link.me) if (slot // 16 + group.stream) % 3 else b""
        if group.reference == self._link.me and {slot, slot + 1} <= self._blocks.keys():
            return codec.encode(framing.join_halves(self._blocks[slot], self._blocks[slot + 1]), 3e-4)
        return b""


def _voice(track: int, talker: int, slot: int) -> VoiceReport:
    """No two talkers sound alike, and no two segments quite the same."""
    vector = np.zeros(DIMENSIONS, np.float32)
    vector[[talker, -1 - slot % 101]] = 0.9, 0.44
    return VoiceReport(track, (Segment(slot, slot, 16, False, 9.0, vector).encode(),))


@cache
def _constant(head: int) -> bytes:
    return codec.encode(np.array(0.01 * head + _HISS[:BLOCK], np.float32), 3e-4)


def _pcm_with_rumble(coded: bytes) -> bytes:
    """The stub sound is all rumble, which a fallback's high-pass filter would take out."""
    if blocks := framing.unpair(coded):
        return to_audio(framing.join_halves(*map(codec.decode, blocks)))
    return pcm_of(coded)


@contextmanager
def stubbed_sound(cast: Sequence[ScriptedTalker], true_s: Callable[[], float]) -> Iterator[ScriptedProcessor]:
    processor = ScriptedProcessor()
    with (
        patch.object(coordinator, "PlaceFinder", partial(_ScriptedFinder, cast, true_s, processor)),
        patch.object(capture_buffer, "passthrough_frame", framing.join_halves),
        patch.object(versions, "pcm_of", lru_cache(256)(_pcm_with_rumble)),
        patch.object(roles, "Head", _ScriptedHead),
        patch.object(sketcher, "sketch", lambda blocks: [b""] * len(blocks)),
    ):
        yield processor
