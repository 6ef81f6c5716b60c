"""A station's radio in the lab: two UDP sockets to the room's relay, of which only one wakes the station.

Datagrams carry their true send and arrival times, so how late the host runs a process never shows in a stamp.
"""

import math

from micmesh.lab.emulation.equipment import ClockModel
from micmesh.lab.realtime._inbox import SocketInbox
from micmesh.lab.realtime.labtime import RunTime
from micmesh.lab.realtime.wire import Port, RelayContact, Resting, Sent
from micmesh.protocol.station import Arrival, Send, Tune


class LabRadio:
    def __init__(
        self, me: int, contact: RelayContact, run_time: RunTime, clock_model: ClockModel, buffer_bytes: int
    ) -> None:
        self._me = me
        self._relay = contact.address
        self._run_time = run_time
        self._clock_model = clock_model
        self._bell = Port(contact, buffer_bytes)
        self._quiet = Port(contact, buffer_bytes)
        self._quiet_port: int = self._quiet.socket.getsockname()[1]
        self._tune = Tune(frozenset(), frozenset())
        self._told: tuple[float, Tune] | None = None
        self._outgoing: list[Sent | Resting] = []
        self._inbox = SocketInbox(self.fileno(), self._quiet.socket.fileno(), contact.mark, Arrival)
        self._received_at_s = -math.inf  # by the station's clock
        self._has_paused = False  # its last step asked for another at once
        self._rated_at_s, self._rate = -math.inf, 1.0

    def fileno(self) -> int:
        return self._bell.socket.fileno()

    def receive(self) -> list[Arrival]:
        now_s = self._run_time.now_s()
        local_s = self._received_at_s = self._clock_model.local_s(now_s)
        if now_s > self._rated_at_s + 1:  # over a second or so, a clock is straight to nanoseconds
            self._rated_at_s, self._rate = now_s, self._clock_model.local_s(now_s + 1) - local_s
        return self._inbox.take(now_s, local_s, self._rate, self._tune.patience_s)

    def send(self, send: Send) -> None:
        self._outgoing.append(Sent(self._me, self._run_time.now_s(), send.topic, send.datagram))

    def tune(self, tune: Tune) -> None:
        self._tune = tune

    def rest(self, until_s: float) -> float:
        is_pausing = until_s <= self._received_at_s and not self._has_paused  # it says more after its next step
        self._has_paused = until_s <= self._received_at_s
        if not is_pausing and self._told != (until_s, self._tune):
            self._told = (until_s, self._tune)
            listens_s = self._clock_model.true_s(until_s)
            if listens_s < self._inbox.taken_at_s + self._tune.patience_s:
                listens_s += self._tune.patience_s
            self._outgoing.append(Resting(self._me, listens_s, self._quiet_port, self._tune.lazy, self._tune.urgent))
        if self._outgoing:
            self._bell.send(self._outgoing, self._relay)
            self._outgoing.clear()
        rings_at_s = self._inbox.rings_at_s()
        return until_s if rings_at_s == math.inf else min(until_s, self._clock_model.local_s(rings_at_s))
