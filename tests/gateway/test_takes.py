"""Each stream is of the order under which its sound was recorded, whatever its gateway has missed or lost."""

import asyncio
import time
from pathlib import Path
from unittest.mock import patch

import aiohttp
import msgspec
import pytest

from micmesh.events import Frame, Talkers
from micmesh.gateway import process
from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.listening import ListeningGate
from micmesh.orders.facts import Voice
from micmesh.orders.ledger import Ledger
from micmesh.orders.takes import label_of, take_of
from micmesh.protocol.messages import ListeningReply
from micmesh.web.connections import guarded
from micmesh.web.server import http_protocol, json_response
from tests.gateway.scripted_room import free_access
from tests.gateway.staff import SimulatedStaff, listening_from_boot
from tests.gateway.test_failover import links
from tests.gateway.test_owed_sound import heard_s, holes_s


def labels_of(room: StubbedRoom, start_s: float, stop_s: float = 999) -> set[str]:
    return {label_of(take_of(it.stream)) for it, _ in room.frames if start_s < it.captured_at - STARTED_AT < stop_s}


def archived_s(room: StubbedRoom) -> list[float]:
    return [it.captured_at - STARTED_AT for it in room.archived() if isinstance(it, Frame)]


def unmuted_once(room: StubbedRoom) -> tuple[SimulatedStaff, str]:
    """At 4 s. It is 8 s now."""
    staff = listening_from_boot(room)
    room.run(3)
    staff.mute()
    room.run(1)
    label = staff.unmute().label
    room.run(4)
    return staff, label


@pytest.mark.slow
def test_the_labs_order_may_come_late_and_breaks_no_stream() -> None:
    with StubbedRoom(talkers=1) as room, patch("micmesh.node.node.Node._erase") as erase:
        room.run(5)
        staff = listening_from_boot(room)
        room.run(5)
        (stream,) = {it.stream for it, _ in room.frames}
        assert not holes_s(heard_s(room)) and heard_s(room)[-1] > 9.5
        assert [it.stream for it in staff.meeting.all(Voice)] == [stream]
        assert all(stop_s < 0 for _, stop_s in (it.args for it in erase.mock_calls))


@pytest.mark.slow
def test_the_sound_of_an_outage_is_labelled_span_by_span() -> None:
    with StubbedRoom(talkers=1) as room:
        staff, first = unmuted_once(room)
        room.strike(do="kill", target="gateway", for_s=15)
        room.run(4)
        staff.mute()
        room.run(2)
        second = staff.unmute().label
        room.run(20)
        assert (labels_of(room, 4, 12), labels_of(room, 12)) == ({first}, {second})
        assert holes_s([it for it in archived_s(room) if it > 5]) == [pytest.approx((11.8, 14.1), abs=0.15)]


