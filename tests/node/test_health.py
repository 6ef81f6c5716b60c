"""A microphone is judged by its own speech and floor, whatever the others do to their noise."""

import numpy as np
import pytest

from micmesh.common import RATE_HZ
from micmesh.lab.rooms.suppression import suppressed
from tests.node.toy_room import ToyRoom, new_tracker

LEFT, RIGHT = (1.0, 1.0), (3.0, 2.0)


def suppress(room, nodes):
    """The room's first half second has only noise."""
    for node in nodes:
        room.sound[node] = suppressed(room.sound[node], room.sound[node, : RATE_HZ // 2], 25)


@pytest.mark.slow
@pytest.mark.parametrize("suppressors", [[7], [0, 4, 7, 12, 15, 19]], ids=["one", "six"])
def test_suppressors_cost_no_talker_their_nearest_microphone(suppressors):
    room, tracker = ToyRoom(26), new_tracker()
    room.talk(1, 5, LEFT)
    room.talk(6, 10, RIGHT, voice=1)
    ordinary = [room.nearest(LEFT), room.nearest(RIGHT)][: len(suppressors)]
    suppress(room, suppressors)
    for second in range(26):  # into a silence that is longer than the rule's window
        room.feed(tracker, second, second + 1, lambda node, _: node in suppressors + ordinary)
        assert not tracker.faulty
    assert tracker.places


@pytest.mark.slow
def test_broken_microphones_among_suppressors_are_named_with_their_faults():
    room, tracker = ToyRoom(8), new_tracker()
    room.talk(1, 8, LEFT)
    loud = room.sound[6].std()
    room.sound[0] = 0
    room.sound[5] += np.random.default_rng(2).normal(0, loud / 2, len(room.sound[5]))
    room.sound[6] = room.sound[6].clip(-loud / 2, loud / 2)
    room.sound[7] += loud * np.sin(2 * np.pi * 100 / RATE_HZ * np.arange(len(room.sound[7])))
    suppress(room, range(8, 20))
    room.feed(tracker, 0, 8)
    assert tracker.faults == {0: "dead", 5: "noisy", 6: "clipping", 7: "noisy"}
