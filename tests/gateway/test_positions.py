"""Whatever a client says of itself, its position leaves it no hole and holds across a clock that is set back."""

import asyncio
from itertools import pairwise
from random import Random

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import End, Frame, Gap, Groups
from micmesh.gateway.api.query import Query
from micmesh.web.access import RefusalError
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.test_resuming import connected, live, no_waiting, of_kind, seqs
from tests.gateway.test_saying_what_one_has import Visitor, loop

__all__ = ["loop", "no_waiting"]

ALL, BARE, AUDIT = (), ("from",), ("from", "saved", "epoch")
WITHOUT_TERM = "from", "saved", "epoch", "since", "forgot", "unsaved"  # as the Python client of 0.4.1 asks

_AMBIGUOUS = pytest.mark.xfail(raises=AssertionError, reason="LJ1: a reader of the whole history may send that query")


def join(loop: asyncio.Runner, room: ScriptedRoom, knows: tuple[str, ...], slots: int = 8) -> Visitor:
    """Returns a client that has been there once, as a fresh one."""

    async def visit() -> None:
        async with connected(room, {"since": "now"} if "since" in knows or not knows else None) as received:
            await live(room, slots)
        visitor.got += filter(visitor.progress.record, received)

    visitor = Visitor(room, *knows, from_start=False)
    loop.run(visit())
    return visitor


@pytest.mark.parametrize("takeovers", [1, 2])
@pytest.mark.parametrize(
    "knows", [ALL, pytest.param(BARE, marks=_AMBIGUOUS), pytest.param(AUDIT, marks=_AMBIGUOUS), WITHOUT_TERM]
)
def test_a_stream_that_is_rescued_after_a_client_joined_its_successor_leaves_it_no_hole(loop, knows, takeovers):
    room = ScriptedRoom()
    room.archive_is_up = room.recovers = False
    room.begin("1-1")
    room.advance(round(5 / SLOT_S))
    for _ in range(takeovers):
        room.restart()
        room.archive_is_up = True
        room.advance(round(26 / SLOT_S))
    visitor = join(loop, room, knows)
    room.recovers = True
    room.advance(round(70 / SLOT_S))
    room.restart()
    room.advance(8)
    loop.run(visitor.visit(16))
    times = sorted(frame.captured_at for frame in of_kind(visitor.got, Frame))
    assert times[-1] - times[0] > 70 and max(later - earlier for earlier, later in pairwise(times)) < 2 * SLOT_S
    assert not of_kind(visitor.got, Gap)


@pytest.mark.parametrize("knows", [ALL, WITHOUT_TERM, pytest.param(BARE, marks=_AMBIGUOUS)])
def test_nor_does_it_if_the_successor_is_rescued_too(loop, knows):
    room = ScriptedRoom()
    room.archive_is_up = room.recovers = False
    room.begin("1-1")
    room.advance(round(5 / SLOT_S))
    room.restart()
    room.advance(round(26 / SLOT_S))
    visitor = join(loop, room, knows)
    room.restart()
    room.archive_is_up = room.recovers = True
    room.advance(8)
    loop.run(visitor.visit(16))
    assert seqs(visitor.got, "1-3") and not seqs(visitor.got, "1-1")


@pytest.mark.parametrize("knows", [BARE, AUDIT])
def test_a_reader_of_all_that_names_only_its_frames_gets_a_rescued_stream_though_a_late_joiner_asks_alike(loop, knows):
    async def visit_both() -> None:
        async with connected(room, {"from": ""}) as read, connected(room, None) as joined:
            await live(room, 8)
        for visitor, events in ((reader, read), (joiner, joined)):
            visitor.got += filter(visitor.progress.record, (event for event in events if not isinstance(event, Gap)))

    room = ScriptedRoom()
    reader, joiner = Visitor(room, *knows), Visitor(room, *knows, from_start=False)
    room.archive_is_up = room.recovers = False
    room.begin("1-1")
    room.advance(37)
    room.restart()
    room.archive_is_up = True
    room.advance(round(26 / SLOT_S))
    loop.run(visit_both())
    assert seqs(reader.got, "1-2")[0] == 0 < seqs(joiner.got, "1-2")[0]
    assert all(reader.progress.query()[name] == joiner.progress.query()[name] for name in knows)
    room.recovers = True
    room.advance(8)
    loop.run(reader.visit(16))
    assert seqs(reader.got, "1-1") == [*range(37)]


