"""A twin that sleeps through a blip of its own cable has no proof that the silence is its leader's (TN2)."""

import pytest

from tests.gateway.test_split_rooms import standby_seat
from tests.gateway.test_twins import paired_room

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


def test_a_ping_that_leaves_only_after_a_blip_is_no_proof() -> None:
    with paired_room() as (room, causes):
        room.world.wire.pull_the_cable(standby_seat(room), 0.15)
        room.strike(do="pause", target="standby", for_s=0.2)
        room.run(2)
        assert not causes
