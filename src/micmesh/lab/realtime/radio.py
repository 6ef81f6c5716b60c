"""A station's radio in the lab: two UDP sockets to the room's relay, of which only one wakes the station.

Datagrams carry their true send and arrival times, so how late the host runs a process never shows in a stamp.
"""

from msgspec.msgpack import encode

from micmesh.lab.emulation.equipment import ClockModel
from micmesh.lab.realtime._inbox import SocketRadio
from micmesh.lab.realtime.labtime import RunTime
from micmesh.lab.realtime.wire import Port, RelayContact
from micmesh.protocol.station import Arrival, Tune


class LabRadio:
    def __init__(
        self, me: int, contact: RelayContact, run_time: RunTime, clock_model: ClockModel, buffer_bytes: int
    ) -> None:
        self._bell, self._quiet = (Port(contact, buffer_bytes).socket for _ in range(2))
        inbox = self._bell.fileno(), self._quiet.fileno(), contact.mark, Arrival
        clocks = run_time.now_s, clock_model.local_s, clock_model.true_s
        self._native = SocketRadio(inbox, me, self._quiet.getsockname()[1], contact.address, *clocks)
        self.receive, self.send, self.rest = self._native.receive, self._native.send, self._native.rest

    def fileno(self) -> int:
        return self._bell.fileno()

    def tune(self, tune: Tune) -> None:
        self._native.listen(encode(tune.lazy) + encode(tune.urgent), tune.patience_s)
