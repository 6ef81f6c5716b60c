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
    assert answer.known and answer.known.is_surveyed and answer.known.holds and answer.known.holds.has("1", 0)


def test_a_server_is_sure_of_a_new_room_though_another_changed_its_state_as_it_was_greeted() -> None:
    writer = Writer(union := ScriptedRoom().archive.open("a new room"))
    with patch.object(union.replicas[2], "put_state", AsyncMock(return_value=None)):
        at_once(writer.exchange(Request(2)))
    at_once(writer.exchange(Request(2)))
    assert union.sure_servers(0, range(3)) == 3


def test_a_new_gateway_reads_no_more_before_it_rescues_in_an_old_meeting_than_in_a_young_one() -> None:
    def fetches_before_a_rescue(pages: int) -> int:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(round(pages * PAGE_S / FRAME_S))
        scrubber = Scrubber(union := room.archive.open(room.name), writer := Writer(union))
        with patch.object(union, "fetch", wraps=union.fetch) as fetch:
            while not ((known := at_once(writer.exchange(Request(2))).known) and known.holds):
                at_once(scrubber.step())
        return fetch.call_count

    assert fetches_before_a_rescue(8) <= 2 * fetches_before_a_rescue(2)
