"""All that a room's gateway decides, with no I/O. Its clock is Unix time, and it needs no disk."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from random import Random

from micmesh.archive.log import NoAnswer, Offer, Tip
from micmesh.events import Event
from micmesh.mesh.link import Heard, Link
from micmesh.mesh.station import Effect, Input


@dataclass(slots=True)
class Outbox:
    events: list[Event] = field(default_factory=list)
    offer: Offer | None = None


class Gateway:
    """A `Station` with two more devices. After each step its host calls `collect`, publishes the events in order,
    takes the offer to the archive, and hands the answer to `answered` before stepping it again."""

    def __init__(self, room: str, key: bytes, random: Random) -> None:
        self.wake_at_s = -math.inf
        self.caught_up = False
        self.finished = False
        self.deposed = False
        self.observers: list[Callable[[Heard], None]] = []
        self.link = Link(1023, key, random)

    def step(self, now_s: float, inputs: Sequence[Input]) -> list[Effect]:
        self.wake_at_s = now_s + 1
        return self.link.flush()

    def collect(self) -> Outbox:
        return Outbox()

    def answered(self, answer: Tip | NoAnswer) -> None:
        self.wake_at_s = -math.inf

    def close(self, at_s: float) -> None:
        self.finished = True
