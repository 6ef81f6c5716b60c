"""After a power cut, a gateway with no journal leads before the archive is up."""

import math
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from micmesh.events import Frame
from micmesh.gateway.failover.calendar import OrdersDate
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.terms import has_its_own_clock
from tests.gateway.staff import SimulatedStaff, listening_from_boot
from tests.gateway.test_owed_sound import heard_s, holes_s


def cut_the_power(room: StubbedRoom, archive_for_s: float) -> None:
    room.strike(do="kill", target="gateway", for_s=1, disk="empty")
    room.strike(do="kill", target="any", count=4, for_s=1)
    room.strike(do="kill", target="archive", count=3, for_s=archive_for_s)


@contextmanager
def open_meeting(proxy_ahead_s: float) -> Iterator[StubbedRoom]:
    with StubbedRoom(nodes=4, talkers=1) as room:
        staff = SimulatedStaff(room.world)
        staff.tells_date = lambda: room.now + proxy_ahead_s
        staff.open()
        room.run(14)
        yield room


@pytest.mark.slow
@pytest.mark.parametrize(("ahead_s", "proxy_ahead_s"), [(-12, 0), (-65, 0), (-3600, 0), (-3600, -3600)])
def test_a_gateway_that_boots_with_an_old_date_publishes_nothing_over_earlier_speech(
    ahead_s: float, proxy_ahead_s: float
) -> None:
    with open_meeting(proxy_ahead_s) as room:
        (last, _), before = room.frames[-1], len(room.frames)
        cut_the_power(room, archive_for_s=30)
        room.world.clocks_ahead_s[GATEWAY_ID] = ahead_s
        room.run(16)
        new = [it for it, _ in room.frames[before:] if it.stream != last.stream]
        assert new and all(it.captured_at > last.captured_at and it.epoch > last.epoch for it in new)
        assert proxy_ahead_s or abs(room.world.clocks_ahead_s[GATEWAY_ID]) < 0.1


@pytest.mark.slow
def test_a_proxy_whose_date_is_a_year_ahead_moves_the_calendar_by_seconds_at_most() -> None:
    with open_meeting(365 * 86_400) as room:
        cut_the_power(room, archive_for_s=30)
        room.run(16)
        assert room.gateway.leads and 0 <= room.world.clocks_ahead_s[GATEWAY_ID] < 18


@pytest.mark.slow
def test_a_leader_that_nothing_told_of_the_past_takes_the_rooms_time_when_the_archive_answers() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(30)
        cut_the_power(room, archive_for_s=10)
        room.world.clocks_ahead_s[GATEWAY_ID] = -28  # so that its term is the highest all the same
        room.run(18)
        assert room.gateway.leads and room.world.clocks_ahead_s[GATEWAY_ID] > -10


@pytest.mark.slow
def test_nodes_keep_an_outages_sound_until_a_leader_has_read_the_archive() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(5)
        began = room.now
        room.strike(do="kill", target="gateway", for_s=21, disk="empty")
        room.run(20)
        room.strike(do="kill", target="any", count=4, for_s=1)
        room.strike(do="kill", target="archive", count=3, for_s=36)
        room.run(14)
        room.strike(do="kill", target="gateway", for_s=0.5)
        room.run(40)
        kept = {math.floor(it.captured_at - began) for it in room.archived() if isinstance(it, Frame) and not it.lost}
        assert kept >= {*range(17)}


@pytest.mark.slow
@pytest.mark.parametrize("nodes_reboot", [False, True])
def test_a_streams_id_says_whether_its_gateways_clock_was_compared_with_the_last_ones(nodes_reboot: bool) -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(3)
        (first,) = {it.stream for it, _ in room.frames}
        room.strike(do="kill", target="gateway", for_s=1)
        if nodes_reboot:
            room.strike(do="kill", target="any", count=4, for_s=1)
        room.run(9)
        later = {it.stream for it, _ in room.frames} - {first}
        assert not has_its_own_clock(first) and {*map(has_its_own_clock, later)} == {nodes_reboot}


@pytest.mark.slow
@pytest.mark.parametrize("halted_s", [1, 15])
def test_a_leader_whose_clock_stood_still_takes_the_rooms_time_before_it_dates_any_sound(halted_s: float) -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(4)
        room.world.set_paused(GATEWAY_ID, True)
        room.strike(do="partition", target="gateway", for_s=halted_s)
        room.run(halted_s)
        room.world.processes[GATEWAY_ID].clock.started_at -= halted_s
        room.world.clocks_ahead_s[GATEWAY_ID] -= halted_s
        room.world.set_paused(GATEWAY_ID, False)
        (last, _), before = room.frames[-1], len(room.frames)
        room.run(14)
        assert abs(room.world.clocks_ahead_s[GATEWAY_ID]) < 0.03 and not holes_s(heard_s(room))
        assert min(it.captured_at for it, _ in room.frames[before:]) > last.captured_at - 1


@pytest.mark.parametrize(("own", "proxys", "taken"), [(900, 1600, 1600), (900, 10**8, 4618), (1010, 1011, 1011)])
def test_a_clock_that_is_surely_wrong_gives_way_to_the_proxys_after_an_outage_that_nobody_counted(
    own: float, proxys: float, taken: float
) -> None:
    assert OrdersDate(read_at=1000, reached=1005, proxy_now=proxys, unknown_s=16).earliest(own) == taken


_KN16 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN16: its room track has the wrong date")


@pytest.mark.slow
@pytest.mark.parametrize("listens", [False, pytest.param(True, marks=_KN16)])
def test_a_date_that_was_ahead_while_nothing_was_recorded_is_mended_by_a_power_cycle(listens: bool) -> None:
    with StubbedRoom(nodes=4, talkers=0) as room:
        if not listens:
            staff = listening_from_boot(room)
            room.run(2)
            staff.close()
            room.run(8)
        for ahead_s in (86_400, 0):
            room.world.clocks_ahead_s[GATEWAY_ID] = ahead_s
            room.strike(do="kill", target="gateway", for_s=1)
            room.strike(do="kill", target="any", count=4, for_s=1)
            room.run(9)
            assert room.gateway.leads and room.world.clocks_ahead_s[GATEWAY_ID] == ahead_s
