"""A late stream does not wait for a node that lives on with no sound, or it would never catch up."""

from unittest.mock import MagicMock

from micmesh.gateway.playout.backfill import Backfill
from micmesh.gateway.receive_buffer import ReceiveBuffer
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Sketches


def test_a_better_node_is_waited_for_only_as_far_as_its_sound_goes():
    received, budget = ReceiveBuffer(), MagicMock(is_jammed=False)
    backfill = Backfill(MagicMock(received=received, budget=budget))

    def chosen(slot):
        received.slots[slot].signals[2] = b"signal"
        return backfill.best_to_be_had(slot, [1, 2], [1], 10.0)

    received.receive(Heard(1, Sketches(100, (), None, 0, 0), 10.0))
    assert (chosen(90), chosen(110)) == (None, 2)
    received.receive(Heard(1, Sketches(120, (b"sketch",), None, 0, 0), 10.0))
    assert chosen(110) is None
