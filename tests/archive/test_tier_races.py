"""Kills, outages and old disks at every step of a move lose nothing, and bring nothing erased back."""

from unittest.mock import AsyncMock, patch

import pytest

from micmesh.archive.tiers.mover import Mover
from micmesh.archive.tiers.room_store import Day
from tests.archive.tier_races import breach_in

pytestmark = pytest.mark.virtual


@pytest.mark.parametrize("seed", [*range(6), *(pytest.param(it, marks=pytest.mark.slow) for it in range(6, 50))])
def test_no_race_loses_or_brings_back_a_frame(seed):
    assert not breach_in(seed)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("planted", "breach"),
    [
        (patch.object(Mover, "_enter", AsyncMock()), "confirmed, and not read"),
        (patch.object(Day, "is_unswept", lambda *_: False), "erased, and"),
        (patch("micmesh.archive.tiers.room_store._includes_all", lambda *_: True), "confirmed, and not read"),
    ],
    ids=["no catalogue", "no sweep of the store", "late frames are taken for stored"],
)
def test_the_races_find_a_planted_bug(planted, breach):
    with planted:
        assert any(breach in breach_in(seed) for seed in range(20))
