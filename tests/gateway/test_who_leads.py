"""The room belongs to the gateway that would make fewer frames late, and two that are alike do not change places."""

from contextlib import nullcontext
from random import Random
from unittest.mock import PropertyMock, patch

import pytest

from benchmarks.stalled_gateways import Machine, even, exponential, keep_stalling
from micmesh.gateway.twin.judge import LEAST_SILENCE_S, MOST_SILENCE_S, Form, bearable_silence_s
from micmesh.gateway.twin.stalls import Stalls
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.starvation import Starvation
from tests.gateway.staff import listening_from_boot
from tests.gateway.test_split_rooms import cut_off_from_the_archive, split, standby_seat, with_a_proxy_on_each_side
from tests.gateway.test_twins import has_a_twin, late_since, paired_room

pytestmark = pytest.mark.virtual

GROWING_STALLS_S = 0.018, 0.03, 0.06, 0.09


def a_starved_room():
    return patch.object(Starvation, "is_room_starved", PropertyMock(return_value=True))


def leaders_seat(room: StubbedRoom) -> int:
    return room.world.faults.observer.gateway


def stall_the_leader(room: StubbedRoom, *stalls_s: float, every_s: float = 0.3) -> None:
    for for_s in stalls_s:
        room.strike(do="pause", target="gateway", for_s=for_s)
        room.run(every_s)


def stall_it_between_two_frames(room: StubbedRoom, for_s: float) -> None:
    """The stall begins while every stream's last frame is under 175 ms old, so that no next one is nearly due."""
    for _ in range(3000):
        latest = [frame for frame, _ in room.frames[-len(room.cast) :] if frame.captured_at > room.now - 0.175]
        if len({frame.stream for frame in latest}) == len(room.cast):
            break
        room.run(0.001)
    stall_the_leader(room, for_s)


@pytest.mark.slow
def test_a_leader_that_stalls_for_a_third_of_the_time_loses_the_room() -> None:
    with paired_room(loss=0) as (room, causes):
        stall_the_leader(room, *GROWING_STALLS_S)
        began_at = room.now
        stall_the_leader(room, *[0.2] * 6, every_s=0.6)
        assert causes or not late_since(room, began_at)


@pytest.mark.slow
@pytest.mark.parametrize("has_twin_hiccuped", [False, True])
@pytest.mark.parametrize("for_s", [0.04, 0.11])
def test_it_does_so_within_two_seconds_and_for_good(for_s: float, has_twin_hiccuped: bool) -> None:
    with paired_room(loss=0) as (room, causes):
        slow = leaders_seat(room)
        if has_twin_hiccuped:
            room.strike(do="pause", target="standby", for_s=0.06)
            room.run(0.3)

        def stall_it(during_s: float) -> None:
            for _ in range(round(during_s / (3 * for_s))):
                room.world.set_paused(slow, True)
                room.run(for_s)
                room.world.set_paused(slow, False)
                room.run(2 * for_s)

        stall_it(1.9)
        assert causes == ["silent"]
        taken_at = room.now
        stall_it(5)
        assert causes == ["silent"] and not late_since(room, taken_at)


@pytest.mark.slow
@pytest.mark.parametrize("machine", [Machine(1 / 3, 0.11, even), Machine(0.12, 0.025, exponential)])
def test_two_gateways_that_stall_alike_change_places_at_most_once(machine: Machine) -> None:
    with paired_room(nodes=4, talkers=1) as (room, causes):
        for seat in (leaders_seat(room), standby_seat(room)):
            keep_stalling(room, seat, machine, Random(seat))
        room.run(30)
        assert len(causes) <= 1


@pytest.mark.slow
def test_hiccups_of_the_leader_do_not_make_the_next_takeover_late() -> None:
    with paired_room(loss=0) as (room, causes):
        stall_the_leader(room, *GROWING_STALLS_S)
        room.run(2)
        killed_at = room.now
        room.strike(do="kill", target="gateway")
        room.run(2)
        assert causes and not late_since(room, killed_at)


@pytest.mark.slow
def test_hiccups_that_make_no_frame_late_cost_neither_a_takeover_nor_time_at_a_failure() -> None:
    with paired_room(loss=0) as (room, causes):
        began_at = room.now
        for for_s in (0.018, 0.03, 0.06, 0.06):
            stall_it_between_two_frames(room, for_s)
        assert not causes
        room.strike(do="kill", target="gateway")
        room.run(1)
        assert causes == ["silent"] and not late_since(room, began_at)


@pytest.mark.slow
def test_nor_do_they_once_that_leader_has_been_frozen_and_is_the_twin() -> None:
    with paired_room(loss=0) as (room, causes):
        stall_it_between_two_frames(room, 0.06)
        stall_the_leader(room, 2.8, every_s=5)
        room.strike(do="pause", target="standby", for_s=0.04)
        room.run(6)
        killed_at = room.now
        room.strike(do="kill", target="gateway")
        room.run(1)
        assert causes == ["silent", "silent"] and not late_since(room, killed_at)


