"""Bugs that the check of the promises for 0.5 found, on virtual time. See journal/promises-0.5.md."""

import asyncio
import math
from unittest.mock import patch

import pytest

from micmesh.events import EarlierGroups, Frame, Groups, SameTalker, Saved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import ScriptedTalker
from micmesh.terms import term_of
from tests.gateway import served_room
from tests.gateway.served_room import Reader, ServedRoom

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PR2: it waits for only 3 s")
def test_a_labs_room_does_not_close_before_its_second_look() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(4)
        room.strike(do="radio", kbps=100, for_s=20)
        room.run(20)
        room.gateway.close(closed_at := room.now)
        while not room.gateway.finished and room.now < closed_at + 60:
            room.run(0.25)
        assert room.gateway.finished
        assert room.gateway.owed_from > closed_at - 1


def test_a_client_that_left_before_the_mirror_began_gets_every_saved_from_the_twin() -> None:
    async def story() -> None:
        reader = Reader(only_from=True)
        with ServedRoom([reader], nodes=4, talkers=1, standby_gateway=True, loss=0) as room:
            await room.serve(3)
            room.strike(do="pause", target="archive", count=3, for_s=1)
            await room.serve(0.8)
            reader.leave()
            had = {(event.stream, event.seq) for event in reader.got if isinstance(event, Frame)}
            room.strike(do="kill", target="standby", for_s=1)
            await room.serve(6)
            room.strike(do="kill", target="gateway")
            await room.serve(8)
            reader.leave()
        saved = {(event.stream, event.seq) for event in reader.got if isinstance(event, Saved)}
        assert had <= saved

    asyncio.run(story())


def test_a_client_that_left_before_the_mirrors_first_saved_gets_every_saved_from_the_twin() -> None:
    async def story() -> None:
        reader = Reader(only_from=True)
        with ServedRoom([reader], nodes=4, talkers=1, standby_gateway=True, loss=0) as room:
            await room.serve(3)
            room.strike(do="pause", target="archive", count=3, for_s=5)
            room.strike(do="kill", target="standby", for_s=1)
            await room.serve(4.5)
            reader.leave()
            had = {(event.stream, event.seq) for event in reader.got if isinstance(event, Frame)}
            await room.serve(5)
            room.strike(do="kill", target="gateway")
            await room.serve(8)
            reader.leave()
            assert room.gateway.has_succeeded
        saved = {(event.stream, event.seq) for event in reader.got if isinstance(event, Saved)}
        assert had <= saved

    asyncio.run(story())


def test_a_client_gets_every_saved_of_a_stream_that_ended_before_the_mirror_began() -> None:
    async def story() -> None:
        reader = Reader(only_from=True)
        with ServedRoom([reader], nodes=6, talkers=1, standby_gateway=True, loss=0) as room:
            room.cast.append(ScriptedTalker(-math.inf, 4, math.inf))
            await room.serve(3)
            room.strike(do="pause", target="archive", count=3, for_s=11)
            room.strike(do="kill", target="standby", for_s=7)
            await room.serve(10.5)
            reader.leave()
            had = {(event.stream, event.seq) for event in reader.got if isinstance(event, Frame)}
            await room.serve(5)
            room.strike(do="kill", target="gateway")
            await room.serve(8)
            reader.leave()
            assert room.gateway.has_succeeded
        saved = {(event.stream, event.seq) for event in reader.got if isinstance(event, Saved)}
        assert had <= saved

    asyncio.run(story())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PR4: an announced end goes without its link")
def test_a_takeover_with_no_frames_is_stored_though_the_announcement_had_space_only_for_its_end() -> None:
    def only_ends(told, _):
        return [frontier for frontier in told if frontier.has_ended]

    with StubbedRoom(nodes=8, talkers=1) as room, patch("micmesh.gateway.announcing.progress._filling", only_ends):
        room.run(4)
        room.strike(do="pause", target="gateway", for_s=0.9)
        room.run(0.88)
        room.strike(do="kill", target="gateway", for_s=0.33, disk="empty")
        room.strike(do="kill", target="archive", count=3, for_s=12)
        room.run(5)
        (link,) = (event for event, _ in room.notices if isinstance(event, SameTalker) and event.takeover)
        room.strike(do="kill", target="gateway", for_s=2.2)
        room.run(16)
        assert link in room.archived()


WAITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="PR5: its frames wait for the archive")


@pytest.mark.parametrize(
    ("only_from", "takeovers", "away_s"),
    [
        (False, 2, 0),
        (False, 2, 0.2),
        (True, 1, 0),
        (True, 1, 0.2),
        (True, 2, 0),
        pytest.param(True, 2, 0.2, marks=WAITS),
    ],
)
def test_a_twins_frames_wait_for_no_summary_of_the_archive(only_from: bool, takeovers: int, away_s: float) -> None:
    async def never_answered(*_: object) -> None:
        await asyncio.Event().wait()

    async def story() -> None:
        reader = Reader(only_from, away_s)
        with ServedRoom([reader], nodes=4, talkers=1, standby_gateway=True, loss=0) as room:
            await room.serve(3)
            for _ in range(takeovers - 1):
                room.strike(do="kill", target="gateway", for_s=1)
                await room.serve(8)
            with patch.object(served_room, "read_summary_at", never_answered):
                room.strike(do="kill", target="gateway")
                await room.serve(1)
                reader.leave()
        terms = {term_of(event.stream) for event in reader.got if isinstance(event, Frame)}
        assert len(terms) == takeovers + 1

    asyncio.run(story())


def test_a_client_that_left_before_the_mirror_began_gets_every_plan_from_the_twin() -> None:
    async def story() -> None:
        reader = Reader(only_from=True)
        with ServedRoom([reader], nodes=6, talkers=1, standby_gateway=True, loss=0) as room:
            await room.serve(3)
            reader.leave()
            room.strike(do="kill", target="standby", for_s=6)
            room.cast += [ScriptedTalker(4, math.inf, math.inf), ScriptedTalker(6, math.inf, math.inf)]
            await room.serve(10)
            published = {event.epoch for event, _ in room.notices if isinstance(event, Groups)}
            room.strike(do="kill", target="gateway")
            await room.serve(4)
            reader.leave()
            assert room.gateway.has_succeeded
        assert published <= {event.epoch for event in reader.got if isinstance(event, Groups | EarlierGroups)}

    asyncio.run(story())
