"""A client reads two proxies at once, and takes the first copy of each event."""

import asyncio
from contextlib import aclosing
from random import Random

import pytest
from msgspec.structs import replace

from micmesh.client import Client
from micmesh.client.merge import Merge, OutOfStepError, Path
from micmesh.events import End, Event, Frame, Gap, Groups, Joined, SameTalker, Saved
from tests.cable import cable
from tests.gateway.scripted_room import ScriptedRoom, free_access, until_connected
from tests.proxy.test_lateness import FRAME


def frame(seq: int, stream: str = "1-1") -> Frame:
    return replace(FRAME, stream=stream, seq=seq)


def two_paths(merge: Merge) -> tuple[Path, Path]:
    return Path(merge), Path(merge)


@pytest.mark.parametrize("seed", range(20))
def test_however_two_copies_interleave_the_client_gets_one(seed: int) -> None:
    random, room = Random(seed), ScriptedRoom()
    for talker in "12":
        room.begin(talker)
        room.advance(9)
    room.restart()
    room.advance(9)
    room.close()
    sent = room.history
    paths, places, got = two_paths(Merge(from_start=True)), [0, 0], list[Event]()
    while max(places) < len(sent):
        which = random.randrange(2)
        for event in sent[places[which] : places[which] + (count := random.randrange(1, 12))]:
            got += filter(None, [paths[which].take(event)])
        places[which] += count
    assert got == sent
    assert {type(event) for event in sent} == {Frame, Saved, Groups, SameTalker, End}


def test_what_one_server_repeats_or_leaves_out_is_not_hidden() -> None:
    path = Path(Merge(from_start=True))
    assert [path.take(frame(seq)) for seq in (0, 0, 2)] == [frame(0), frame(0), frame(2)]


def test_a_path_that_begins_a_stream_later_than_the_other_resumes() -> None:
    first, second = two_paths(merge := Merge(from_start=True))
    first.take(frame(99))
    with pytest.raises(OutOfStepError):
        second.take(frame(100))  # it would never bring the `saved` of 99
    assert Path(merge).query()["saved"] == "1-1:99"


def test_only_one_path_joins() -> None:
    first, second = two_paths(merge := Merge(from_start=False))
    assert first.take(Joined("aspen", 5.0)) is None
    with pytest.raises(OutOfStepError):
        second.take(Joined("aspen", 6.0))
    assert Path(merge).query()["since"] == "5.000000"


def test_a_path_to_a_gateway_that_has_been_replaced_brings_no_more_frames() -> None:
    first, second = two_paths(Merge(from_start=True))
    first.take(frame(0))
    first.take(SameTalker("aspen", "1-2", "1-1", takeover=True, from_seq=1))
    assert second.take(frame(0)) is None
    with pytest.raises(OutOfStepError):
        second.take(frame(1))


def test_a_gap_does_not_cover_frames_that_came_by_the_other_path() -> None:
    first, second = two_paths(Merge(from_start=True))
    first.take(frame(0))
    assert second.take(Gap("aspen", "1-1", 0, 5, "deleted")) == Gap("aspen", "1-1", 1, 5, "deleted")
    assert first.take(frame(1)) is None


@pytest.mark.parametrize("lost", [0, 1])
def test_a_frozen_path_is_not_waited_for(lost: int, monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> list[int]:
        room, access = ScriptedRoom(), free_access()
        room.begin("1")
        async with room.serving(access), cable(access.port) as first, cable(access.port) as second:
            async with aclosing(Client([first.url, second.url]).frames("aspen")) as frames:
                reading = asyncio.ensure_future(anext(frames))
                await until_connected(room, clients=2)
                room.advance(5)
                got = [await reading, *[await anext(frames) for _ in range(4)]]
                (first, second)[lost].freeze()
                room.advance(100)
                got += [await anext(frames) for _ in range(100)]
                (first, second)[lost].cut()
            return [each.seq for each in got]

    monkeypatch.setattr("micmesh.client.live._QUIET_S", 3600)  # so it never notices
    assert asyncio.run(asyncio.wait_for(story(), 60)) == [*range(105)]
