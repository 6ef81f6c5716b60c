"""A twin takes over only if it would do better, and is called ready only then."""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from typing import Any
from unittest.mock import patch

import pytest

from micmesh.lab.emulation.channel import Reception
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.plan import GATEWAY_ID
from tests.gateway.test_split_rooms import standby_seat
from tests.gateway.test_twins import has_a_twin, late_since, paired_room
from tests.open_bugs import BugError, demand

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


@contextmanager
def no_node_hears_a_gateway(room: StubbedRoom, they_hear_each_other: bool = True) -> Iterator[None]:
    transmit = room.world.channel.transmit

    def muffled(sender: int, *datagram: Any) -> list[Reception]:
        receptions = transmit(sender, *datagram)
        if sender < GATEWAY_ID:
            return receptions
        return [reception for reception in receptions if they_hear_each_other and reception[0] >= GATEWAY_ID]

    with patch.object(room.world.channel, "transmit", muffled):
        yield


def longest_silence_s(room: StubbedRoom, since: float) -> float:
    times = [since, *(at for _, at in room.frames if at > since), room.now]
    return max(later - earlier for earlier, later in pairwise(times))


def stall_the_twin(room: StubbedRoom, times: int, for_s: float, every_s: float) -> None:
    for _ in range(times):
        room.strike(do="pause", target="standby", for_s=for_s)
        room.run(every_s)


@pytest.mark.parametrize("for_s", [0.5, 8])
@pytest.mark.parametrize("they_hear_each_other", [True, False])
def test_a_leader_that_no_node_hears_keeps_its_place_if_none_hears_the_twin(
    they_hear_each_other: bool, for_s: float
) -> None:
    with paired_room(loss=0) as (room, causes):  # a lost frame cannot be asked for, and holds up any gateway
        struck_at = room.now
        with no_node_hears_a_gateway(room, they_hear_each_other):
            room.run(for_s)
        room.run(3)
        assert not causes and longest_silence_s(room, struck_at) < 0.5


def test_nor_does_a_standby_with_no_wire_depose_it() -> None:
    with paired_room(loss=0) as (room, causes):
        room.world.wire.pull_the_cable(standby_seat(room), 60)
        room.run(3)
        struck_at = room.now
        with no_node_hears_a_gateway(room):
            room.run(8)
        room.run(3)
        assert not causes and longest_silence_s(room, struck_at) < 0.5


def test_a_twin_that_no_node_hears_goes_on_by_the_archive_when_its_leader_ends() -> None:
    with paired_room() as (room, causes), no_node_hears_a_gateway(room):
        room.run(6)
        struck_at = room.now
        room.strike(do="restart", target="gateway", for_s=30)
        room.run(0.5)
        room.strike(do="radio", loss=1.0, for_s=0.1)
        room.run(5)
        assert causes == ["ended"] and longest_silence_s(room, struck_at) < 1.5


def test_a_twin_is_ready_only_while_the_nodes_hear_it() -> None:
    with paired_room() as (room, causes):
        room.strike(do="partition", target="standby", one_way=True, for_s=4)
        room.run(2.5)
        assert not has_a_twin(room)
        room.run(2)
        assert has_a_twin(room) and not causes


def test_a_twin_is_ready_only_while_it_keeps_up() -> None:
    with paired_room() as (room, causes):
        stall_the_twin(room, times=12, for_s=0.1, every_s=0.3)
        assert not has_a_twin(room)
        room.run(4)
        assert has_a_twin(room) and not causes


def test_a_twin_that_stalls_bears_with_a_leader_that_stalls_as_long() -> None:
    with paired_room() as (room, causes):
        stall_the_twin(room, times=3, for_s=0.12, every_s=0.3)
        room.strike(do="pause", target="gateway", for_s=0.16)
        room.run(1)
        assert not causes


def test_but_it_replaces_one_that_has_lost_its_power() -> None:
    with paired_room() as (room, causes):
        stall_the_twin(room, times=12, for_s=0.1, every_s=0.3)
        room.strike(do="kill", target="gateway")
        room.run(0.45)
        assert causes == ["silent"]


def test_a_standby_that_keeps_freezing_still_replaces_a_dead_leader() -> None:
    with paired_room() as (room, causes):
        twin = standby_seat(room)
        room.strike(do="kill", target="gateway")
        for _ in range(6):
            room.world.set_paused(twin, True)
            room.run(0.6)
            room.world.set_paused(twin, False)
            room.run(0.9)
        assert causes


@pytest.mark.parametrize("for_s", [0.06, 0.15, 0.22, 0.45])
def test_a_blip_of_the_twins_own_cable_is_no_failure_of_the_leader(for_s: float) -> None:
    with paired_room() as (room, causes):
        struck_at = room.now
        room.world.wire.pull_the_cable(standby_seat(room), for_s)
        room.run(2)
        assert not causes and not late_since(room, struck_at)


@pytest.mark.parametrize("for_s", [0.32, 0.38])
def test_nor_is_a_blip_of_its_cable_and_its_radio(for_s: float) -> None:
    with paired_room() as (room, causes):
        room.world.wire.pull_the_cable(standby_seat(room), for_s)
        room.strike(do="partition", target="standby", for_s=for_s)
        room.run(2)
        assert not causes


def test_a_leader_whose_cable_is_out_is_replaced() -> None:
    with paired_room() as (room, causes):
        room.world.wire.pull_the_cable(room.world.faults.observer.gateway, 5)
        room.run(0.3)
        assert len(causes) == 1


def test_a_lossy_cable_of_the_twin_is_no_failure_of_the_leader() -> None:
    """The leader's words are lost until TCP repeats them, and the twin's ping is not."""
    with paired_room(loss=0) as (room, causes):
        for _ in range(4):
            room.world.wire.pull_the_cable(standby_seat(room), 0.02)
            room.run(4)
        assert len(causes) <= 1, causes


@pytest.mark.xfail(strict=True, raises=BugError, reason="QC4: the first word that TCP must repeat moves the room")
def test_nor_is_the_first_word_that_its_cable_loses() -> None:
    """The cable is out for 10 ms, so that the twin's ping passes. Each room has that at another time between beats."""
    for phase_s in (0.0, 0.01, 0.02, 0.03, 0.04, 0.05):
        with paired_room(phase_s, loss=0) as (room, causes):
            room.world.wire.pull_the_cable(standby_seat(room), 0.01)
            room.run(1)
            demand(not causes, (phase_s, causes))
