"""A whole room with stubbed sound, and the status that its gateway would serve."""

from micmesh.events import Event, Frame
from micmesh.gateway.api.monitor import Monitor
from micmesh.gateway.api.recent import Recent
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.scenario import Wifi
from micmesh.node.node import Node
from micmesh.protocol.plan import Plan
from micmesh.web.status import RoomStatus


class WatchedRoom(StubbedRoom):
    def __init__(self, nodes: int = 6, talkers: int = 1, wifi: Wifi | None = None) -> None:
        self._monitor: Monitor | None = None
        super().__init__(nodes, talkers, wifi=wifi)
        self.watch()

    def watch(self) -> None:
        """Again after each restart of the gateway."""
        self._recent = Recent("watched", self.gateway.orders.verdicts)
        self._recent.open(self.now)
        gateway = self.gateway
        self._monitor = Monitor("stubbed", gateway.link, self._recent, gateway.alarms, unsaved_of=gateway.unsaved_of)
        self._monitor.is_listening = lambda: gateway.listening.state.stop is None
        self.gateway.observers.append(self._monitor.receive)

    @property
    def status(self) -> RoomStatus:
        assert self._monitor
        return self._monitor.status(self.now)

    @property
    def plan(self) -> Plan:
        plan = self.node(min(self.world.processes))._plans.newest
        assert plan
        return plan

    def node(self, me: int) -> Node:
        node = self.world.processes[me].station
        assert isinstance(node, Node)
        return node

    def frames_since(self, since: float) -> list[Frame]:
        return [frame for frame, _ in self.frames if frame.captured_at > since]

    def _receive(self, event: Event, at: float) -> None:
        super()._receive(event, at)
        if self._monitor and isinstance(event, Frame):
            self._recent.extend([event], at)
        if self._monitor:
            self._monitor.count([event])
