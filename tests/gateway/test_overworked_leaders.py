"""A load that goes with the lead, such as a crowd of listeners, is no better borne by the twin."""

import pytest

from micmesh.gateway.twin.words import BEAT_EVERY_S
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from tests.gateway.test_twins import paired_room

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


def keep_the_leader_busy(room: StubbedRoom, for_s: float) -> None:
    """Its loop takes no step, and its beats go on, as `test_twin_wire.py` shows that they do."""
    leader = room.world.processes[room.world.faults.observer.gateway].station
    room.strike(do="pause", target="gateway", for_s=for_s)
    for _ in range(round(for_s / BEAT_EVERY_S)):
        leader.beat()
        room.run(BEAT_EVERY_S)


@pytest.mark.parametrize("for_s", [0.12, 0.3, 0.6, 0.9])
def test_a_leader_whose_loop_keeps_stalling_is_never_replaced(for_s: float) -> None:
    with paired_room() as (room, causes):
        for _ in range(3):
            keep_the_leader_busy(room, for_s)
            room.run(1.02)
        assert not causes
