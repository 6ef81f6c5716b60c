"""Nodes that have rebooted sketch a jam again from their disks (X21)."""

from unittest.mock import patch

import pytest

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.coordinator import second_look
from micmesh.node.sender import sketcher
from tests.gateway.test_blind_rooms import FinderOfMarks, jam, needs_sketches  # noqa: F401
from tests.gateway.test_owed_sound import holes_s
from tests.gateway.test_unheard_speech import nameless_s

pytestmark = pytest.mark.virtual


class FarFinder(FinderOfMarks):
    def refresh(self, until_slot):
        super().refresh(until_slot)
        self.news = self.news._replace(speech=[it._replace(nodes=(3,)) for it in self.news.speech])


@pytest.mark.slow
@pytest.mark.parametrize(("with_the_gateway", "for_s"), [(False, 1), (True, 1), (True, 70), (True, 150)])
def test_a_second_look_finds_a_talker_in_a_jam_after_which_every_node_has_rebooted(with_the_gateway, for_s) -> None:
    with (
        StubbedRoom(talkers=1) as room,
        patch.object(second_look, "PlaceFinder", FarFinder),
        patch.object(sketcher, "sketch", lambda blocks: [b"stranger"] * len(blocks)),
    ):
        room.run(6)
        jam(room, 14)
        room.run(12)
        room.strike(do="kill", target="any", count=6, for_s=for_s)
        if with_the_gateway:
            room.strike(do="kill", target="gateway", for_s=for_s)
        room.run(34 + for_s)
        times_s = [it for it in nameless_s(room, 3) if it < 15]
        assert times_s and times_s[0] < 9 and times_s[-1] > 14 and not holes_s(times_s)
