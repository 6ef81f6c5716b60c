"""A gateway that has started again during a split must still know that it is on the smaller side."""

import pytest

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from tests.gateway.test_split_rooms import split, standby_seat

pytestmark = pytest.mark.virtual


@pytest.mark.slow
def test_only_one_side_goes_on_after_the_larger_sides_gateway_was_down() -> None:
    def published(seat: int) -> int:
        leader = room.world.processes[seat].station.core._leader
        return sum(it.published.seq for it in leader._streams.playouts) if leader else 0

    with StubbedRoom(nodes=7, talkers=1, standby_gateway=True) as room:
        room.run(3)
        seats = room.world.faults.observer.gateway, standby_seat(room)
        room.strike(do="kill", target="archive", count=3)
        split(room, 3, for_s=60)
        room.run(6)
        room.strike(do="kill", target="gateway", for_s=12)
        room.run(22)
        before = {seat: published(seat) for seat in seats}
        room.run(3)
        assert sum(published(seat) > before[seat] for seat in seats) == 1