@pytest.mark.parametrize("archive_is_up", [True, False])
@pytest.mark.parametrize("set_back_s", [30, 200])
@pytest.mark.parametrize(("knows", "has_a_plan"), [(ALL, False), (ALL, True), (WITHOUT_TERM, True)])
def test_a_later_gateways_streams_are_owed_though_its_clock_dates_them_before_the_client_joined(
    loop, knows, has_a_plan, set_back_s, archive_is_up
):
    """A room's date can be set back only while it has dated no sound."""
    room = ScriptedRoom()
    room.now += set_back_s
    if has_a_plan:
        room.regroup()
        room.store()
    visitor = join(loop, room, knows)
    room._term = room._epoch = 8  # a real gateway's epochs begin at its term
    room.restart(after_s=-set_back_s)
    room.begin("2-9")
    room.advance(20)
    room.end("2")
    room.store()
    room.now += set_back_s + 100
    room.archive_is_up = archive_is_up
    room.restart()
    loop.run(visitor.visit(8))
    room.archive_is_up = True
    room.advance(8)
    loop.run(visitor.visit(16))
    assert seqs(visitor.got, "2-9") == [*range(20)] and End("aspen", "2-9", 19) in visitor.got
    assert of_kind(visitor.got, Groups) == of_kind(room.history, Groups)


@pytest.mark.slow
@pytest.mark.virtual
@pytest.mark.parametrize("seed", range(100))
def test_a_client_with_only_from_that_goes_live_at_a_takeover_misses_nothing_of_the_last_second(loop, seed):
    visitor, random = Visitor(room := ScriptedRoom(), "from"), Random(seed)
    room.begin("1")
    loop.run(visitor.visit(random.randrange(36, 44)))
    for act in (room.regroup, lambda: room.begin("2"), lambda: room.end("2"))[: random.randrange(4)]:
        act()
        room.advance(random.randrange(1, 5))
    room.advance()
    room.archive_is_up = False
    room._term = room._epoch = 8
    room.restart()
    loop.run(visitor.visit(36))
    assert seqs(visitor.got, "1-9")
    room.archive_is_up = True
    for slots in (*random.choices(range(8), k=4), 40):
        room.advance(random.randrange(8))
        loop.run(visitor.visit(slots))
    assert {*of_kind(visitor.got, Frame)} == {*of_kind(room.history, Frame)}
    epochs = [plan.epoch for plan in of_kind(visitor.got, Groups)]
    assert {*epochs} == {plan.epoch for plan in of_kind(room.history, Groups)}
    assert epochs == sorted(epochs)


@pytest.mark.slow
@pytest.mark.virtual
@pytest.mark.parametrize("knows", [ALL, BARE, AUDIT])
def test_a_client_resumes_after_the_gateway_has_forgotten_all_its_streams(loop, knows):
    room = ScriptedRoom()
    for talker in (1, 2):
        room.begin(f"{talker}-1")
        room.advance(40)
        room.end("1") if talker == 1 else room.advance(400)
    visitor = join(loop, room, knows)
    room.advance(8)
    room.end("2")
    for talker in range(3, 270):
        room.begin(f"{talker}-1")
        room.advance(4)
        room.end(str(talker))
    room.store()
    room.restart()
    assert "2-1" not in room.recent.extents
    loop.run(visitor.visit(40))
    owed = [frame for frame in of_kind(room.history, Frame) if frame.stream != "1-1"][440:]
    assert sorted(of_kind(visitor.got, Frame), key=repr) == sorted(owed, key=repr)


@pytest.mark.parametrize("query", [{"from": "", "term": "5"}, {"from": "", "since": "5", "term": "x"}])
def test_a_term_that_cannot_be_used_is_refused(query):
    with pytest.raises(RefusalError, match="term="):
        Query.parse(query)


def test_a_client_that_gives_back_a_term_of_0_is_not_taken_to_have_joined_before_every_gateway(loop):
    async def visit() -> list[Frame]:
        async with connected(room, {"from": "", "since": f"{room.now:.6f}", "term": "0"}) as received:
            await live(room, 8)
        return of_kind(received, Frame)

    room = ScriptedRoom()
    room.begin("1-1")
    room.advance(40)
    room.end("1")
    room.begin("2-1")
    room.advance(40)
    assert {frame.stream for frame in loop.run(visit())} == {"2-1"}
