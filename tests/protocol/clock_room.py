"""A room of nothing but timekeepers, on drifting clocks and a busy channel: quick enough to run by the dozen."""

import heapq
import itertools
import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from random import Random

import numpy as np

from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.lab.emulation.channel import Channel, Conditions, Partition, Reception
from micmesh.lab.emulation.clocks import Clock
from micmesh.lab.emulation.wifi import WifiChannel
from micmesh.lab.scenario import Radio, Room, Scenario
from micmesh.protocol.link import Link
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import HEADER_BYTES, Append, Arrival, Remove, Send, Tune
from micmesh.protocol.timesync.timekeeper import Timekeeper
from tests.protocol.bare_link import keys_of

BOOT_S = -3.0
READING_S = 0.25
_NOBODY = 999  # a station and a topic for the traffic that only fills the channel


@dataclass
class Life:
    clock: Clock
    link: Link
    keeper: Timekeeper
    jump_s: float = 0  # by which somebody has set the clock
    paused_until_s: float = -math.inf
    inbox: list[tuple[float, float, bytes]] = field(default_factory=list)  # arrival, stamp, datagram
    readings: dict[float, float] = field(default_factory=dict)  # room time by true time

    def local_s(self, true_s: float) -> float:
        return self.clock.local_s(true_s) + self.jump_s