@pytest.mark.slow
def test_in_a_starved_room_it_is_still_the_twin_that_takes_over() -> None:
    with paired_room(loss=0) as (room, causes), a_starved_room():
        stall_the_leader(room, *GROWING_STALLS_S)
        room.run(2)
        room.strike(do="kill", target="gateway")
        room.run(4)
        assert causes and "cold" not in causes


@pytest.mark.slow
@pytest.mark.parametrize("is_starved", [False, True])
def test_a_twin_that_keeps_dozing_through_a_silence_still_acts_in_time(is_starved: bool) -> None:
    with paired_room(loss=0) as (room, causes), a_starved_room() if is_starved else nullcontext():
        twin = standby_seat(room)
        for turn in range(30):
            if turn == 20:
                room.strike(do="kill", target="gateway")
            room.world.set_paused(twin, True)
            room.run(0.04)
            room.world.set_paused(twin, False)
            room.run(0.02)
        assert causes == ["silent"]


@pytest.mark.slow
def test_a_split_that_comes_while_a_twin_bears_with_a_silence_still_stops_it() -> None:
    with paired_room(loss=0, nodes=12) as (room, causes):
        for _ in range(2):
            room.strike(do="pause", target="standby", for_s=0.12)
            room.run(0.3)
        room.strike(do="pause", target="gateway", for_s=0.33)
        room.run(0.3)
        split(room, nodes_with_the_leader=9, for_s=2)
        room.run(1)
        assert not causes


@pytest.mark.slow
def test_the_time_in_which_a_leader_stands_still_is_not_held_against_its_radio() -> None:
    """Its radio is out for less than an ordinary spell of loss, between two stalls that make no frame late."""
    with paired_room(loss=0) as (room, causes):
        room.strike(do="pause", target="standby", for_s=0.065)
        room.run(0.5)
        assert has_a_twin(room)
        room.strike(do="partition", target="gateway", for_s=0.4)
        stall_the_leader(room, 0.1, 0.1, every_s=0.17)
        room.run(1)
        assert "cut off" not in causes


def test_a_stall_that_is_noted_many_times_counts_once() -> None:
    stalls = Stalls()
    for length_s in (0.11, 0.1, 0.09, 0.03, 0.02):
        stalls.note(length_s, 100.0)
    assert [stall.length_s for stall in stalls.habitual(100.0)] == [pytest.approx(0.11)]
    assert stalls.lost_share(1.0, 100.0) == pytest.approx(0.1)


def test_one_long_stall_is_a_fault_and_two_are_a_habit() -> None:
    stalls = Stalls()
    stalls.note(0.3, 100.0)
    assert not stalls.habitual(110.0)
    stalls.note(0.3, 120.0)
    assert len(stalls.habitual(130.0)) == 2
    assert not stalls.habitual(170.0)


@pytest.mark.parametrize("own_stalls_s", [0.0, 0.05, 10.0])
def test_no_stall_of_the_leader_lengthens_a_wait_and_no_wait_is_endless(own_stalls_s: float) -> None:
    waits_s = [
        bearable_silence_s(Form(leaders_lost_share=share, own_stalls_s=own_stalls_s, is_room_starved=True), 0.15)
        for share in (0.0, 0.1, 0.2, 0.9)
    ]
    assert waits_s == sorted(waits_s, reverse=True)
    assert waits_s[0] <= MOST_SILENCE_S and waits_s[-1] == LEAST_SILENCE_S


@pytest.mark.slow
def test_a_twin_that_is_often_a_little_late_bears_with_a_leader_that_is_a_little_later() -> None:
    with paired_room(loss=0) as (room, causes):
        for _ in range(16):  # at every phase of a slot
            room.strike(do="pause", target="standby", for_s=0.022)
            room.run(0.1)
            stall_the_leader(room, 0.034, every_s=0.416)
        assert not causes


@pytest.mark.slow
@pytest.mark.parametrize("has_the_archive", [False, True])
def test_a_leader_that_no_proxy_reaches_gives_way_to_a_twin_that_one_does(has_the_archive: bool) -> None:
    with paired_room(loss=0) as (room, causes):
        staff = listening_from_boot(room)
        room.run(2)
        twin, leader = standby_seat(room), leaders_seat(room)
        staff.reaches = lambda seat: seat == twin
        with with_a_proxy_on_each_side(), cut_off_from_the_archive(room, *([] if has_the_archive else [leader])):
            room.run(8)
            assert len(causes) == 1
            room.run(8)
        assert len(causes) == 1


@pytest.mark.slow
def test_a_proxy_that_comes_back_and_finds_the_twin_first_moves_nothing() -> None:
    with paired_room(loss=0) as (room, causes):
        staff = listening_from_boot(room)
        twin = standby_seat(room)
        staff.reaches = lambda seat: False
        room.run(5)
        staff.reaches = lambda seat: seat == twin
        room.run(2)
        staff.reaches = lambda seat: True
        room.run(4)
        assert not causes
