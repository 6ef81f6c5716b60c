"""One life of one station on virtual time, from its boot to its death: what its process would be in a real run."""

import math
from collections.abc import Callable

from micmesh.devices.driver import LONGEST_SLEEP_S
from micmesh.devices.protocols import Microphone
from micmesh.lab.emulation.equipment import ClockModel
from micmesh.lab.emulation.inbox import Inbox, on_wake_grid
from micmesh.lab.emulation.timeline import Timeline
from micmesh.protocol.station import Input, Station, Synced

_SHORTEST_SLEEP_S = 1e-4  # so that time passes even for a station that is always due


class SimulatedProcess:
    def __init__(
        self,
        station: Station,
        clock: ClockModel,
        microphone: Microphone | None,
        timeline: Timeline,
        on_due: Callable[[], None],
    ) -> None:
        """`on_due` is called whenever the station should be stepped."""
        self.station = station
        self.clock = clock
        self.paused = False
        self.busy_until_s = -math.inf  # a slow node takes no step before its last one is over
        self._microphone = microphone
        self._timeline = timeline
        self._on_due = on_due
        self._due_s = math.inf
        self._timer = (math.inf, math.inf)  # when the station asked to be woken: in true time, and by its own clock
        self.inbox = Inbox(clock)
        self._synced: list[Synced] = []

    def hear(self, arrives_s: float, stamp_s: float, urgent: bool, datagram: bytes) -> None:
        self.inbox.deliveries.append((arrives_s, stamp_s, urgent, datagram))
        if urgent:
            self.wake(on_wake_grid(arrives_s))

    def report(self, synced: Synced) -> None:
        self._synced.append(synced)
        self.wake(self._timeline.now_s)

    def wake(self, at_s: float) -> None:
        at_s = max(at_s, self.busy_until_s)
        if at_s < self._due_s and not self.paused:
            self._due_s = at_s
            self._timeline.at(at_s, self._ring)

    def set_paused(self, paused: bool) -> None:
        if paused == self.paused:
            return
        self.paused = paused
        self._due_s = math.inf
        if not paused:
            self.inbox.overflow()
            self.wake(self._timeline.now_s)

    def gather(self) -> tuple[float, list[Input]]:
        """The time by the station's clock, and all that has happened since its last step."""
        true_s = self._timeline.now_s
        now_s = self.clock.local_s(true_s)
        if true_s >= self._timer[0]:
            now_s = max(now_s, self._timer[1])  # rounding must not wake it a hair early
        inputs: list[Input] = [*self.inbox.take(true_s), *self._synced]
        self._synced.clear()
        if self._microphone is not None and (capture := self._microphone.read(now_s)) is not None:
            inputs.append(capture)
        return now_s, inputs

    def sleep(self, stepped_s: float) -> None:
        until_s = min(max(self.station.wake_at_s, stepped_s + _SHORTEST_SLEEP_S), stepped_s + LONGEST_SLEEP_S)
        self._timer = (self.clock.true_s(until_s), until_s)
        self.wake(min(self._timer[0], self.inbox.rings_at_s()))

    def sleep_anew(self, now_s: float) -> None:
        """For when the station has changed its `wake_at_s` between two steps. A step for another reason still comes."""
        if self._due_s >= self._timer[0]:
            self._due_s = math.inf
        self.sleep(now_s)

    def _ring(self) -> None:
        if self._due_s <= self._timeline.now_s:
            self._due_s = math.inf
            self._on_due()
