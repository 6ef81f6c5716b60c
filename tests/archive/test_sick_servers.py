"""One server that answers, and then does not, holds up nothing that the other two can do."""

from unittest.mock import AsyncMock, patch

from micmesh.archive.exchange import Request
from micmesh.archive.scrub import Scrubber
from micmesh.archive.segment import PAGE_S
from micmesh.archive.summary import FRAME_S
from micmesh.archive.writer import RECENT_PAGES, Writer
from micmesh.lab.emulation.memory_archive import at_once
from tests.gateway.scripted_room import ScriptedRoom


def test_a_server_whose_writes_time_out_does_not_keep_a_new_gateway_from_learning_what_is_saved() -> None:
    room = ScriptedRoom()
    room.begin("1")
    room.advance(round(4 * PAGE_S / FRAME_S))
    room.close()
    room.archive.servers[0].lose_power("empty")
    writer = Writer(union := room.archive.open(room.name))
    scrubber = Scrubber(union, writer)
    with patch.object(union.replicas[0], "put", AsyncMock(return_value=None)):
        for _ in range(RECENT_PAGES):
            room.now += 2
            answer = at_once(writer.exchange(Request(2)))
            at_once(scrubber.step())
    assert answer.known and answer.known.holds and answer.known.holds.has("1", 0)
