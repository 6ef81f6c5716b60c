"""A room's phones, and the real bridge that they send to. Every figure of the model is a guess."""

import heapq
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from micmesh.bridge.bridge import Bridge
from micmesh.bridge.dated import Dated, packed
from micmesh.common import RATE_HZ, Samples
from micmesh.devices.bridged_sound import BridgedMicrophone
from micmesh.lab.emulation.clocks import Clock, clock_of
from micmesh.lab.emulation.microphone import LabMicrophone, Sound
from micmesh.lab.scenario import Room, Scenario, random_for
from micmesh.lab.scene.phones import Levelling, PhoneScene
from micmesh.protocol.station import Capture

_DELAYS_S = (0.01, 0.06)  # from a sound until the phone has its sample, on top of `capture_delay_ms`
_PACKET = 320
_JITTER_S = 0.03
_SLIP_EVERY_S, _SLIPS = 120, (160, 320)  # samples that are dropped or made up, with no flag


class Packet(NamedTuple):
    arrives_s: float  # in true time
    node: int
    first: int
    samples: Samples
    sounded_s: float  # the true time of its last sample's sound


def packets_of(scenario: Scenario, room: Room, sound: Sound, node: int) -> Iterator[Packet]:
    """In the order of their arrival. The first is sent as the room begins to sound."""
    clock, air, slips = Clock(scenario, room, node), *random_for(scenario.seed, room.name, "phone", node).spawn(2)
    clock.capture_delay_s += air.uniform(*_DELAYS_S)
    microphone = LabMicrophone(sound, node, clock, scenario.duration_s + clock.capture_delay_s + 2 * _PACKET / RATE_HZ)
    taken, number, arrives_s, unsent = microphone.first_sample, 0, 0.0, np.zeros(0, np.float32)
    taken += round(clock.capture_delay_s * RATE_HZ)
    slips_at = taken + round(slips.exponential(_SLIP_EVERY_S) * RATE_HZ)
    while taken < microphone.end_sample:
        stop = min(taken + max(_PACKET - len(unsent), 0), slips_at)
        unsent, taken = np.append(unsent, microphone.read(taken, stop)[0]), stop
        if taken == slips_at:
            count, is_drop = int(slips.choice(_SLIPS)), slips.random() < 0.5
            unsent, taken = (unsent, taken + count) if is_drop else (np.pad(unsent, (0, count)), taken)
            slips_at = taken + 1 + round(slips.exponential(_SLIP_EVERY_S) * RATE_HZ)
        if len(unsent) >= _PACKET:
            sent_s = clock.true_s(taken / RATE_HZ)
            arrives_s = max(arrives_s, sent_s + air.uniform(0, _JITTER_S))
            yield Packet(arrives_s, node, number, unsent[:_PACKET], sent_s - clock.capture_delay_s)
            number, unsent = number + _PACKET, unsent[_PACKET:]


class PhoneRoom:
    """Plays the phones to a bridge. Its caller runs the bridge's jobs."""

    def __init__(self, scenario: Scenario, room: Room, scene: Path, log: Callable[[Levelling], None]) -> None:
        self.bridge, self.clock = Bridge(), clock_of(scenario, room, 0)
        self._room, self._log = room.name, log
        sound, nodes = PhoneScene.of(scene, scenario.seed), range(room.nodes_without_microphone, room.nodes)
        self._packets = heapq.merge(*(packets_of(scenario, room, sound, it) for it in nodes))
        self.next: Packet | None = next(self._packets, None)
        self._logged: dict[int, Samples] = {}
        for node in nodes:
            self.bridge.join(str(node), RATE_HZ, self.clock.local_s(0))

    def deliver(self, packet: Packet, now_s: float) -> list[Dated]:
        """The `next` packet, when the host's clock reads `now_s`."""
        self.next, node = next(self._packets, None), packet.node
        given = self.bridge.hear(str(node), packet.first, packet.samples, now_s)
        if (
            given
            and len(given[-1].samples)
            and (taps := self.bridge.levelling(str(node))) is not self._logged.get(node)
        ):
            self._logged[node] = taps
            count = given[-1].first + len(given[-1].samples) - given[0].first + len(taps) // 2
            self._log(Levelling(self._room, node, round(packet.sounded_s * RATE_HZ) - count, taps.tolist()))
        return given


class VirtualPhones(PhoneRoom):
    """On virtual time. Nothing in the mesh reaches the bridge, so that is brought up to date when a node reads."""

    def __init__(self, scenario: Scenario, room: Room, scene: Path, log: Callable[[Levelling], None]) -> None:
        super().__init__(scenario, room, scene, log)
        self._microphones: dict[int, BridgedMicrophone] = {}

    def microphone(self, node: int) -> BridgedMicrophone:
        """For a node that has just booted."""
        self._microphones[node] = _VirtualMicrophone(self)
        return self._microphones[node]

    def run_until(self, now_s: float) -> None:
        while (packet := self.next) and (at_s := self.clock.local_s(packet.arrives_s)) <= now_s:
            for dated in self.deliver(packet, at_s):
                if microphone := self._microphones.get(packet.node):
                    microphone.feed(b"".join(packed(dated)))
            if job := self.bridge.take_job(at_s):
                self.bridge.finish(job(), at_s)


class _VirtualMicrophone(BridgedMicrophone):
    def __init__(self, phones: VirtualPhones) -> None:
        super().__init__()
        self._phones = phones

    def read(self, now_s: float) -> Capture | None:
        self._phones.run_until(now_s)
        return super().read(now_s)
