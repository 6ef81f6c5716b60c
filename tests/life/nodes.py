"""A room's nodes, of which only the real listening gates and one keeper's real log take part."""

from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any

from micmesh.lab.emulation.keys import LabKeys
from micmesh.node.listening import ListeningGate
from micmesh.orders.spans import Moment, Moments
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Erase, Message
from micmesh.protocol.plan import GATEWAY_ID
from tests.life.keeper import Keeper
from tests.life.machines import ROOM, Machines

EVERY_NODE = range(4)


@dataclass
class Radio:
    """Stands for a `Link`."""

    me: int = GATEWAY_ID
    boot: int = 0
    sent: list[Message] = field(default_factory=list)
    keys = LabKeys(bytes(32), ROOM, len(EVERY_NODE)).of(GATEWAY_ID)

    def send(self, _: int, message: Message) -> None:
        self.sent.append(message)

    def emit(self, _: object) -> None:
        """Nobody reads the notes."""

    def flush(self) -> list[Message]:
        sent, self.sent = self.sent, []
        return sent


class Node:
    """Its clock is the true time."""

    def __init__(self, number: int, random: Random) -> None:
        self.radio: Any = Radio(number)
        self.erased: list[Moment] = []  # from its spool, since somebody last looked
        self.gate = ListeningGate(self.radio, random, False, lambda *it: self.erased.append(it), lambda: None)


class Nodes:
    def __init__(self, machines: Machines, random: Random) -> None:
        self.has_one_off = False  # it confirms no stop, and keeps back what a dead gateway left with it
        self.keeper = Keeper()
        self._machines, self._new = machines, partial(Node, random=random)
        self.boot()

    def boot(self) -> None:
        """They forget all but what is on their disks."""
        self.on_since_s, self._each = self._machines.true_s, [*map(self._new, EVERY_NODE)]
        self.keeper.boot()

    def among(self, numbers: range) -> list[Node]:
        return [self._each[it] for it in numbers if it or not self.has_one_off]

    def hear(self, numbers: range, message: Message) -> None:
        """From a gateway."""
        now_s = self._machines.true_s
        if isinstance(message, Erase) and not self.has_one_off:
            self.keeper.hear(message)
        for node in self.among(numbers):
            node.gate.receive(Heard(GATEWAY_ID, message, now_s))
            if isinstance(message, Erase):
                node.erased += Moments(
                    (now_s + it[0] - message.unix_now, now_s + it[1] - message.unix_now) for it in message.sound
                )