class ClockRoom:
    """Stations boot at -3 s and sound starts at 0."""

    def __init__(
        self, seed: int, nodes: int = 8, radio: Radio | None = None, wander_ppm: float = 1, lateness_s: float = 0
    ) -> None:
        self.now_s = BOOT_S
        self.lives: dict[int, Life] = {}
        self.disks = defaultdict[int, dict[str, bytes]](dict)
        self.sent: list[tuple[float, int, bytes]] = []  # when, by whom, what
        self.steps_s: dict[int, float] = {}  # of slow stations, whose drivers stamp datagrams as they leave
        self._random = Random(seed)
        self._radio = radio or Radio()
        self._lateness_s = lateness_s
        self._channel = Channel(self._radio, self._random)
        if self._radio.wifi:
            self._channel = WifiChannel(self._radio, self._radio.wifi, self._random, self._at)
        self._clock = partial(Clock, Scenario(seed=seed), Room(wander_ppm=wander_ppm))
        self._agenda: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()
        self._at(BOOT_S, self._read_clocks)
        self._at(0, self._crowd_the_channel)
        for station in (*range(nodes), GATEWAY_ID):
            self.boot(station)

    def run_to(self, until_s: float) -> None:
        while self._agenda[0][0] <= until_s:
            self.now_s, _, action = heapq.heappop(self._agenda)
            action()
        self.now_s = until_s

    def boot(self, station: int) -> None:
        clock, random = self._clock(station, next(self._order)), Random(self._random.random())
        link = Link(station, keys_of(station), random)
        life = self.lives[station] = Life(clock, link, Timekeeper(link, random, self.disks[station]))
        self._at(self.now_s + random.uniform(0, 0.02), partial(self._step, station, life))

    def impose(self, radio: Radio | None = None, *partitions: Partition) -> None:
        self._channel.impose(Conditions(radio or self._radio, partitions))

    def masters(self) -> set[int]:
        """Whoever sent a stream of datagrams in the last second."""
        senders = [sender for at_s, sender, _ in self.sent[-1000:] if at_s > self.now_s - 1]
        return {sender for sender in senders if senders.count(sender) > 10}

    def kbps(self, from_s: float, to_s: float) -> float:
        sizes = [len(datagram) + HEADER_BYTES for at_s, _, datagram in self.sent if from_s <= at_s < to_s]
        return sum(sizes) * 8e-3 / (to_s - from_s)

    def play_back(self, recording: list[tuple[float, int, bytes]], later_by_s: float) -> None:
        """Somebody without the key sends a recording to every station."""
        for at_s, _, datagram in recording:
            self._at(max(at_s + later_by_s, self.now_s), partial(self._inject, datagram))

    def errors_s(self, from_s: float, to_s: float, stations: list[int] | None = None) -> Floats:
        """(station, reading): room time less that of the median station. By default, of all living nodes."""
        times_s = np.arange(from_s, to_s + READING_S / 2, READING_S)
        stations = stations or [station for station in self.lives if station != GATEWAY_ID]
        rooms_s = np.array([[self.lives[station].readings[at_s] for at_s in times_s] for station in stations])
        return np.asarray(rooms_s - np.median(rooms_s, axis=0))

    def rate_error_ppm(self, from_s: float, to_s: float) -> float:
        """Between two nodes, rms, from slopes over one second."""
        slopes = np.diff(self.errors_s(from_s, to_s)[:, :: round(1 / READING_S)])
        return float(np.sqrt(2 * slopes.var(axis=0, ddof=1).mean()) * 1e6)

    def _at(self, true_s: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._agenda, (true_s, next(self._order), action))

    def _read_clocks(self) -> None:
        for life in self.lives.values():
            if life.keeper.locked:
                life.readings[self.now_s] = life.keeper.room_s(life.local_s(self.now_s))
        self._at(self.now_s + READING_S, self._read_clocks)

    def _crowd_the_channel(self) -> None:
        """Signals at the start of a slot, frames later, sketches at any time: about 2 Mbps."""
        life = next((life for life in self.lives.values() if life.keeper.locked), None)
        room_s = life.keeper.room_s(life.local_s(self.now_s)) if life else 0.0
        start_s = self.now_s + SLOT_S - (room_s + SLOT_S / 2) % SLOT_S + SLOT_S / 2
        for count, size, from_s, to_s in ((24, 380, 0, 0.002), (4, 600, 0.040, 0.055), (15, 280, 0, SLOT_S)):
            for _ in range(count):
                self._at(start_s + self._random.uniform(from_s, to_s), partial(self._crowd, size))
        self._at(start_s, self._crowd_the_channel)

    def _inject(self, datagram: bytes) -> None:
        for life in self.lives.values():
            life.inbox.append((self.now_s, self.now_s, datagram))

    def _crowd(self, size: int) -> None:
        self._offer(_NOBODY, _NOBODY, bytes(size))

    def _step(self, station: int, life: Life) -> None:
        if self.lives.get(station) is not life:
            return
        if self.now_s < life.paused_until_s:
            self._at(life.paused_until_s, partial(self._step, station, life))
            return
        arrived = sorted(each for each in life.inbox if each[0] <= self.now_s)
        life.inbox = [each for each in life.inbox if each[0] > self.now_s]
        for _, stamp_s, datagram in arrived:
            if heard := life.link.open(Arrival(datagram, life.local_s(stamp_s))):
                life.keeper.receive(heard)
        local_s = life.local_s(self.now_s)
        wake_at_s = life.keeper.step(local_s)
        late_s = self._lateness_s * self._random.lognormvariate(0, 0.5)
        for effect in life.link.flush():
            if isinstance(effect, Tune):
                self._channel.tune(station, effect)
            elif isinstance(effect, Append):
                self.disks[station][effect.file] = self.disks[station].get(effect.file, b"") + effect.data
            elif isinstance(effect, Remove):
                del self.disks[station][effect.file]
            elif isinstance(effect, Send) and station in self.steps_s:
                leaves_s = self.now_s + self.steps_s[station]
                send = Send(effect.topic, effect.restamp(life.local_s(leaves_s))) if effect.restamp else effect
                self._at(leaves_s, partial(self._transmit, station, send))
            elif isinstance(effect, Send):
                self._at(self.now_s + late_s, partial(self._transmit, station, effect))
        self._at(self.now_s + min(wake_at_s - local_s, 0.256) + 1e-5, partial(self._step, station, life))

    def _transmit(self, station: int, send: Send) -> None:
        self.sent.append((self.now_s, station, send.datagram))
        self._offer(station, send.topic, send.datagram)

    def _offer(self, station: int, topic: int, datagram: bytes) -> None:
        def deliver(reception: Reception) -> None:
            receiver, at_s, stamp_s, _ = reception
            if receiver in self.lives:
                self.lives[receiver].inbox.append((at_s, stamp_s, datagram))

        self._channel.send(station, topic, len(datagram), self.now_s, deliver)
