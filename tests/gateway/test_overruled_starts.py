"""A start that was taken beyond a split must not undo a later stop that the nodes have confirmed."""

from random import Random
from typing import Any
from unittest.mock import Mock

import pytest

from micmesh.gateway.orders import Orders
from micmesh.orders.ledger import Ledger
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import ListeningRequest
from micmesh.protocol.plan import GATEWAY_ID
from tests.gateway.staff import Staff
from tests.life.nodes import Node, Radio

_STEP_S = 0.1


class Side(Staff):
    """A proxy and a gateway."""

    def __init__(self, room: "Room", name: str, boot: int) -> None:
        super().__init__(lambda: room.now_s, lambda: room.now_s, name)
        self.radio: Any = Radio(boot=boot)
        self.orders = Orders(Ledger(lambda: room.now_s), self.radio, Mock(locked=True, began_at_s=0.0))
        self.reached = [self.orders]
        self._room = room

    def _gateways(self):
        now_s = self._room.now_s
        return [(it, now_s, lambda telling, it=it: it.answer(telling, now_s)) for it in self.reached]


class Room:
    """It has been muted, and then split. The node is on the near side."""

    def __init__(self) -> None:
        self.now_s, self.node, self.requests = 100.0, Node(0, Random(0)), 0
        self.near, self.far = near, far = Side(self, "near", 1), Side(self, "far", 2)
        near.orders.lead(5, 0, self.now_s)
        near.reached.append(far.orders)
        near.open()
        assert self.listens_with(near)
        near.mute()
        near.reached.pop()
        self.listens_with(near)

    def listens_with(self, side: Side) -> bool:
        """Whether it does at any moment of the 5 s in which it hears only that side's gateway."""
        has_listened = False
        for step in range(round(5 / _STEP_S)):
            self.now_s += _STEP_S
            for it in (self.near, self.far):
                if step % 10 == 0:
                    it.tell()
                it.orders.follow(self.now_s)
                it.orders.announcer.step(self.now_s)
            (self.far if side is self.near else self.near).radio.flush()
            while sent := side.radio.flush():
                for message in sent:
                    self.node.gate.receive(Heard(GATEWAY_ID, message, self.now_s))
                    has_listened |= self.node.gate.is_open(self.now_s)
                for message in self.node.radio.flush():
                    self.requests += isinstance(message, ListeningRequest)
                    side.orders.announcer.receive(Heard(0, message, self.now_s))
        return has_listened


@pytest.mark.parametrize("far_term", [0, 3, 9], ids=["a standby", "an earlier leader", "a later leader"])
@pytest.mark.parametrize("stop", ["mute", "close", None])
def test_a_node_obeys_an_unmute_from_beyond_a_split_unless_it_has_been_stopped_since(far_term, stop) -> None:
    room = Room()
    if far_term:
        room.far.orders.lead(far_term, 0, room.now_s)
    room.far.unmute()
    room.listens_with(room.near)
    if stop:
        getattr(room.near, stop)()
    assert not room.listens_with(room.near) and not room.near.orders.announcer.unmuted_nodes().get(0)
    assert room.listens_with(room.far) == (stop is None)


@pytest.mark.parametrize("stop", ["mute", "close"])
def test_an_earlier_stop_that_only_the_node_has_does_not_mute_the_next_meeting(stop) -> None:
    room = Room()
    getattr(room.near, stop)()
    room.listens_with(room.near)
    room.far.close()
    room.far.open()
    assert room.listens_with(room.far) and room.far.meeting.state == "open"


@pytest.mark.xfail(strict=True, reason="HO5: a node's stop has no age, so it holds back only its own meeting")
def test_an_opening_that_a_standby_holds_does_not_undo_a_later_mute() -> None:
    room = Room()
    room.far.open()
    room.listens_with(room.near)
    room.near.mute()
    room.listens_with(room.near)
    assert not room.listens_with(room.far)


@pytest.mark.xfail(strict=True, reason="HO5: a node keeps its last stop only in memory")
def test_an_unmute_that_a_standby_holds_does_not_undo_a_later_close_though_the_node_restarts() -> None:
    room = Room()
    room.far.unmute()
    room.listens_with(room.near)
    room.near.close()
    room.listens_with(room.near)
    room.node = Node(0, Random(1))
    assert not room.listens_with(room.far)


def test_an_unmute_by_the_leader_that_muted_costs_no_request() -> None:
    requests = (room := Room()).requests
    room.near.unmute()
    assert room.listens_with(room.near) and room.requests == requests
