"""A room's radio channel: one capped queue, then each receiver's own loss, delay and jitter.

It does no I/O and reads no clock, so the relay and the virtual-time run share it. Times are true seconds.
"""

import math
from collections import Counter
from collections.abc import Callable
from random import Random
from typing import TypeAlias

from msgspec import Struct

from micmesh.lab.emulation.luck import ARRIVALS, DatagramKeys, Fades, arrival_tables, uniform
from micmesh.lab.scenario import Radio
from micmesh.protocol.station import MAX_DATAGRAM_BYTES, Tune

HEADER_BYTES = 28
BACKLOG_S = 0.1
METER_S = 0.1

Reception: TypeAlias = tuple[int, float, float, bool]  # receiver, arrival, its stamp, whether it is urgent to it


class Partition(Struct, frozen=True):
    """Stations that hear only each other; or, if `one_way`, that hear everyone but are heard only by each other."""

    cut_off: frozenset[int]
    one_way: bool = False

    def blocks(self, sender: int, receiver: int) -> bool:
        if sender in self.cut_off:
            return receiver not in self.cut_off
        return receiver in self.cut_off and not self.one_way


class Conditions(Struct, frozen=True):
    radio: Radio
    partitions: tuple[Partition, ...] = ()


class Channel:
    def __init__(self, radio: Radio, random: Random) -> None:
        self._conditions = Conditions(radio)
        self._seed = random.getrandbits(64)
        self._keys = DatagramKeys(self._seed)
        self._fades = Fades(radio, self._seed)
        self._jitters, self._noises_s = arrival_tables(self._seed)
        self._free_at_s = -math.inf
        self._tunes: dict[int, Tune] = {}
        self._audiences: dict[int, list[tuple[int, bool]]] = {}
        self._offered: Counter[int] = Counter()
        self._dropped: Counter[int] = Counter()
        self._datagrams: Counter[int] = Counter()

    def impose(self, conditions: Conditions) -> None:
        if conditions.radio != self._conditions.radio:
            self._fades = Fades(conditions.radio, self._seed)
        self._conditions = conditions

    def tune(self, station: int, tune: Tune) -> None:
        if self._tunes.get(station) != tune:
            self._tunes[station] = tune
            self._audiences.clear()

    def transmit(self, sender: int, topic: int, size: int, at_s: float) -> list[Reception]:
        """Queues a datagram of `size` bytes, and says at once who will get it and when."""
        radio, partitions = self._conditions.radio, self._conditions.partitions
        cost = size + HEADER_BYTES
        period = self._meter(cost, at_s)
        if size > MAX_DATAGRAM_BYTES or self._free_at_s - at_s > BACKLOG_S:
            self._dropped[period] += cost
            return []
        airtime_s = cost * 8 / (radio.kbps * 1000) + radio.toll_us / 1e6
        ends_s = self._free_at_s = max(self._free_at_s, at_s) + airtime_s
        key = self._keys.next_of(sender, at_s)
        if radio.shared_loss and uniform(key, 0) < radio.shared_loss:
            return []
        earliest_s, jitter_s = ends_s + radio.delay_ms / 1000, radio.jitter_ms / 1000
        fades, first_draw = self._fades, key % ARRIVALS
        receptions = []
        for receiver, urgent in self._audience(topic):
            if receiver == sender or (partitions and any(each.blocks(sender, receiver) for each in partitions)):
                continue
            if not fades.is_deaf(receiver, ends_s, key):
                draw = (first_draw + receiver) % ARRIVALS
                arrives_s = earliest_s + self._jitters[draw] * jitter_s
                receptions.append((receiver, arrives_s, arrives_s + self._noises_s[draw], urgent))
        return receptions

    def send(self, sender: int, topic: int, size: int, at_s: float, deliver: Callable[[Reception], None]) -> None:
        """As `transmit`, for a caller on virtual time, whose channel may know the receptions only later."""
        for reception in self.transmit(sender, topic, size, at_s):
            deliver(reception)

    def read_meter(self, before_s: float = math.inf) -> list[tuple[float, int, int, int]]:
        """(start, bytes offered, bytes dropped, datagrams offered) for each unread period that ended by then."""
        periods = sorted(period for period in self._offered if (period + 1) * METER_S <= before_s)
        return [
            (period * METER_S, self._offered.pop(period), self._dropped.pop(period, 0), self._datagrams.pop(period))
            for period in periods
        ]

    def _meter(self, cost: int, at_s: float) -> int:
        """Counts an offered datagram, and returns its period."""
        period = math.floor(at_s / METER_S)
        self._offered[period] += cost
        self._datagrams[period] += 1
        return period

    def _audience(self, topic: int) -> list[tuple[int, bool]]:
        if topic not in self._audiences:
            self._audiences[topic] = [
                (station, topic in tune.urgent)
                for station, tune in self._tunes.items()
                if topic in tune.urgent or topic in tune.lazy
            ]
        return self._audiences[topic]
