"""The alarm for segments that were damaged on every server ends, as the other alarms of damage do."""

from types import SimpleNamespace

from micmesh.archive.exchange import Request
from micmesh.archive.scrub import Scrubber
from micmesh.archive.writer import Writer
from micmesh.gateway import archive_care
from micmesh.lab.emulation.memory_archive import at_once
from tests.gateway.scripted_room import ScriptedRoom


def test_it_counts_each_segment_once_and_outlasts_a_long_weekend() -> None:
    """AL1."""
    room = ScriptedRoom()
    room.begin("1")
    room.advance(20)
    room.store()
    name = room.archive.servers[0].segments(room.name)[-1].label.name
    for server in room.archive.servers:
        server.rot(room.name, name)
    writer = Writer(union := room.archive.open(room.name))
    at_once(writer.exchange(Request(2)))
    archive, scrubber = SimpleNamespace(union=union, writer=writer, replicas=union.replicas), Scrubber(union, writer)

    def troubles_after(seconds: float) -> list[str]:
        room.now += seconds
        for _ in range(20):
            at_once(scrubber.step())
        return [text for _, text in archive_care._troubles(archive, scrubber)]

    assert "1 segments were damaged on every archive server" in troubles_after(0)
    assert troubles_after(4 * 86400 - 1800) == ["1 segments were damaged on every archive server"]
    assert not troubles_after(1900)
