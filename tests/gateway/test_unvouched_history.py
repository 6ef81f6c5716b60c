"""While one archive server is silent and another may have lost its disk, old sound waits and the present goes on."""

import asyncio
import math

import pytest

from micmesh.events import Frame, Gap
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.test_resuming import connected, live, no_waiting, of_kind, seqs

__all__ = ["no_waiting"]

THIRD = pytest.mark.parametrize("third", ["restarts", "was cut off"])


def room_with_a_stream():
    room = ScriptedRoom()
    room.begin("1")
    room.advance(40)
    room.store()
    return room


def leave_it_to_a_silent_server(room, third):
    """Server 2 comes back, server 0 has a new disk, server 1 is off, and the gateway starts anew."""
    servers = room.archive.servers
    servers[2].answers_from_s, servers[1].answers_from_s = -math.inf, math.inf
    if third == "restarts":
        servers[2].lose_power("kept")
    servers[0].lose_power("empty")
    room.restart(after_s=120, forgets=True)


@THIRD
@pytest.mark.parametrize("query", [{"from": ""}, {"from": "", "since": "0"}, {"from": "1:5"}])
def test_no_client_gets_sound_that_only_a_silent_server_knows_to_be_deleted(third, query):
    async def story():
        room = room_with_a_stream()
        room.archive.servers[2].answers_from_s = math.inf
        room.archive.order(room.name, *room.erasures())
        leave_it_to_a_silent_server(room, third)
        async with connected(room, query) as received:
            await live(room, 4)
            assert not seqs(received, "1")
            room.archive.servers[1].answers_from_s = -math.inf
            await live(room, 28)
        assert not seqs(received, "1") and seqs(received, "1-2") == [*range(32)]
        assert {(it.stream, it.why) for it in of_kind(received, Gap)} == {("1", "deleted")}

    asyncio.run(story())


@THIRD
@pytest.mark.parametrize("query", [{"from": ""}, {"from": "", "since": "0"}])
def test_the_whole_history_is_given_whole_or_not_yet(third, query):
    async def story():
        room = room_with_a_stream()
        room.archive.servers[2].answers_from_s = math.inf
        room.begin("2")
        room.advance(40)
        for stream in "12":
            room.end(stream)
        room.store()
        leave_it_to_a_silent_server(room, third)
        room.begin("3")
        async with connected(room, query) as received:
            await live(room, 4)
            assert {it.stream for it in of_kind(received, Frame)} <= {"3"}
            room.archive.servers[1].answers_from_s = -math.inf
            await live(room, 28)
        assert [len(seqs(received, it)) for it in "123"] == [80, 40, 32] and not of_kind(received, Gap)

    asyncio.run(story())


@pytest.mark.parametrize("more", [{}, {"epoch": "1"}, {"epoch": "1", "since": "1700000000"}])
def test_after_a_power_cut_with_a_dead_server_a_client_goes_on_live_and_gets_the_rest_later(more):
    async def story():
        room = room_with_a_stream()
        for server in room.archive.servers:
            server.lose_power("kept")
        room.archive.servers[1].answers_from_s = math.inf
        room.restart(after_s=120)
        async with connected(room, {"from": "1:5"} | more) as received:
            room.advance(56)
            await live(room, 4)
            assert seqs(received, "1-2") == [*range(60)]
            room.archive.servers[1].lose_power("empty")
            room.archive.servers[1].answers_from_s = -math.inf
            await live(room, 28)
        assert seqs(received, "1") == [*range(5, 40)] and not of_kind(received, Gap)

    asyncio.run(story())
