"""An unmute may reach only a standby, if its leader dies just then. The room must be recorded all the same."""

from random import Random

import pytest

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Listening, ListeningRequest, ListeningState
from micmesh.protocol.plan import GATEWAY_ID
from tests.gateway.staff import listening_from_boot
from tests.gateway.test_split_rooms import standby_seat, with_a_proxy_on_each_side
from tests.life.nodes import Node

pytestmark = pytest.mark.virtual


@pytest.mark.slow
@pytest.mark.parametrize("was_muted", [False, True])
def test_what_is_said_while_a_standby_waits_is_fetched_later(was_muted: bool) -> None:
    with StubbedRoom(nodes=7, talkers=1, standby_gateway=True) as room:
        staff = listening_from_boot(room)
        room.run(3)
        with with_a_proxy_on_each_side():
            room.strike(do="kill", target="gateway")
            room.strike(do="kill", target="any", count=4, for_s=20)
            for order in (staff.mute, staff.unmute):
                room.run(2)
                if was_muted:
                    order()
            said_at = room.now + 8
            room.run(15)
            assert not room.world.processes[standby_seat(room)].station.core.leads, "it hears three of seven nodes"
            room.run(1)
        room.run(20)
        assert any(abs(frame.captured_at - said_at) < 0.1 and not frame.lost for frame, _ in room.frames)


@pytest.mark.parametrize("heard_the_mute", [True, False])
def test_a_standbys_start_lets_no_sound_of_the_mute_in_and_erases_nothing(heard_the_mute: bool) -> None:
    node = Node(0, Random(0))

    def order(state: ListeningState, at_s: float) -> None:
        node.gate.receive(Heard(GATEWAY_ID, Listening(state, at_s), at_s))
        for it in (it for it in node.radio.flush() if isinstance(it, ListeningRequest)):
            node.gate.receive(Heard(GATEWAY_ID, Listening(state, at_s, answers=it.challenge), at_s))

    order(ListeningState(1, "la", "m", 100.0, term=1), 100.0)
    if heard_the_mute:
        order(ListeningState(1, "la", "m", stop=110.0), 110.0)
        node.erased.clear()
    order(ListeningState(2, "lb", "m"), 120.0)
    assert node.gate.listens_since_s == (120 if heard_the_mute else 100) and not node.erased
    order(ListeningState(2, "lb", "m", 120.0, earlier=((100.0, 110.0),), term=2), 130.0)
    assert node.erased == [(110, 120)] * (not heard_the_mute)