@pytest.mark.slow
@pytest.mark.parametrize("next_meeting", [False, True])
def test_a_gateway_that_published_through_two_orders_erases_the_pause_and_goes_on_under_the_new_one(
    next_meeting: bool,
) -> None:
    with StubbedRoom(talkers=1) as room:
        staff, first = unmuted_once(room)
        staff.is_connected = False
        staff.close() if next_meeting else staff.mute()
        room.run(3)
        second = staff.open() if next_meeting else staff.unmute()
        room.run(3)
        staff.is_connected = True
        room.run(12)
        assert (labels_of(room, 5, 11), labels_of(room, 15.5)) == ({first}, {second.label})
        assert holes_s([it for it in archived_s(room) if it > 5]) == [pytest.approx((7.9, 11), abs=0.15)]
        stored = (it for server in room._room.archive.memory.servers for it in server.events("stubbed"))
        assert not [it for it in stored if isinstance(it, Frame) and 8.1 < it.captured_at - STARTED_AT < 10.9]
        ran_on = next(it for it, _ in room.frames if it.captured_at > STARTED_AT + 12)
        assert label_of(take_of(ran_on.stream)) == first
        assert room.gateway.orders.verdicts.meeting_of(ran_on.stream, ran_on.captured_at) == second.meeting
        talkers = Talkers(links(room))
        went_on = next(it for it, _ in room.frames if it.captured_at > STARTED_AT + 15.5)
        assert (talkers.of(ran_on.stream) == talkers.of(went_on.stream)) != next_meeting


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["empty", "stale"])
def test_a_successor_that_reaches_only_the_nodes_waits_for_their_order_and_leaves_no_gap(disk: str) -> None:
    receive = ListeningAnnouncer.receive

    def lose_the_orders(announcer, heard) -> None:
        if not isinstance(heard.message, ListeningReply):
            receive(announcer, heard)

    with StubbedRoom(talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(2)
        stale = room.world.disks[room.world.faults.observer.gateway].orders
        staff.mute()
        room.run(1)
        label = staff.unmute().label
        room.run(5)
        staff.is_connected = False
        room.strike(do="kill", target="archive", count=3)
        room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        room.world.disks[room.world.faults.observer.gateway].orders = stale * (disk == "stale")
        with patch.object(ListeningAnnouncer, "receive", lose_the_orders):
            room.run(4)
            assert not room.gateway.leads
        room.run(8)
        assert labels_of(room, 4) == {label} and not holes_s([it for it in heard_s(room) if it > 4])


@pytest.mark.slow
def test_a_gateway_that_leads_with_no_order_publishes_nothing_of_nodes_that_turn_up_under_one() -> None:
    with StubbedRoom(talkers=1) as room:
        staff, label = unmuted_once(room)
        staff.is_connected, before = False, len(room.frames)
        room.strike(do="kill", target="archive", count=3)
        room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        with patch.object(ListeningGate, "label", ""), patch.object(ListeningGate, "_answer"):
            room.run(8)
            assert room.gateway.leads and len(room.frames) == before
        room.run(5)
        assert labels_of(room, 8) == {label}


def test_a_gateway_closes_a_meeting_whose_hours_have_passed_though_no_proxy_is_left() -> None:
    with StubbedRoom(talkers=1) as room:
        (staff := SimulatedStaff(room.world)).open("x", for_s=6)
        staff.is_connected = False
        room.run(10)
        assert 5.5 < max(archived_s(room)) < 6 and not room.gateway.listening.unmuted_nodes()
        assert room.gateway.listening.state.stop


@pytest.mark.slow
@pytest.mark.parametrize("outages", [1, 2])
def test_hours_count_a_gateways_outage_though_no_proxy_is_left(outages: int) -> None:
    with StubbedRoom(talkers=1) as room:
        (staff := SimulatedStaff(room.world)).open("x", for_s=24)
        staff.is_connected = False
        room.run(3)
        for _ in range(outages):
            room.strike(do="kill", target="gateway", for_s=4, disk="empty")
            room.run(9)
        room.run(26 - 9 * outages)
        assert 23.5 < max(archived_s(room)) < 24.5 and room.gateway.listening.state.stop


def test_a_damaged_ledger_is_set_aside(tmp_path: Path) -> None:
    (path := tmp_path / "ledger.sqlite").write_bytes(b"not a database" * 100)
    process._open_ledger(path, Ledger(time.monotonic)).save_now()
    assert (tmp_path / "ledger.damaged").exists()
    process._open_ledger(path, Ledger(time.monotonic))
    assert path.exists()


@pytest.mark.parametrize(("token", "size", "status"), [("s", 900_000, 200), ("s", 1_100_000, 413), ("no", 20_000, 413)])
def test_only_a_proxy_may_send_a_gateway_a_long_request(token: str, size: int, status: int) -> None:
    async def length(request):
        return json_response(len(await request.read()))

    async def story() -> int:
        access, routes = free_access("s"), [aiohttp.web.put("/v1/rooms/{room}/orders", length)]
        async with (
            http_protocol(routes, access, most_body_bytes=2**20) as protocol,
            guarded(protocol, access, "aspen", 2**20),
            aiohttp.ClientSession() as session,
        ):
            url, body = f"{access.url}/v1/rooms/aspen/orders?token={token}", msgspec.json.encode("a" * size)
            async with session.put(url, data=body, expect100=True) as answer:
                return answer.status

    assert asyncio.run(story()) == status
