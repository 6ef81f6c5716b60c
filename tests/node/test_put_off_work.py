"""A node that puts work off loses no sound by that, and keeps none that it was told to erase."""

import math
from collections import defaultdict
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.coordinator.load_shedding import LoadShedder
from micmesh.node.node import Node
from micmesh.node.sender import sketcher
from micmesh.protocol.grouping import Limits
from micmesh.protocol.station import Capture


@pytest.mark.slow
def test_every_frame_from_before_a_cards_overrun_can_be_fetched():
    """Keepers that send no signal are woken more often than they cut their sound."""
    step, random, breaks = Node.step, Random(0), defaultdict(list)

    def overrunning(node, now_s, inputs):
        capture = next((it for it in inputs if isinstance(it, Capture) and it.samples.shape[1] > 1), None)
        if capture and capture.first_sample > max(breaks[node], default=0) + 12 * BLOCK and random.random() < 0.4:
            breaks[node].append(capture.first_sample)
            inputs = [Capture(it.first_sample + 1, it.samples[:, 1:]) if it is capture else it for it in inputs]
        return step(node, now_s, inputs)

    with patch.object(LoadShedder, "limits", Limits(senders=2)), StubbedRoom(nodes=8, talkers=1, loss=0) as room:
        room.run(3)
        with patch.object(Node, "step", overrunning):
            room.run(10)
        frames = [
            node._capture.replay(int(node._time.room_s(at / RATE_HZ) / SLOT_S - earlier))
            for node in breaks
            for at in breaks[node]
            for earlier in range(2, 7)
        ]
        assert len(frames) > 200 and sum(it is None for it in frames) == 0


def test_erased_sound_is_not_sketched_afterwards():
    with StubbedRoom(nodes=3, talkers=1, loss=0) as room:
        room.run(3)
        node = max(map(room.node, range(3)), key=lambda it: len(it._sketcher._blocks))
        assert (waiting := [*node._sketcher._blocks])
        node._erase(-math.inf, math.inf)
        with patch.object(sketcher, "sketch", wraps=sketcher.sketch) as sketch:
            room.run(1)
        assert (sketched := [block for call in sketch.call_args_list for block in call.args[0]])
        assert not any(np.array_equal(one, other) for one in sketched for other in waiting)
