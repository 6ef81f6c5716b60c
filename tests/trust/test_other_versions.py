"""A station that is over one version away is named, and is neither heard nor counted as muted."""

from random import Random

import pytest

from micmesh.lab.emulation.equipment import STANDBY_SEAT
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.link import VERSION, Link
from micmesh.protocol.messages import DateRequest, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Arrival
from micmesh.web.alarms import Alarm
from tests.gateway.staff import listening_from_boot
from tests.protocol.bare_link import keys_of
from tests.trust.watched_room import WatchedRoom

pytestmark = pytest.mark.virtual

# Release 0.3.1 sealed it: node 1's confirmation of a mute.
OLD_DATAGRAM = bytes.fromhex("040191b7582265b1f500000001006227915c8372f67e23adb084ba944b27602a04d4531970")


def test_a_datagram_of_the_last_release_names_its_node_and_is_not_read() -> None:
    link = Link(GATEWAY_ID, keys_of(GATEWAY_ID), Random(0))
    assert link.open(Arrival(OLD_DATAGRAM, 0)) is None and link.other_versions == {1: 0}


def test_no_member_can_have_another_named() -> None:
    link, liar = Link(GATEWAY_ID, keys_of(GATEWAY_ID), Random(0)), Link(1, keys_of(2), Random(1))
    liar.version = 0
    liar.send(inbox_topic(GATEWAY_ID), DateRequest(1))
    assert link.open(Arrival(liar.flush()[0].datagram, 0)) is None and not link.other_versions


@pytest.mark.slow
@pytest.mark.parametrize(
    ("others", "version"), [((3,), 0), ((0, 1, 2), 0), ((0, 1, 2, 3, 4, 5), 0), ((3,), VERSION + 2)]
)
def test_nodes_of_another_version_are_named_and_confirm_no_mute(others: tuple[int, ...], version: int) -> None:
    with WatchedRoom(nodes=6, talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(2)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(1.001)
        for node in others:
            room.node(node).link.version = version
        room.run(14)
        troubles = dict(zip(room.status.alarms, room.status.troubles, strict=True))
        assert {it for it in range(6) if f"node {it} " in troubles["other_version"]} == {*others}
        assert ("newer" if version else "older") in troubles["other_version"] and "forgery" not in troubles
        lately = room.frames_since(room.now - 2)
        assert bool(lately) == (len(others) < 6) and all({*others}.isdisjoint(it.nodes) for it in lately)

        staff.mute()
        for member in room.gateway.listening.members:
            room.gateway.listening.off.mark(member)
        room.run(2)
        assert room.gateway.listening.unmuted_nodes().keys() == {*others}

        for node in others:
            room.node(node).link.version = VERSION
        room.run(10)
        assert "other_version" not in room.status.alarms and not room.gateway.listening.unmuted_nodes()


def test_a_standby_names_a_leader_of_another_version() -> None:
    with StubbedRoom(talkers=1, standby_gateway=True) as room:
        room.run(3)
        standby = room.world.processes[GATEWAY_ID + STANDBY_SEAT - room.world.faults.observer.gateway].station.core
        leader, standby.link.version = room.gateway, VERSION + 2
        room.run(6)
        assert (
            room.gateway is leader
            and "another gateway is older" in standby.alarms.current(room.now)[Alarm.OTHER_VERSION]
        )
