"""A client gets every `saved` and plan that it is owed, each `saved` true as it leaves, and none that it is not."""

import asyncio
from unittest.mock import Mock, patch

import pytest

from micmesh.events import Groups, Saved
from micmesh.gateway.api import feed
from micmesh.web.access import DropError
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.served_room import Reader, ServedRoom
from tests.gateway.test_failover import leader_of
from tests.gateway.test_resuming import connected, live, saves, seqs


@pytest.fixture(autouse=True)
def no_waiting(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(feed, "_RETRY_S", 0)
    monkeypatch.setattr(feed, "_KEEPERS_POLL_S", 0, raising=False)


@pytest.mark.slow
def test_a_slow_reader_gets_every_saved_and_none_that_names_a_keeper_that_was_wiped_meanwhile() -> None:
    async def story() -> None:
        async def read() -> None:
            async for run in feed.Feed(gateway.recent, gateway, None, lambda: gateway.now_s).runs():
                await is_reading.wait()
                got.extend(it for it in run if isinstance(it, Saved))

        with ServedRoom([], nodes=8, talkers=1, loss=0) as room:
            gateway, got, is_reading = room._room.gateway, list[Saved](), asyncio.Event()
            reading = asyncio.create_task(read())
            history = [it for it, _ in room.notices if isinstance(it, Saved)]
            await room.serve(3)
            for node in (wiped := {*leader_of(room)._keepers.keepers}):
                room.strike(do="kill", target=node, disk="empty")
            await room.serve(0.6)
            said = [it.seq for it, _ in room.notices if isinstance(it, Saved)]
            is_reading.set()
            await room.serve(5)
            reading.cancel()
        assert said and [it.seq for it in got][: len(said)] == said
        assert all(len({*it.on}) == len(it.on) == 2 for it in got)
        assert all(wiped.isdisjoint(it.on) or it in history for it in got)

    asyncio.run(story())


@pytest.mark.parametrize("also", ["", ",1-2:8"])
def test_a_client_that_names_only_frames_is_sent_a_dead_gateways_saved_again(also: str) -> None:
    """It was sent those frames from the archive while their `saved` waited, and was then cut off."""

    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1-1")
        room.advance(400)
        room.store()
        room.restart()
        room.advance(8)
        async with connected(room, {"from": "1-1:400" + also}) as got:
            await live(room, 16)
        assert saves(got, "1-1") == [*range(400)] and not seqs(got, "1-1")

    asyncio.run(story())


@pytest.mark.slow
def test_a_client_that_left_while_the_archive_was_slow_to_confirm_a_plan_gets_that_plan() -> None:
    async def story() -> None:
        readers = list[Reader]()
        with ServedRoom(readers, talkers=1, loss=0) as room:
            await room.serve(3)
            room.cast.append(room.cast[0])
            while not leader_of(room).writer._notices_in_flight:
                room.run(0.001)
            with patch.object(room.gateway, "answered") as answered:
                room.run(1)
                had = [it for it, _ in room.frames]
                room.run(0.5)
            room.gateway.answered(*answered.call_args.args)
            since = room.now
            room.run(2)
            missed = {it.epoch for it, at in room.notices if isinstance(it, Groups) and at >= since}
            room.strike(do="kill", target="gateway", for_s=0.2)
            room.run(3)
            readers.append(reader := Reader(only_from=True))
            for frame in had:
                reader._progress.record(frame)
            await room.serve(2)
            reader.leave()
        assert missed and missed <= {it.epoch for it in reader.got if isinstance(it, Groups)}

    asyncio.run(story())


def test_a_gateway_does_not_take_a_client_back_that_has_had_a_later_ones_frames() -> None:
    async def story() -> None:
        (room := ScriptedRoom()).begin("1-1")
        room.advance(40)
        room.recent.saving = Mock(term=1)
        async with connected(room, {"from": "1-1:10,1-2:5", "epoch": "1"}) as got:
            assert not got

    with pytest.raises(DropError, match="later gateway"):
        asyncio.run(story())


@pytest.mark.slow
def test_a_saved_from_before_a_client_came_waits_for_no_keeper() -> None:
    """A client that stays only briefly would never get it."""

    async def story() -> None:
        readers = list[Reader]()
        with ServedRoom(readers, nodes=4, talkers=1, loss=0) as room:
            room.run(3)
            room.strike(do="kill", target="any", count=4)
            room.run(1)
            readers.append(reader := Reader(only_from=True))
            await room.serve(0.5)
            reader.leave()
        said = {it.seq for it, _ in room.notices if isinstance(it, Saved)}
        assert said and said == {it.seq for it in reader.got if isinstance(it, Saved)}

    asyncio.run(story())
