"""A link whose messages a test can read, with no radio and no room time."""

from random import Random

from micmesh.lab.emulation.keys import LabKeys
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Message

keys_of = LabKeys(bytes(32), "aspen", 100).of


class BareLink(Link):
    def __init__(self, me: int) -> None:
        super().__init__(me, keys_of(me), Random(me))
        self._said: list[tuple[int, Message]] = []

    def send(self, topic: int, message: Message) -> None:
        self._said.append((topic, message))

    def said(self) -> list[tuple[int, Message]]:
        """Each topic and message since the last call."""
        said, self._said = self._said, []
        return said
