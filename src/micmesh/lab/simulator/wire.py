"""The connection between a room's two gateways, on virtual time. Like TCP it loses nothing, and keeps the order."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

from micmesh.gateway.twin.words import BEAT_EVERY_S, Word
from micmesh.lab.emulation.channel import Conditions
from micmesh.lab.emulation.timeline import Timeline

_TRIP_S = 0.0005
_DIALS_S = 0.2
_REPEATS_S = 0.2  # TCP repeats what was lost after this, and then waits twice as long each time
_SILENT_S = 2.0  # then an end gives the connection up


class Gateway(Protocol):
    @property
    def is_running(self) -> bool:
        """It is neither frozen nor gone."""

    def beat(self) -> None: ...

    def connected(self) -> None: ...

    def disconnected(self, *, by_the_other: bool) -> None: ...

    def heard(self, word: Word) -> None: ...

    def has_read(self) -> None: ...


@dataclass(eq=False)
class _End:
    gateway: Gateway
    connection: int = 0  # as far as this end knows; 0 if it has none
    heard_at_s: float = -math.inf
    unread: deque[tuple[int, Word | None]] = field(default_factory=deque)  # by connection. None is its close.


class VirtualWire:
    def __init__(self, timeline: Timeline) -> None:
        self.follows_the_radio = False  # a partition between the gateways then cuts the wire too
        self._timeline = timeline
        self._ends: dict[int, _End] = {}  # by seat
        self._connections = 0
        self._is_cut = self._is_ticking = False
        self._held: list[Callable[[], None]] = []  # deliveries, while it is cut
        self._dials_at_s = math.inf
        self._cable_back_at_s: dict[int, float] = {}  # by seat
        self._flows_at_s = -math.inf  # once TCP has repeated the words that a pulled cable lost

    def plug_in(self, seat: int, gateway: Gateway) -> None:
        self.unplug(seat, closes=True)
        self._ends[seat] = _End(gateway)
        self._dials_at_s = self._timeline.now_s + _DIALS_S
        if len(self._ends) == 2 and not self._is_ticking:
            self._is_ticking = True
            self._tick()

    def unplug(self, seat: int, *, closes: bool) -> None:
        """A process that ends `closes` its connection. A machine that loses its power does not."""
        if seat in self._ends and closes:
            self._send(seat, None)
        self._ends.pop(seat, None)

    def impose(self, conditions: Conditions) -> None:
        seats = set(self._ends)
        self._is_cut = self.follows_the_radio and any(len(seats & it.cut_off) == 1 for it in conditions.partitions)
        while self._held and not self._is_cut:
            self._timeline.at(self._timeline.now_s, self._held.pop(0))

    def pull_the_cable(self, seat: int, for_s: float) -> None:
        """That gateway reaches neither the other nor a proxy. The lost words come as late as TCP may let them."""
        now_s = self._timeline.now_s
        self._cable_back_at_s[seat], self._flows_at_s = now_s + for_s, now_s + 2 * for_s + _REPEATS_S

    def ping(self, seat: int, on_pong: Callable[[], None]) -> None:
        """Of a proxy, which is on both sides of any split."""
        at_s, repeats_s = self._timeline.now_s, _REPEATS_S
        while at_s < self._cable_back_at_s.get(seat, -math.inf):
            at_s, repeats_s = at_s + repeats_s, 2 * repeats_s
        self._timeline.at(at_s + 2 * _TRIP_S, on_pong)

    def send(self, seat: int, gateway: Gateway, word: Word) -> None:
        if seat in self._ends and self._ends[seat].gateway is gateway:
            self._send(seat, word)

    def read(self, seat: int, gateway: Gateway) -> None:
        """Gives that gateway every word that has come."""
        end = self._ends.get(seat)
        while end and end.gateway is gateway and end.unread:
            connection, word = end.unread.popleft()
            if connection == end.connection and word is None:
                end.connection = 0
                gateway.disconnected(by_the_other=True)
            elif connection == end.connection and word is not None:
                end.heard_at_s = self._timeline.now_s
                gateway.heard(word)

    def _send(self, seat: int, word: Word | None) -> None:
        connection = self._ends[seat].connection
        for other_seat, other in self._ends.items():
            if other_seat != seat and connection:
                deliver = partial(self._deliver, other_seat, other, connection, word)
                if self._is_cut:
                    self._held.append(deliver)
                else:
                    self._timeline.at(max(self._timeline.now_s + _TRIP_S, self._flows_at_s), deliver)

    def _deliver(self, seat: int, end: _End, connection: int, word: Word | None) -> None:
        end.unread.append((connection, word))
        if self._ends.get(seat) is end and end.gateway.is_running:
            self.read(seat, end.gateway)
            end.gateway.has_read()

    def _tick(self) -> None:
        now_s = self._timeline.now_s
        self._timeline.at(now_s + BEAT_EVERY_S, self._tick)
        running = {seat: end for seat, end in self._ends.items() if end.gateway.is_running}
        for seat, end in running.items():
            self.read(seat, end.gateway)
            if end.connection and now_s > end.heard_at_s + _SILENT_S:
                self._send(seat, None)
                end.connection = 0
                end.gateway.disconnected(by_the_other=False)
            end.gateway.beat()
        is_wanted = not all(end.connection for end in running.values())
        if len(running) == 2 and is_wanted and now_s >= self._dials_at_s and not self._is_cut:
            self._connections += 1
            for end in running.values():
                end.connection, end.heard_at_s = self._connections, now_s
                end.gateway.connected()
