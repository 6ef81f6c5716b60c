"""A remark that the mesh has given to a talker is in that talker's file."""

from pathlib import Path

from micmesh.events import SameTalker
from micmesh.protocol.plan import nameless_id
from tests.archive.test_speech_once import ADA, BOB, REMARK, bare, exported, share


def test_it_does_not_take_other_peoples_remarks_there_with_it(tmp_path: Path) -> None:
    streams = bare("1", 0 * ADA), bare(REMARK, ADA), bare(str(nameless_id(2, 4)), BOB)
    files = exported(tmp_path, *streams, links=[SameTalker("aspen", REMARK, "1")])
    assert (share(files["talker-Ada"], ADA), share(files["talker-Ada"], BOB)) == (1, 0)
    assert (share(files["talker-Someone"], ADA), share(files["talker-Someone"], BOB)) == (0, 1)
