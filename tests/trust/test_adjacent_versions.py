"""Stations that are one version apart work together. `benchmarks/rolling_upgrade.py` shows it with a real build."""

from itertools import product
from random import Random
from typing import Any
from unittest.mock import patch

import pytest
from msgspec.structs import astuple

from micmesh.gateway.stamps import listening_stamp, stamp_of
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.link import VERSION, Link
from micmesh.protocol.messages import (
    DateRequest,
    Frame,
    FrameRecord,
    Frontier,
    ListeningState,
    Message,
    Progress,
    ReplicaSet,
    Topic,
    inbox_topic,
)
from micmesh.protocol.messages.wire import Wire
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Arrival
from micmesh.web.alarms import Alarm
from tests.gateway.staff import listening_from_boot
from tests.gateway.test_twins import assert_all_is_saved, late_since, paired_room, twin_of
from tests.protocol.bare_link import keys_of

pytestmark = pytest.mark.virtual

_START = Link.__init__


class LongerFrame(Frame, frozen=True, tag=Frame.__struct_config__.tag):
    novelty: str = "of the next version"


class Novelty(Wire, frozen=True, tag=9999):
    """A kind of message that this version does not know."""


def upgrade(link: Link) -> None:
    send = link.send

    def send_as_the_next_version(topic: int, message: Message) -> None:
        if isinstance(message, ReplicaSet):
            send(Topic.NEWS, Novelty())
        send(topic, LongerFrame(*astuple(message)) if isinstance(message, Frame) else message)

    link.version, link.send = VERSION + 1, send_as_the_next_version


def start_as_the_next_version(link: Link, *arguments: Any) -> None:
    _START(link, *arguments)
    upgrade(link)


@pytest.mark.parametrize(("sender", "receiver"), [*product([3, 4, 5, 6], repeat=2)])
def test_from_version_4_on_a_link_hears_the_adjacent_ones_and_names_the_others(sender: int, receiver: int) -> None:
    node, gateway = Link(1, keys_of(1), Random(1)), Link(GATEWAY_ID, keys_of(GATEWAY_ID), Random(0))
    node.version, gateway.version = sender, receiver
    node.send(inbox_topic(GATEWAY_ID), DateRequest(1))
    arrival = Arrival(node.flush()[0].datagram, 0)
    is_heard = sender == receiver or {sender, receiver} in ({4, 5}, {5, 6})
    assert (gateway.open(arrival) is not None) == is_heard
    assert gateway.other_versions == ({} if is_heard else {1: sender})
    assert gateway.open(arrival) is None


def test_stamps_are_those_that_the_version_before_checks() -> None:
    """Once a version is released, these must not change: see docs/internals/versions.md."""
    keys = keys_of(GATEWAY_ID)
    record = FrameRecord("1-a-x", 2, 3, 4, 5, (5,), (), False, 6.0, 7.0, b"digest", b"coded")
    announcement = ReplicaSet(1, 2, (3,), progress=Progress(frontiers=(Frontier("1-a-x", 2, 3, 4.0, 5),)))
    stamps = stamp_of(record, keys), stamp_of(announcement, keys), listening_stamp(ListeningState(), keys)
    assert [stamp.hex() for stamp in stamps] == ["e34c5da5", "3d277422", "21b83553"]


@pytest.mark.slow
def test_no_frame_is_late_while_each_station_is_replaced_by_the_next_version_in_turn() -> None:
    with paired_room() as (room, causes), patch.object(Link, "__init__", start_as_the_next_version):
        began_at = room.now
        for target in (0, 1, 2, "standby", 3, "gateway", 4, 5):
            room.strike(do="restart", target=target, for_s=0.5)
            room.run(4)
            assert Alarm.OTHER_VERSION not in room.gateway.alarms.current(room.now)
        links = [room.gateway.link, twin_of(room).link, *(room.node(node).link for node in range(6))]
        assert {link.version for link in links} == {VERSION + 1}
        assert causes == ["handed over"] and not late_since(room, began_at)
        assert room.recovery_s(room.now - 2) < 0.5
        assert_all_is_saved(room, room.now - 2)


@pytest.mark.slow
def test_nodes_of_both_versions_obey_a_mute() -> None:
    with StubbedRoom() as room:
        staff = listening_from_boot(room)
        for node in range(3):
            upgrade(room.node(node).link)
        room.run(3)
        assert any(frame.reference < 3 for frame, _ in room.frames)
        staff.mute()
        muted_at = room.now
        room.run(2)
        assert not room.gateway.listening.unmuted_nodes()
        assert max(frame.captured_at for frame, _ in room.frames) < muted_at
