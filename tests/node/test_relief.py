"""A few nodes and one talker, on virtual time: a head that cannot keep up does not leave the stream degraded."""

from functools import cache

import numpy as np
import pytest

from micmesh.common import Samples
from micmesh.events import Frame
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.scenario import parse
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.head.head import Head
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from tests.node.toy_room import ToyRoom


@cache
def sound() -> Samples:
    room = ToyRoom(20)
    room.talk(0, 20, (1, 1))
    return room.sound[np.argsort(-room.sound.std(axis=1))[:4]].astype(np.float32)


class _Sound:
    def recorded(self, node: int, start: int, stop: int) -> Samples:
        return sound()[node : node + 1].take(np.arange(start, stop), axis=1, mode="wrap")


def degraded_at_the_end() -> float:
    """The share of the last six seconds' frames."""
    scenario, frames = parse({"room": [{"nodes": 4, "talkers": 1}], "duration_s": 30}), list[Frame]()
    VirtualRoom(
        scenario,
        scenario.rooms[0],
        lambda boot: Node(boot.me, boot.key, boot.random, NodeSettings(), boot.files),
        lambda node, clock: SoundCard(LabMicrophone(_Sound(), node, clock, scenario.duration_s)),
        lambda event, _: frames.append(event) if isinstance(event, Frame) else None,
    ).run()
    return float(np.mean([it.degraded for it in frames if it.captured_at > STARTED_AT + scenario.duration_s - 6]))


def test_a_head_that_can_never_keep_up_is_relieved(monkeypatch: pytest.MonkeyPatch) -> None:
    def shed(head: Head, room_s: float) -> None:
        """The first node to be a head is late with every slot."""
        first.append(head._link.me)
        if head._link.me == first[0] and head._due_s is not None:
            head._due_s = 0.0
        really_shed(head, room_s)

    first, really_shed = list[int](), Head._shed
    monkeypatch.setattr(Head, "_shed", shed)
    assert degraded_at_the_end() < 0.1


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="C8: where no node has time, nothing can filter")
def test_a_room_whose_every_node_is_overloaded_is_not_left_degraded(monkeypatch: pytest.MonkeyPatch) -> None:
    def shed(head: Head, room_s: float) -> None:
        head._due_s = None if head._due_s is None else 0.0
        really_shed(head, room_s)

    really_shed = Head._shed
    monkeypatch.setattr(Head, "_shed", shed)
    assert degraded_at_the_end() < 0.1
