"""A whole room on virtual time with stubbed sound, to be driven step by step. Hours of it take minutes."""

import math
from contextlib import ExitStack
from typing import Any

from micmesh.events import Event, Frame
from micmesh.gateway.core import Gateway
from micmesh.lab.emulation.equipment import Boot
from micmesh.lab.emulation.faults import InjectedFault
from micmesh.lab.fuzz.stubs import ScriptedTalker, ZigzagMicrophone, stubbed_sound
from micmesh.lab.scenario import Fault, Radio, Room, Scenario, Wifi
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from micmesh.protocol.station import Effect, Note


class StubbedRoom(ExitStack):
    """Use it in a `with` block. `frames` and `notices` are what a client got, with the Unix time of receipt."""

    def __init__(
        self,
        nodes: int = 6,
        talkers: int = 2,
        seed: int = 1,
        # `standby_gateway` is off, as in a scenario, whose comment says what it gains and when (journal/live-path.md).
        standby_gateway: bool = False,
        loss: float = 0.02,
        wifi: Wifi | None = None,
        **room_keys: Any,
    ) -> None:
        super().__init__()
        self.frames: list[tuple[Frame, float]] = []
        self.notices: list[tuple[Event, float]] = []
        self.terms_of_twins: set[int] = set()  # that a gateway began as the last leader's twin
        room = Room(name="stubbed", nodes=nodes, standby_gateway=standby_gateway, **room_keys)
        scenario = Scenario(seed=seed, duration_s=10**6, radio=Radio(loss=loss, wifi=wifi), room_tables=(room,))
        self._room = VirtualRoom(scenario, room, _make_node, ZigzagMicrophone, self._receive)
        self.world, self._name = self._room.world, room.name
        self.cast = [ScriptedTalker(-math.inf, math.inf, math.inf)] * talkers
        self.world.cpu_s = self.enter_context(stubbed_sound(self.cast, lambda: self.world.now_s)).read_s
        self.world.before_effect.append(self._note_a_twin)
        self.world.run_until(0)

    @property
    def now(self) -> float:
        return STARTED_AT + self.world.now_s

    @property
    def gateway(self) -> Gateway:
        assert self._room.gateway
        return self._room.gateway.core

    def node(self, number: int) -> Node:
        station = self.world.processes[number].station
        assert isinstance(station, Node)
        return station

    def archived(self) -> list[Event]:
        return [event for page in self._room.archive.memory.history(self._name) for event in page.events]

    def run(self, for_s: float) -> None:
        self.world.run_until(self.world.now_s + for_s)

    def strike(self, **fault: Any) -> InjectedFault:
        return self.world.strike(
            Fault(**fault), self._room.archive.faults if fault.get("target") == "archive" else None
        )

    def recovery_s(self, since: float) -> float:
        """From a Unix time to the first full second of frames that are all on time and not degraded."""
        good_from = covered_to = since
        for frame in sorted((it for it, _ in self.frames if it.captured_at > since), key=lambda it: it.captured_at):
            if frame.captured_at - covered_to > 0.2:
                good_from = frame.captured_at
            if frame.captured_at - good_from >= 1:
                return good_from - since
            covered_to = frame.captured_at
            good_from = covered_to if frame.degraded or frame.late else good_from
        return math.inf

    def _note_a_twin(self, _: int, effect: Effect) -> None:
        if isinstance(effect, Note) and effect.kind == "twin":
            self.terms_of_twins.add(self.gateway.term)

    def _receive(self, event: Event, at: float) -> None:
        if isinstance(event, Frame):
            self.frames.append((event, at))
        else:
            self.notices.append((event, at))


def _make_node(boot: Boot) -> Node:
    return Node(boot.me, boot.key, boot.random, NodeSettings(), boot.files, boot.hardware)
