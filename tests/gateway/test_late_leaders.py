"""A leader whose loop is starved still beats. It loses the room by its late frames, and only to a twin that is well."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from micmesh.gateway.twin.words import BEAT_EVERY_S
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from tests.gateway.test_split_rooms import standby_seat
from tests.gateway.test_twins import assert_all_is_saved, late_since, paired_room
from tests.gateway.test_who_leads import leaders_seat

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


@contextmanager
def settled_room() -> Iterator[tuple[StubbedRoom, list[str]]]:
    with paired_room(nodes=4, talkers=1) as (room, causes):
        room.run(10)
        yield room, causes


def hold_up_the_loops(room: StubbedRoom, *seats: int, for_s: float, every_s: float) -> None:
    """Beats go on meanwhile. Each gateway is then told that it has overslept, as a real driver would tell it."""
    stations = [room.world.processes[seat].station for seat in seats if seat in room.world.processes]
    for seat in seats:
        room.world.set_paused(seat, True)
    for _ in range(round(for_s / BEAT_EVERY_S)):
        for station in stations:
            station.beat()
        room.run(BEAT_EVERY_S)
    for station in stations:
        station.core._context.plans.starvation.put_off.append((for_s, room.now))
    for seat in seats:
        room.world.set_paused(seat, False)
    room.run(every_s - for_s)


@pytest.mark.parametrize(("for_s", "every_s"), [(0.9, 2), (0.15, 0.3)])
def test_a_leader_whose_loop_keeps_making_frames_late_loses_the_room(for_s: float, every_s: float) -> None:
    with settled_room() as (room, causes):
        slow, began_at = leaders_seat(room), room.now
        while room.now < began_at + 14:
            hold_up_the_loops(room, slow, for_s=for_s, every_s=every_s)
        assert causes == ["late"] and not late_since(room, room.now - 4)
        assert_all_is_saved(room, room.now - 3)


def test_a_load_that_goes_with_the_lead_moves_the_room_only_once() -> None:
    with settled_room() as (room, causes):
        for _ in range(120):
            hold_up_the_loops(room, leaders_seat(room), for_s=0.15, every_s=0.3)
        assert causes == ["late"]


def test_a_twin_that_is_as_slow_leaves_it_there() -> None:
    with settled_room() as (room, causes):
        began_at = room.now
        for _ in range(40):
            hold_up_the_loops(room, leaders_seat(room), standby_seat(room), for_s=0.15, every_s=0.3)
        assert len(late_since(room, began_at)) > 20 and not causes


def test_so_does_a_brief_overload() -> None:
    with settled_room() as (room, causes):
        for _ in range(2):
            hold_up_the_loops(room, leaders_seat(room), for_s=0.3, every_s=0.5)
        room.run(10)
        assert not causes


def test_and_one_that_is_over_though_its_frames_were_very_late() -> None:
    with settled_room() as (room, causes):
        for _ in range(2):
            hold_up_the_loops(room, leaders_seat(room), for_s=0.9, every_s=1.1)
        room.run(10)
        assert not causes
