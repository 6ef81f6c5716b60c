"""A stream that the archive shows as open may have an end that only its keepers have."""

import pytest

from micmesh.events import Frame
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from tests.gateway.staff import listening_from_boot

pytestmark = pytest.mark.virtual


@pytest.mark.slow
@pytest.mark.parametrize("are_upgraded", [False, True])
def test_a_gateway_with_no_journal_does_not_fetch_again_what_rebooted_keepers_hand_over(are_upgraded: bool) -> None:
    """Nodes of an earlier release give the gateway room time, and it carries that over their reboot."""
    with StubbedRoom(nodes=4, talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(4)
        room.strike(do="kill", target="archive", count=3, for_s=11)
        room.run(8)
        staff.close()
        room.run(2)
        published = {(it.stream, it.seq) for it, _ in room.frames}
        room.strike(do="kill", target="gateway", for_s=1, disk="empty")
        if are_upgraded:
            for node in range(4):
                room.node(node).link.version = 0
            room.run(8)
        room.strike(do="kill", target="any", count=4, for_s=1 if are_upgraded else 8)
        room.run(30)
        archived = {(it.stream, it.seq) for it in room.archived() if isinstance(it, Frame)}
        assert archived <= published and len(published - archived) <= 2, "only those that reach past the close"
