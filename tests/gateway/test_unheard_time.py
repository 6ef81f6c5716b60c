"""Time of listening of which no sound can be had is noted in the meeting, so that nothing calls that whole (UC7)."""

from collections.abc import Iterator
from contextlib import ExitStack
from unittest.mock import patch

import pytest

from micmesh.gateway.record.reconciler import Reconciler
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.shortfall import unheard_in
from tests.gateway.staff import SimulatedStaff, call_it_saved

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


@pytest.fixture(params=[0, 1], ids=["nobody has a stream", "somebody has"])
def room(request) -> Iterator[StubbedRoom]:
    with StubbedRoom(nodes=4, talkers=request.param) as it:
        it.run(3)
        it.staff = SimulatedStaff(it.world)
        it.staff.open()
        it.run(5)
        yield it


def unheard(room: StubbedRoom) -> list[tuple[float, float]]:
    return [(first - STARTED_AT, last - STARTED_AT) for first, last in unheard_in([room.staff.meeting])]


@pytest.mark.parametrize(("for_s", "with_the_gateway"), [(6, False), (6, True), (75, True), (200, True)])
def test_a_power_cut_is_noted_by_the_time_that_the_meeting_is_saved(room, for_s: int, with_the_gateway: bool) -> None:
    room.strike(do="kill", target="any", count=4, for_s=for_s)
    if with_the_gateway:
        room.strike(do="kill", target="gateway", for_s=for_s)
    room.run(for_s + 8)
    room.staff.close()
    while room.gateway.owed_from < STARTED_AT + 16 + for_s:
        assert room.world.now_s < for_s + 60
        room.run(0.1)
    room.staff.tell()
    ((first, last),) = unheard(room)
    assert 3 <= first <= 8.5 and 7.5 + for_s <= last <= 12 + for_s


def test_nothing_is_noted_of_orders_a_dead_gateway_or_a_dropout(room) -> None:
    room.staff.mute()
    room.run(3)
    room.staff.unmute()
    room.run(4)
    room.strike(do="radio", loss=1.0, for_s=2)
    room.run(6)
    room.strike(do="kill", target="gateway", for_s=5)
    room.run(12)
    room.staff.close()
    room.run(15)
    assert room.gateway.owed_from > STARTED_AT + 33 and not unheard(room)


def test_nor_of_a_meeting_that_was_saved_before_the_power_was_cut(room) -> None:
    room.run(5)
    room.staff.close()
    room.run(6)
    call_it_saved(room.staff)
    room.strike(do="kill", target="any", count=4, for_s=5)
    room.strike(do="kill", target="gateway", for_s=5)
    room.run(35)
    assert not unheard(room)


def test_nor_of_one_that_an_earlier_release_had_closed_and_not_yet_called_saved() -> None:
    earlier_release = ExitStack()
    earlier_release.enter_context(patch.object(Reconciler, "_store"))  # it stored no settled spans
    earlier_release.enter_context(patch.object(Reconciler, "settled_before_slot", 0))  # and announced none
    with earlier_release, StubbedRoom(nodes=4, talkers=1) as room:
        room.run(3)
        room.staff = SimulatedStaff(room.world)
        room.staff.open()
        room.run(10)
        room.staff.close()
        room.run(3)
        room.strike(do="kill", target="any", count=4, for_s=5)
        room.strike(do="kill", target="gateway", for_s=5)
        earlier_release.close()
        room.run(25)
        assert room.gateway.owed_from > STARTED_AT + 13 and not unheard(room)
