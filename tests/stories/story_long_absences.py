"""Absences that are too long for real time. The nodes, the gateway and the archive's code are real."""

import pytest

from micmesh.events import Frame, Saved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom

_DAY_S = 86_400


@pytest.mark.parametrize("alone_for_s", [60, 3 * 3600])
def test_frames_that_only_nodes_have_are_saved_when_those_come_back_after_a_day(alone_for_s: int) -> None:
    """The gateway has lost its disk, and comes back that long before them."""
    with StubbedRoom(nodes=6, talkers=1, loss=0) as room:
        room.run(2)
        room.strike(do="kill", target="archive", count=3, for_s=30)
        room.run(20)
        room.strike(do="kill", target="any", count=6, for_s=_DAY_S)
        room.strike(do="kill", target="gateway", for_s=_DAY_S - alone_for_s, disk="empty")
        synced = {(it.stream, it.seq) for it, at in room.frames if at < room.now - 1}
        assert len(synced - {(it.stream, it.seq) for it, _ in room.notices if isinstance(it, Saved)}) > 250
        room.run(_DAY_S + 60)
        assert synced <= {(it.stream, it.seq) for it, _ in room.notices if isinstance(it, Saved)}
        assert synced <= {(it.stream, it.seq) for it in room.archived() if isinstance(it, Frame)}
