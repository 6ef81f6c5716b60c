"""While all is calm, nodes seldom review their roles, and a room is no slower for that to replace its leaders."""

from collections import Counter
from unittest.mock import patch

import pytest

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.node import Node
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Topic
from micmesh.protocol.plan import GATEWAY_ID

pytestmark = pytest.mark.virtual


def calm_reviews(room, windows=4):
    """Each node's, fewest first, in the first 4 s without news. Loss can make the gateway send some."""
    topics = []
    room.world.before_effect.append(lambda _, effect: topics.append(getattr(effect, "topic", None)))
    for _ in range(windows):
        topics.clear()
        room.run(0.5)
        with patch.object(Node, "_review", autospec=True, side_effect=Node._review) as review:
            room.run(4)
        if Topic.NEWS not in topics:
            return sorted(Counter(call.args[0] for call in review.call_args_list).values())
    raise AssertionError("every window had news")


@pytest.mark.slow
@pytest.mark.parametrize("have_clocks_learned", [False, True])
def test_a_large_room_whose_nodes_sleep_for_long_replaces_its_coordinator_and_master_in_time(have_clocks_learned):
    with StubbedRoom(nodes=44, talkers=1) as room:
        room.run(26 if have_clocks_learned else 11)
        reviews = calm_reviews(room)
        assert reviews[0] >= 3 - room.node(1)._time.has_learned and reviews[8] <= 5 and reviews[33] <= 10
        assert reviews[20] <= 5 or not have_clocks_learned
        dead = {room.node(0)._plans.newest.coordinator, room.node(0)._time.master}
        living = [room.node(it) for it in range(44) if it not in dead]
        generations = [it._time.generation for it in living]
        for node in dead:
            room.strike(do="kill", target=node)
        room.run(2)
        assert len({it._plans.newest.coordinator for it in living} | dead) == len(dead) + 1
        assert not any(it._plans.newest.coordinator in dead for it in living)
        room.run(3)
        (master,) = {it._time.master for it in living}
        assert master not in dead and generations == [it._time.generation for it in living]


@pytest.mark.slow
def test_a_calm_room_that_loses_no_datagram_has_no_news_and_dozes_in_every_window():
    with StubbedRoom(nodes=44, talkers=1, loss=0) as room:
        room.run(16)  # until the plan stops changing
        for _ in range(4):
            reviews = calm_reviews(room, windows=1)
            assert reviews[0] >= 3 - room.node(1)._time.has_learned and reviews[8] <= 5 and reviews[33] <= 10


@pytest.mark.slow
def test_a_calm_node_lends_its_routine_right_after_an_announcement():
    with StubbedRoom(nodes=10, talkers=1, loss=0) as room:
        room.run(14)
        calm = [it for it in range(10) if room.node(it)._is_calm and room.node(it)._time.only_follows]
        assert calm
        for number in calm:
            node, now_s = room.node(number), room.world.processes[number].clock.local_s(room.world.now_s)
            node._receive(Heard(GATEWAY_ID, node._keeper._witness.replica_set, now_s))
            node.step(now_s, [])
            assert node.lend_routine(now_s)
