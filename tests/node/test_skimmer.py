"""A node that skims the gateway's announcements still knows the last one when that matters."""

from unittest.mock import patch

import pytest

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Takeover
from micmesh.protocol.plan import GATEWAY_ID
from tests.gateway.test_failover import leader_of


def skimmers(room):
    busy = {*leader_of(room).announcement.keepers, room.node(0)._plans.newest.coordinator}
    return [room.node(it) for it in range(8) if it not in busy]


@pytest.mark.slow
@pytest.mark.parametrize("at_s", [5.1, 5.6])
def test_every_node_ends_up_with_the_last_announcement_of_a_gateway_that_dies(at_s):
    with StubbedRoom(nodes=8, talkers=1, loss=0) as room:
        room.run(at_s - 3)
        witness = skimmers(room)[0]._keeper._witness
        with patch.object(witness, "accepts", wraps=witness.accepts) as read:
            room.run(3)
        assert 2 <= read.call_count <= 5
        room.strike(do="kill", target="gateway")
        room.run(1.2)
        assert len({room.node(it)._keeper._witness.replica_set for it in range(8)}) == 1


def test_a_node_opens_what_it_has_set_aside_before_it_answers_a_successor():
    with StubbedRoom(nodes=8, talkers=1, loss=0) as room:
        room.run(4)
        node = skimmers(room)[0]
        while not node._skimmer._set_aside and room.world.now_s < 8:
            room.run(0.05)
        before = node._keeper._witness.replica_set
        node._receive(Heard(GATEWAY_ID, Takeover(before.term + 1, b"", 0, (0, 0)), node._reviewed_at_s))
        assert node._keeper._witness.replica_set.number > before.number
