"""For how long keepers hold what the archive has."""

import pytest

from micmesh.events import Frame, Saved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol import wal

pytestmark = pytest.mark.virtual


@pytest.mark.slow
def test_keepers_hold_a_frame_for_three_minutes_after_it_is_saved_however_old_it_is_by_then(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The archive is away for 220 s. Soon after it is back, it loses its last 20 s, and the gateway restarts."""
    monkeypatch.setattr(wal, "_SEGMENT_BYTES", 4000)
    with StubbedRoom(talkers=1) as room:
        room.run(1)
        room.strike(do="pause", target="archive", count=3, for_s=220)
        room.run(220 + 8)
        saved = {(it.stream, it.seq) for it, _ in room.notices if isinstance(it, Saved)}
        room.strike(do="kill", target="gateway", for_s=1)
        room.strike(do="kill", target="archive", count=3, for_s=1, disk="old")
        room.run(25)
        lost = saved - {(it.stream, it.seq) for it in room.archived() if isinstance(it, Frame)}
        assert len(saved) > 3000 and not len(lost)
