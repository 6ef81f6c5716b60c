"""What the lab hands a station when it boots, in either kind of run."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Protocol

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.emulation.slow_nodes import SLOWDOWN, slow_nodes
from micmesh.lab.recording import Recording
from micmesh.lab.scenario import Room, Scenario, random_for
from micmesh.lab.scene import Scene
from micmesh.protocol.fitness import Hardware
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.station import Capture

BOOT_S = 3.0  # stations boot this long before the room's sample 0 sounds
CLOSING_S = 10.0  # with no event after the last sample, a run stops waiting for its streams to end and be saved
STANDBY_SEAT = GATEWAY_ID + 1  # the lab's name for a second gateway; on the radio it too is `GATEWAY_ID`
SOUND_BUFFER = 2 * RATE_HZ


@dataclass(frozen=True)
class Boot:
    me: int
    key: Keyring
    random: Random
    files: Mapping[str, bytes]
    hardware: Hardware


class ClockModel(Protocol):
    """What a station's clock reads at a true time, in seconds from the room's sample 0, and the reverse."""

    def local_s(self, true_s: float) -> float: ...

    def true_s(self, local_s: float) -> float: ...


@dataclass
class UnixClockModel:
    """A gateway's clock. It is on the venue's network, so it knows the time."""

    started_at: float

    def local_s(self, true_s: float) -> float:
        return self.started_at + true_s

    def true_s(self, local_s: float) -> float:
        return local_s - self.started_at


def seeded(scenario: Scenario, *purpose: str | int) -> Random:
    return Random(random_for(scenario.seed, *purpose).bytes(16))


def hardware_of(scenario: Scenario, room: Room, node: int, slowness: float = 1.0, machine: int = 0) -> Hardware:
    """`slowness` is that of the lab's own processor."""
    on_wifi = scenario.radio.wifi is not None and node >= scenario.radio.wired_nodes
    if node in slow_nodes(scenario, room):
        slowness = SLOWDOWN * max(slowness, 1)
    return Hardware(slowness, on_wifi, on_wifi, machine, node >= room.nodes_without_microphone)


def open_sound(room: Room, scene: Path | None) -> Recording:
    if scene is not None:
        return Scene.load(scene)
    assert room.recording is not None
    return Recording(Path(room.recording))


class SoundCard:
    """A lab microphone as a device. It records from its first reading on, into a ring that a long pause overruns."""

    def __init__(self, microphone: LabMicrophone) -> None:
        self._microphone = microphone
        self._next: int | None = None

    def read(self, now_s: float) -> Capture | None:
        taken = math.floor(now_s * RATE_HZ) + 1
        first = taken if self._next is None else max(self._next, taken - SOUND_BUFFER)
        self._next = max(first, taken)
        first, stop = max(first, self._microphone.first_sample), min(taken, self._microphone.end_sample)
        return Capture(first, self._microphone.read(first, stop)) if first < stop else None
