"""A node that has left the roster will never answer, so no sound is owed for its sake."""

import pytest
from msgspec.structs import replace

from micmesh.lab.fuzz.stubbed_room import StubbedRoom

pytestmark = pytest.mark.virtual


def revoke(room: StubbedRoom, node: int) -> None:
    keys = room.gateway.link.keys
    keys.update(replace(keys.roster, members=tuple(it for it in keys.roster.members if it.node != node)), room.now)


@pytest.mark.slow
@pytest.mark.parametrize("is_revoked_first", [True, False])
def test_no_sound_stays_owed_that_only_a_revoked_node_could_have(is_revoked_first: bool) -> None:
    with StubbedRoom(nodes=5, talkers=1) as room:
        room.strike(do="kill", target=4)
        if is_revoked_first:
            revoke(room, 4)
        room.run(3)
        for node in range(4):
            room.strike(do="kill", target=node, for_s=3)
        room.run(15)
        if not is_revoked_first:
            assert room.gateway.owed_from < room.now - 10
            revoke(room, 4)
        room.run(12)
        assert room.gateway.owed_from > room.now - 10
