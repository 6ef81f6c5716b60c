"""Whole rooms on virtual time: what a bridge cannot prove is saved and withheld, or marked, or kept out of groups."""

import pytest

from micmesh.events import Gap
from micmesh.lab.fuzz import stubbed_room
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from micmesh.protocol.bridging import BridgeNotice
from tests.gateway.staff import SimulatedStaff
from tests.gateway.tracked_room import TrackedRoom
from tests.trust.watched_room import WatchedRoom

pytestmark = [pytest.mark.slow, pytest.mark.virtual]
PHONE, GIVEN_PHONE = NodeSettings(is_bridged=True), NodeSettings(is_bridged=True, card_delay_ms=0)
CARD, GIVEN_CARD = NodeSettings(), NodeSettings(card_delay_ms=0)


@pytest.fixture
def room_of(monkeypatch):
    def make(*settings, kind=StubbedRoom):
        def node(boot):
            return Node(boot.me, boot.key, boot.random, settings[boot.me], boot.files, boot.hardware)

        monkeypatch.setattr(stubbed_room, "_make_node", node)
        return kind(nodes=len(settings))

    return make


def doubt(room, number, from_s, until_s):
    """Has that node's bridge doubt a time, counted from the present. Returns it in Unix time."""
    node, gateway = room.node(number), room.gateway
    now_s = node._time.local_s(gateway.time.room_s(room.now))
    node.take_notice(BridgeNotice(None, unproved=((now_s + from_s, now_s + until_s),)), now_s)
    return room.now + from_s, room.now + until_s


def assert_only_its_frames_are_withheld(room, number, start, stop):
    """The archive gives a gap that is `unsure` for each frame that it has and withholds."""
    frames = [it for it, _ in room.frames]
    withheld = [it for it in frames if room.gateway.orders.verdicts.of(it.stream, it.captured_at)]
    sounding = (it for it in frames if it.audio and start < it.captured_at < stop - 0.1)
    its = [it for it in sounding if number in (*it.nodes, *it.borrowed)]
    assert len(its) > 10 * (stop - start) and all(it in withheld for it in its)
    assert all(start - 0.2 < it.captured_at < stop + 0.1 for it in withheld)
    assert {it.stream for it in withheld} == {it.stream for it in its}
    gaps = (it for it in room.archived() if isinstance(it, Gap) and it.unsure)
    assert {(it.stream, seq) for it in gaps for seq in range(it.first, it.last + 1)} == {
        (it.stream, it.seq) for it in withheld
    }


def test_frames_that_have_left_are_withheld_once_their_phone_is_in_doubt(room_of):
    with room_of(*[PHONE] * 6) as room:
        room.run(12)
        number = room.frames[-1][0].reference
        start, stop = doubt(room, number, -3, -1)
        room.run(4)
        assert_only_its_frames_are_withheld(room, number, start, stop)


@pytest.mark.parametrize("reboots", [False, True])
def test_so_are_those_that_a_later_gateway_fetches(room_of, reboots):
    with room_of(*[PHONE] * 6) as room:
        room.run(12)
        number = room.frames[-1][0].reference
        room.strike(do="kill", target="gateway", for_s=45)
        room.run(10)
        start, stop = doubt(room, number, -6, -3)
        room.run(5)
        if reboots:
            room.strike(do="kill", target=number, for_s=1)
        room.run(70)
        assert_only_its_frames_are_withheld(room, number, start, stop)


@pytest.mark.parametrize(
    ("settings", "is_unproved"), [(PHONE, True), (CARD, True), (GIVEN_PHONE, False), (GIVEN_CARD, False)]
)
def test_a_frames_date_is_unproved_unless_its_delay_was_given(room_of, settings, is_unproved):
    with room_of(*[settings] * 4) as room:
        room.run(8)
        assert {it.date_unproved for it, _ in room.frames} == {is_unproved}
        assert sum(not it.degraded for it, _ in room.frames) > len(room.frames) / 2


def used_in_the_last(room, seconds):
    recent = [it for it, _ in room.frames if it.captured_at > room.now - seconds]
    assert sum(not it.degraded for it in recent) > len(recent) / 2
    return {node for it in recent for node in (*it.nodes, *it.borrowed)}


@pytest.mark.parametrize(("phones", "used"), [(3, range(3, 8)), (4, range(4, 8)), (5, range(5))])
def test_of_phones_of_unknown_delay_and_other_nodes_only_the_larger_side_is_used(room_of, phones, used):
    with room_of(*[PHONE] * phones, *[CARD] * (8 - phones)) as room:
        room.run(10)
        assert used_in_the_last(room, 10) <= {*used}


def test_the_other_side_takes_over_if_that_one_goes(room_of):
    with room_of(*[PHONE] * 5, *[CARD] * 4) as room:
        room.run(8)
        for number in range(3):
            room.strike(do="kill", target=number)
        room.run(15)
        assert used_in_the_last(room, 4) <= {*range(5, 9)}


def test_phones_whose_delay_was_given_share_groups_with_other_nodes(room_of):
    with room_of(*[GIVEN_PHONE] * 3, *[GIVEN_CARD] * 3) as room:
        room.run(10)
        assert any(min(it.nodes) < 3 <= max(it.nodes) for it, _ in room.frames if it.nodes)


def test_the_room_track_is_saved_and_withheld_where_such_a_phone_is_its_source():
    with TrackedRoom(talkers=1) as room:
        room.run(10)
        number = room.served()[-1].node
        start, stop = doubt(room, number, -3, 2)
        room.run(5)
        room.close_and_save()
        saved, served = (
            [it for it in frames if it.node == number and start < it.captured_at < stop - 0.1]
            for frames in (room.on_disk(), room.served())
        )
        assert len({it.captured_at for it in saved}) > 30 and not served
        assert any(it.captured_at > stop for it in room.served())


@pytest.mark.parametrize(
    ("settings", "is_raised"), [((PHONE, CARD), True), ((PHONE, PHONE), False), ((GIVEN_PHONE, CARD), False)]
)
def test_an_alarm_says_that_one_side_is_not_used(room_of, settings, is_raised):
    with room_of(*settings * 3, kind=WatchedRoom) as room:
        room.run(3)
        assert ("microphones_unused" in room.status.alarms) == is_raised


@pytest.mark.parametrize(("stopped", "confirms"), [("", False), ("meeting", True), (None, True)])
def test_a_node_confirms_a_stop_once_its_bridge_has_stored_that_or_has_no_device_for_it(room_of, stopped, confirms):
    with room_of(*[PHONE] * 4) as room:
        room.run(3)
        (staff := SimulatedStaff(room.world)).open("meeting")
        room.run(2)
        room.node(0).take_notice(BridgeNotice(stopped), 0.0)
        staff.mute()
        room.run(2)
        assert {*room.gateway.orders.announcer.unmuted_nodes()} == (set() if confirms else {0})
