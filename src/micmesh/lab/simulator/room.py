"""A world with all that a run has: nodes, a gateway, an archive and a client. It still needs no folder."""

import math
from collections.abc import Callable
from functools import partial

from micmesh.devices.protocols import Microphone
from micmesh.events import Event
from micmesh.gateway.core import Gateway
from micmesh.gateway.versions import as_sent
from micmesh.lab.emulation.clocks import Clock
from micmesh.lab.emulation.equipment import CLOSING_S, Boot
from micmesh.lab.scenario import Room, Scenario
from micmesh.lab.simulator.clear_client import VirtualClearClient
from micmesh.lab.simulator.client import VirtualClient
from micmesh.lab.simulator.hosting import HostedGateway, VirtualArchive, ledger_on
from micmesh.lab.simulator.world import STARTED_AT, World
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Station

_CLIENT_DELAY_S = 0.001


class VirtualRoom:
    def __init__(
        self,
        scenario: Scenario,
        room: Room,
        make_node: Callable[[Boot], Station],
        make_microphone: Callable[[int, Clock], Microphone] | None,
        receive: Callable[[Event, float], None],
    ) -> None:
        """`receive` gets what the client does, with the Unix time of receipt."""
        self.world = World(scenario, room, self._make_station, make_microphone)
        self.archive = VirtualArchive(self.world, scenario)
        self._gateways: dict[int, HostedGateway] = {}  # by process
        self._has_standby = room.standby_gateway
        self._name = room.name
        self._duration_s = scenario.duration_s
        self._stops_at_s = scenario.duration_s + CLOSING_S
        self._make_node = make_node
        self._receive = receive
        self._client = VirtualClient(self._hear)
        self._clear_client: VirtualClearClient | None = None
        self._knows_of_no_erasure = False

    def record_clear(self, receive: Callable[[Event, float], None]) -> None:
        """Adds a client of the clear signal. Call it before the world runs."""
        self._clear_client = VirtualClearClient(self.world, partial(self._deliver, receive))

    def order_the_saved(self) -> None:
        """As the live API does. Otherwise a rescued frame's `saved` comes as soon as the gateway says it."""
        self._client.is_rescuing = lambda: bool(self.gateway and self.gateway.core.most_inherited())

    def tell_of_no_erasure(self) -> None:
        """As a real run's proxy tells each gateway at its start. Otherwise only the archive can."""
        self._knows_of_no_erasure = True

    @property
    def gateway(self) -> HostedGateway | None:
        """The one that leads, or led last."""
        return self._gateways.get(self.world.faults.observer.gateway)

    def run(self) -> None:
        """To the end of the sound, and on until every stream has ended and is saved, or nothing more comes."""
        self.world.run_until(self._duration_s)
        while self.world.now_s < self._stops_at_s and not (self.gateway and self.gateway.core.finished):
            self.world.run_until(self.world.now_s + 0.1)

    def _make_station(self, boot: Boot) -> Station:
        if boot.me < GATEWAY_ID:
            return self._make_node(boot)
        ledger = ledger_on(self.world.disks[boot.me], self.world)
        core = Gateway(self._name, boot.key, boot.random, boot.files, ledger, self._has_standby)
        if self._knows_of_no_erasure:
            core.listening.doubted_until_s = -math.inf
        if self._clear_client:
            self._clear_client.ask(core.clear)
        core.close(STARTED_AT + self._duration_s)
        hosted = self._gateways[boot.me] = HostedGateway(
            core, boot.me, self._name, self.world, self.archive.memory, self._client
        )
        return hosted

    def _hear(self, event: Event) -> None:
        self._stops_at_s = max(self._stops_at_s, self.world.now_s + CLOSING_S)
        self.world.faults.observer.see_event(event)
        self._deliver(self._receive, event)
        if self._clear_client:
            leader = max((hosted.core for hosted in self._gateways.values()), key=lambda core: core.term)
            self._clear_client.hear(event, leader.clear)

    def _deliver(self, receive: Callable[[Event, float], None], event: Event) -> None:
        now = STARTED_AT + self.world.now_s
        receive(as_sent(event, now), now + _CLIENT_DELAY_S)
