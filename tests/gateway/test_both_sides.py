"""In a split room two gateways may both go on. Neither side's frames are hidden, and the earlier gateway gives way."""

import asyncio

import pytest
from msgspec.structs import replace

from micmesh.archive.exchange import Request
from micmesh.archive.writer import Writer
from micmesh.events import End, Event, Frame, Saved, plan_id_of
from micmesh.gateway.terms import Names
from micmesh.gateway.versions import Unsaved
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.test_failover import assert_seamless, leader_of, links
from tests.gateway.test_resuming import connected, live, no_waiting, saves, seqs

pytestmark = pytest.mark.virtual

__all__ = ["no_waiting"]


@pytest.mark.slow
@pytest.mark.parametrize("query", [{"from": ""}, {"from": "1:50,1-2:10", "saved": "1:50,1-2:10", "epoch": "2"}])
def test_history_has_what_a_stream_saved_long_after_it_was_taken_over(query: dict[str, str]) -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(50)
        room.store()
        room.restart()
        room.advance(10)
        room.end("1")
        room.store()
        last = next(it for it in reversed(room.history) if isinstance(it, Frame) and it.stream == "1")
        for seq in range(50, 400):
            at = last.captured_at + (seq - 49) * 0.064
            room.now = max(room.now, at + 0.2)
            frame, saved = replace(last, seq=seq, captured_at=at), Saved("aspen", "1", seq, last.digest, (1, 2))
            at_once(Writer(room.archive.open("aspen")).exchange(Request(2, ((room.now, frame), (room.now, saved)))))
        room.restart()
        async with connected(room, query) as received:
            await live(room, 8)
        first = 50 if query["from"] else 0
        assert seqs(received, "1") == saves(received, "1") == [*range(first, 400)]

    asyncio.run(story())


def test_a_stream_that_was_taken_over_gets_no_end_though_the_other_side_of_a_split_ended_it() -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(50)
        room.store()
        room.restart()
        room.advance(10)
        async with connected(room, {"from": ""}) as received:
            await live(room, 8)
            room._note(End("aspen", "1", 49))
            await live(room, 8)
        assert seqs(received, "1") == [*range(50)] and not any(isinstance(it, End) for it in received)

    asyncio.run(story())


def test_a_client_is_told_of_frames_that_a_replaced_gateway_saves_after_it_has_resumed() -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(44)
        room.store()
        room.archive_is_up = room.recovers = False
        room.advance(6)
        room.archive_is_up = True
        room.restart(repeated=5)
        async with connected(room, {"from": "1:50", "saved": "1:44", "epoch": "1"}) as received:
            await live(room, 8)
            assert not saves(received, "1")
            frames = [it for it in room.history if isinstance(it, Frame) and it.stream == "1"][44:]
            events: list[Event] = [*frames, *(Saved("aspen", "1", it.seq, it.digest, (1, 2)) for it in frames)]
            at_once(Writer(room.archive.open("aspen")).exchange(Request(1, tuple((room.now, it) for it in events))))
            await live(room, 80)
        assert saves(received, "1") == [*range(44, 50)]

    asyncio.run(story())


def test_a_leader_gives_way_when_it_rescues_a_link_that_takes_over_its_own_stream() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(3)
        leader = leader_of(room)
        while not (unsaved := leader.writer.unsaved_of(stream := room.frames[-1][0].stream)):
            room.run(0.01)
        rival = Names(leader.term + 1).stream(plan_id_of(stream))
        first = replace(unsaved[0].record, stream=rival, seq=0, follows=(stream, 10))
        leader._save(Unsaved(first, False, is_rescued=True), room.now)
        room.run(6)
        assert room.gateway.term > leader.term


@pytest.mark.slow
@pytest.mark.parametrize("ahead", [0, 1])
def test_a_leader_that_is_told_of_a_higher_term_starts_again_and_loses_nothing(ahead: int) -> None:
    with StubbedRoom() as room:
        room.run(3)
        room.gateway.give_way((term := room.gateway.term) + ahead)
        room.run(6)
        assert (room.gateway.term > term) == bool(ahead)
        assert_seamless(room)


@pytest.mark.slow
def test_two_coordinators_that_link_the_same_streams_in_opposite_directions_make_no_loop() -> None:
    with StubbedRoom(talkers=2) as room:
        room.run(3)
        plan = room.node(0)._plans.newest
        assert plan
        coordinator, (one, other) = room.node(plan.coordinator)._coordinator, [it.stream for it in plan.published]
        assert coordinator
        for link in ((one, other), (other, one)):
            coordinator._talkers.links.append(link)
            coordinator._outbid = True
            room.run(2)
        assert len(links(room)) == 1
