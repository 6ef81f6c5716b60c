"""What a client is owed when its frames alone do not show where it is."""

import asyncio
from collections import Counter
from collections.abc import AsyncGenerator, Iterator
from random import Random
from unittest.mock import patch

import aiohttp
import pytest
import uvloop
from msgspec.structs import replace
from numpy import base_repr

from micmesh.archive.exchange import Request
from micmesh.archive.history import IsSpared, Page
from micmesh.archive.writer import Writer
from micmesh.client import Client
from micmesh.client.progress import Progress
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import EarlierGroups, End, Event, Frame, Gap, Groups, Joined, SameTalker, Saved, from_message
from micmesh.gateway.api.door import Door, HistoryLimit
from micmesh.gateway.terms import next_term
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.orders.facts import ROOM, Release, Withhold
from micmesh.orders.takes import UNLABELLED
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy, until_connected
from tests.gateway.test_resuming import connected, live, no_waiting, of_kind, saves, seqs

__all__ = ["no_waiting"]


@pytest.fixture
def loop() -> Iterator[asyncio.Runner]:
    with asyncio.Runner() as runner:
        yield runner


class Visitor:
    """Comes and goes, and says only the parameters that it `knows`, or all of them."""

    def __init__(self, room: ScriptedRoom, *knows: str, from_start: bool = True) -> None:
        self.got: list[Event] = []
        self.progress = Progress(from_start)
        self._room, self._knows = room, knows

    async def visit(self, slots: int) -> None:
        query = {name: it for name, it in self.progress.query().items() if name in self._knows or not self._knows}
        async with connected(self._room, query) as received:
            await live(self._room, slots)
        self.got += filter(self.progress.record, received)


@pytest.mark.parametrize("saved_until", [5, 8])
def test_a_client_that_reconnects_gets_no_saved_for_frames_that_its_token_may_not_have(
    loop: asyncio.Runner, saved_until: int
) -> None:
    room, progress, got = ScriptedRoom(), Progress(from_start=True), list[Event]()
    room.begin("1")
    room.advance(20)
    room.end("1")
    room.store()
    had = [it for it in room.history if isinstance(it, Frame | Saved)]
    got += filter(progress.record, (it for it in had if it.seq < (8 if isinstance(it, Frame) else saved_until)))

    async def visit() -> None:
        async with connected(room, progress.query()) as received:
            await live(room, 4)
        door = Door(room.recent, lambda: room.now, HistoryLimit(room.now))
        got.extend(filter(progress.record, (it for event in received for it in door.leaving([event]))))

    for _ in range(3):
        loop.run(visit())
    assert seqs(got, "1") == saves(got, "1") == [*range(8)]


def fetch_owed_sound(room: ScriptedRoom, stream: str) -> None:
    """Publishes ten frames that were captured 15 s ago, and their end."""
    room._next_seq[stream] = 0
    for seq in range(10):
        frame = replace(room._next_frame(stream, degraded=True), captured_at=room.now - 15 + seq * SLOT_S)
        room._note(frame)
    room._note(End(room.name, stream, room._next_seq.pop(stream) - 1))


@pytest.mark.parametrize("knows", [(), ("from",), ("from", "saved", "epoch")])
def test_a_client_that_asked_for_the_whole_history_gets_it_after_a_reconnection(
    loop: asyncio.Runner, knows: tuple[str, ...]
) -> None:
    visitor = Visitor(room := ScriptedRoom(), *knows)
    room.begin("1")
    room.advance(100)
    room.end("1")
    room.advance(60)
    room.archive_is_up = False
    room.restart()
    room.begin("2-2")
    loop.run(visitor.visit(20))
    assert knows or seqs(visitor.got, "2-2") == [*range(20)], "with since= it need not wait for the archive"
    room.archive_is_up = True
    room.advance(8)
    loop.run(visitor.visit(20))
    assert (seqs(visitor.got, "1"), seqs(visitor.got, "2-2")) == ([*range(100)], [*range(48)])
    assert of_kind(visitor.got, Groups) == of_kind(room.history, Groups)


@pytest.mark.parametrize("knows", [(), ("from",)])
def test_a_client_gets_a_stream_that_was_rescued_while_it_was_away(
    loop: asyncio.Runner, knows: tuple[str, ...]
) -> None:
    """Stream 2 is published just before its gateway dies, and after the client has left."""
    visitor = Visitor(room := ScriptedRoom(), *knows)
    room.begin("1")
    loop.run(visitor.visit(40))
    room.store()
    room.archive_is_up = room.recovers = False
    room.begin("2")
    room.advance(10)
    room.end("2")
    room.advance(2)
    room.archive_is_up = True
    room.restart(repeated=12)
    loop.run(visitor.visit(40))
    room.recovers = True
    room.advance(8)
    loop.run(visitor.visit(8))
    assert seqs(visitor.got, "2") == [*range(10)]


@pytest.mark.parametrize("knows", [(), ("from",)])
def test_a_client_gets_the_only_stream_of_a_gateway_that_it_never_met(
    loop: asyncio.Runner, knows: tuple[str, ...]
) -> None:
    visitor = Visitor(room := ScriptedRoom(), *knows)
    room.begin("1-1")
    loop.run(visitor.visit(40))
    room.store()
    room.restart()
    room.advance(40)
    room.end("1")
    room.store()
    room.archive_is_up = False
    room.restart(after_s=5)
    room.begin("2-3")
    loop.run(visitor.visit(20))
    room.archive_is_up = True
    room.advance(8)
    loop.run(visitor.visit(20))
    assert seqs(visitor.got, "1-2") == [*range(40)]


def test_a_client_that_says_only_from_gets_a_stream_that_began_and_ended_after_it_left_a_gateway_that_then_died(
    loop: asyncio.Runner,
) -> None:
    """It goes live while the archive is away, and so comes again with later frames."""
    visitor = Visitor(room := ScriptedRoom(), "from")
    room.begin("1-1")
    loop.run(visitor.visit(40))
    room.advance(20)
    room.end("1")
    room.advance(20)
    room.begin("2-1")
    room.advance(40)
    room.end("2")
    room.store()
    room.archive_is_up = False
    room.restart(after_s=5)
    room.begin("3-2")
    loop.run(visitor.visit(20))
    assert seqs(visitor.got, "3-2") == [*range(20)], "it has met the last gateway, and need not wait"
    room.archive_is_up = True
    room.advance(8)
    loop.run(visitor.visit(20))
    assert (seqs(visitor.got, "1-1"), seqs(visitor.got, "2-1")) == ([*range(60)], [*range(40)])


@pytest.mark.parametrize("knows", [(), ("from", "epoch"), ("from",)])
def test_a_client_gets_a_stream_that_had_ended_and_is_rescued_after_it_has_read_past_it(
    loop: asyncio.Runner, knows: tuple[str, ...]
) -> None:
    visitor = Visitor(room := ScriptedRoom(), *knows)
    room.archive_is_up = room.recovers = False
    room.begin("1-1")
    room.advance(37)
    room.end("1")
    room.archive_is_up = True
    room.restart(after_s=8)
    room.begin("2-2")
    loop.run(visitor.visit(80))
    room.recovers = True
    room.advance(8)
    loop.run(visitor.visit(20))
    assert seqs(visitor.got, "1-1") == [*range(37)]


@pytest.mark.parametrize("has_had_a_plan", [False, True])
def test_a_client_that_has_left_streams_out_still_gets_an_older_one_that_it_missed_and_nothing_twice(
    loop: asyncio.Runner, has_had_a_plan: bool
) -> None:
    visitor = Visitor(room := ScriptedRoom())
    if has_had_a_plan:
        room.regroup()
        room.store()
        loop.run(visitor.visit(4))
    room.begin("1-1")
    room.advance(40)
    room.end("1")
    room.advance(200)
    room.archive_is_up = False
    room.restart()
    for talker in range(2, 72):
        room.begin(f"{talker}-100")
        loop.run(visitor.visit(8))
        room.end(str(talker))
    assert "forgot" in visitor.progress.query() and not seqs(visitor.got, "1-1")
    room.archive_is_up = True
    room.advance(8)
    loop.run(visitor.visit(20))
    for kind in (Frame, Saved, End):
        assert Counter(map(repr, of_kind(visitor.got, kind))) == Counter(map(repr, of_kind(room.history, kind)))


@pytest.mark.parametrize("restarts", [False, True])
def test_a_client_that_loses_its_connection_in_a_quiet_room_misses_nothing_and_gets_nothing_older(
    loop: asyncio.Runner,
    restarts: bool,
) -> None:
    visitor = Visitor(room := ScriptedRoom(), from_start=False)
    room.begin("1-1")
    room.advance(20)
    room.end("1")
    room.advance(20)
    loop.run(visitor.visit(4))
    room.begin("2-1")
    room.advance(200)
    room.end("2")
    room.advance(8)
    if restarts:
        room.restart()
    loop.run(visitor.visit(4))
    assert (seqs(visitor.got, "1-1"), seqs(visitor.got, "2-1")) == ([], [*range(200)])
    assert of_kind(visitor.got, Groups) == of_kind(room.history, Groups)[1:]


def test_a_client_gets_sound_from_before_it_joined_that_was_published_while_it_was_away(loop: asyncio.Runner) -> None:
    """A gateway fetches owed sound late, and dies. A client that had stayed would have been sent that stream."""
    visitor = Visitor(room := ScriptedRoom(), from_start=False)
    room.begin("1-1")
    room.advance(300)
    loop.run(visitor.visit(20))
    room.advance(20)
    fetch_owed_sound(room, "1-1-1")
    room.advance(60)
    room.restart()
    loop.run(visitor.visit(8))
    assert seqs(visitor.got, "1-1-1") == [*range(10)]


def test_a_client_that_names_only_frames_gets_the_saves_of_owed_sound_that_it_had_after_later_frames() -> None:
    """History is read by time of capture, so it can bring the present before memory brings such a stream."""

    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1-1")
        room.advance(300)
        fetch_owed_sound(room, "1-1-1")
        room.advance(60)
        async with connected(room, {"from": "1-1:360,1-1-1:10"}) as received:
            await live(room, 4)
        assert saves(received, "1-1-1") == [*range(10)]

    asyncio.run(story())


def test_a_client_gets_a_stream_that_is_rescued_late_and_is_older_than_all_that_it_names(loop: asyncio.Runner) -> None:
    visitor = Visitor(room := ScriptedRoom())
    room.archive_is_up = room.recovers = False
    room.begin("1-1")
    room.advance(20)
    room.end("1")
    room.archive_is_up = True
    room.restart(after_s=30)
    room.begin("2-2")
    loop.run(visitor.visit(100))
    room.recovers = True
    room.advance(8)
    loop.run(visitor.visit(8))
    assert seqs(visitor.got, "1-1") == [*range(20)]


def test_a_fresh_client_that_leaves_among_a_young_streams_first_frames_is_not_taken_back_to_an_earlier_plan() -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        for _ in range(3):
            room.advance(20)
            room.regroup()
        room.advance(20)
        async with connected(room, None) as before:
            pass
        assert of_kind(before, Groups)[-1] == room.recent.groups
        del before[before.index(of_kind(before, Frame)[10]) :]
        async with connected(room, {"from": "1:10"}) as after:
            pass
        epochs = [event.epoch for event in before + after if isinstance(event, Groups)]
        assert epochs == sorted(epochs)

    asyncio.run(story())


@pytest.mark.slow
def test_only_a_client_that_asks_is_told_when_it_joined_and_the_python_client_resumes_from_there() -> None:
    async def story() -> None:
        room, inner, outer = ScriptedRoom(), free_access(), free_access()
        room.regroup()
        room.store()
        async with proxy({"aspen": inner.url}, outer), aiohttp.ClientSession() as session, asyncio.timeout(60):
            async with room.serving(inner):
                url, events = f"{outer.url}/v1/rooms/aspen/live", Client(outer.url).events("aspen")
                assert isinstance(await anext(events), Groups)
                async with session.ws_connect(url) as socket:
                    assert isinstance(from_message(await socket.receive_str()), Groups)
                for query in ("since=5", "from=&since=now", "from=&since=nan"):
                    assert (await session.get(f"{url}?{query}")).status == 400
            room.begin("1-1")
            room.advance(200)
            room.close()
            async with room.serving(inner):
                assert seqs([it async for it in events], "1-1") == [*range(200)]

    uvloop.run(story())


def test_a_client_of_the_clear_signal_resumes_after_a_takeover_without_reading_the_archive() -> None:
    async def story() -> None:
        room, access = ScriptedRoom(), free_access()
        room.begin("1-1")
        room.advance(20)
        room.restart()
        room.advance(20)
        with patch.object(room, "summary_at", lambda _: asyncio.Future()):
            async with room.serving(access), aiohttp.ClientSession() as session:
                query = {"signal": "clear", "from": "1-1:20,1-2:20", "epoch": "2"}
                socket = await session.ws_connect(f"{access.url}/v1/rooms/aspen/live", params=query)
                await until_connected(room)
                room.advance()
                while not isinstance(event := from_message((await socket.receive(20)).data), Frame):
                    pass
                assert (event.stream, event.seq) == ("1-2", 20)

    uvloop.run(story())


@pytest.mark.parametrize("knows", [(), ("from",)])
def test_a_client_that_is_one_frame_behind_at_a_takeover_stays_live_while_the_archive_is_away(
    loop: asyncio.Runner, knows: tuple[str, ...]
) -> None:
    visitor = Visitor(room := ScriptedRoom(), *knows)
    room.begin("1")
    loop.run(visitor.visit(39))
    room.advance()
    room.archive_is_up = False
    room.restart()
    loop.run(visitor.visit(36))
    assert seqs(visitor.got, "1-2") == [*range(36)]


def test_frames_that_are_erased_while_they_wait_for_an_earlier_streams_are_not_sent() -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(40)
        room.store()
        room.archive_is_up = room.recovers = False
        room.advance(5)
        room.archive_is_up = True
        room.restart()
        async with connected(room, {"from": "1:40"}) as received:
            await live(room, 10)
            room.learn(*room.erasures(room.now - 5, room.now - 0.18 + SLOT_S / 2, "1-2"))
            await live(room, 30)
        assert seqs(received, "1-2") == [*range(10, 40)] and Gap("aspen", "1-2", 0, 9, "deleted") in received

    asyncio.run(story())


@pytest.mark.parametrize("second", ["is released", "is still withheld", "is deleted"])
def test_frames_that_were_withheld_and_are_released_are_served_from_memory_again(second: str) -> None:
    async def story() -> None:
        room = ScriptedRoom()
        for stream in "12":
            room.begin(stream)
        await live(room, 40)
        room.store()
        whole, part = (Withhold(ROOM, UNLABELLED, ((1.0, room.now),), "voice", only) for only in ("", "2"))
        room.learn(whole, part, *room.erasures(only="2") * (second == "is deleted"))
        async with connected(room, {"from": ""}) as withheld:
            pass
        assert not any(isinstance(it, Frame | Saved) for it in withheld)
        released = [whole] if second == "is still withheld" else [whole, part]
        room.learn(*(Release(ROOM, it.id, UNLABELLED, ((0.0, room.now),)) for it in released))
        room.archive_is_up = False
        async with connected(room, {"from": "1:0,2:0", "saved": "1:0,2:0", "epoch": "0"}) as kept:
            pass
        assert seqs(kept, "1") == [*range(40)] and seqs(kept, "2") == [*range(40 * (second == "is released"))]
        assert {it.stream for it in kept if isinstance(it, Gap)} == (set() if second == "is released" else {"2"})
        assert sum(isinstance(it, Saved) and it.stream == "1" for it in kept) == 40

    asyncio.run(story())


def test_a_link_that_is_published_while_history_is_read_comes_before_its_streams_frames() -> None:
    """The archive files a link by its publication, and so later than the frames that its stream catches up with."""

    async def story() -> None:
        room, link = ScriptedRoom(), SameTalker("aspen", "1-2", "1", takeover=True, from_seq=300)
        room.begin("1")
        room.advance(300)
        room.store()
        room._next_seq.clear()  # the test takes the stream over, in place of the script
        reached_at, pages_since = room.now, room.pages_since
        room.restart(after_s=40)

        async def meanwhile(since: float, is_spared: IsSpared | None = None) -> AsyncGenerator[Page, None]:
            if not room._next_seq:
                room._next_seq["1-2"] = 0
                room._note(link)
                now, room.now = room.now, reached_at
                for _ in range(20):
                    room.now += SLOT_S
                    room._unstored.append((now, frame := room._next_frame("1-2", degraded=True)))
                    room.recent.extend([frame], now)
                room.now = now
                room.store()
            async for page in pages_since(since, is_spared):
                yield page

        with patch.object(room, "pages_since", meanwhile):
            async with connected(room, {"from": ""}) as received:
                await live(room, 40)
        assert seqs(received, "1-2") and not seqs(received[: received.index(link)], "1-2")

    asyncio.run(story())


@pytest.mark.parametrize("says", [{}, {"saved": "1:40,1-2:20,1-3:8", "epoch": "3"}, {"epoch": "3", "since": "0"}])
def test_a_client_that_had_a_successors_frames_before_its_link_was_rescued_gets_the_link(says: dict[str, str]) -> None:
    async def story() -> None:
        room, link = ScriptedRoom(), SameTalker("aspen", "1-2", "1", takeover=True, from_seq=40)
        room.begin("1")
        room.advance(40)
        room.store()
        room.restart()
        room.advance(20)
        room.store()
        room.restart()
        room.advance(8)
        async with connected(room, {"from": "1:40,1-2:20,1-3:8", **says}) as received:
            await live(room, 8)
        assert link in received

    asyncio.run(story())


def test_a_stream_of_which_nothing_survives_is_ended_for_the_client_that_names_it_once_keepers_are_done() -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1-1")
        room.advance(40)
        room.restart()
        async with connected(room, {"from": "1-1:40,7-1:12"}) as received:
            await live(room, 16)
            assert not of_kind(received, End)
            room.advance(930)
            await live(room, 16)
        assert of_kind(received, End) == [End("aspen", "7-1", 11)]
        async with connected(room, {"from": "1-1:40,7-1:12"}) as later:
            await live(room, 16)
            room.close()
        assert End("aspen", "7-1", 11) in later

    asyncio.run(story())


@pytest.mark.parametrize("knows", [(), ("from", "saved", "epoch")])
@pytest.mark.parametrize("seed", range(2))
def test_a_client_is_sent_no_frame_twice_once_it_has_begun_to_forget_streams(seed: int, knows: tuple[str, ...]) -> None:
    """Eight talkers, whose streams stop up to a frame apart. Some gateways die before they have published a frame."""

    async def story() -> None:
        random, room, progress, got = Random(seed), ScriptedRoom(), Progress(from_start=True), list[Event]()
        for talker in range(1, 9):
            room.begin(f"{talker}-1")
        for _ in range(10):
            query = {name: it for name, it in progress.query().items() if name in knows or not knows}
            async with connected(room, query) as received:
                await live(room, 12)
                everyone, room._next_seq = room._next_seq, dict(random.sample([*room._next_seq.items()], 4))
                await live(room, 1)
                room._next_seq = everyone | room._next_seq
            got += filter(progress.record, received)
            if random.random() < 0.5:
                room.begin(f"{100 + len(got)}-{room._term}")
                room.advance(4)
                room.end(f"{100 + len(got)}")
            for _ in range(random.choice([1, 1, 2])):
                room.restart()
        frames = [(it.stream, it.seq) for it in got if isinstance(it, Frame)]
        assert len(frames) == len({*frames}) and "forgot" in progress.query()

    asyncio.run(story())


@pytest.mark.parametrize("knows", [(), ("from", "saved", "epoch")])
def test_a_client_that_has_had_no_plan_is_not_made_to_read_the_whole_archive(
    loop: asyncio.Runner, knows: tuple[str, ...]
) -> None:
    """It joined a gateway that had started without the archive, and so had told no plan."""
    first = Visitor(room := ScriptedRoom(), from_start=False)
    for day in range(30):
        room.begin(f"{day + 1}-1")
        room.advance(20)
        room.end(f"{day + 1}")
        room.store()
        room.now += 86_400
    room.archive_is_up = False
    room.restart()
    room.begin("99-2")
    loop.run(first.visit(20))
    assert first.progress.query()["epoch"] == "0"
    room.archive_is_up = True
    room.advance(8)
    (second := Visitor(room, *knows)).progress = first.progress
    loop.run(second.visit(20))
    assert seqs(first.got + second.got, "99-2") == [*range(48)] and room.pages_read < 10


@pytest.mark.parametrize("slots", [10, 400])
@pytest.mark.parametrize("says", [{"epoch": "1"}, {}])
def test_a_client_gets_a_plan_that_was_stored_and_never_told(says: dict[str, str], slots: int) -> None:
    """The archive's answer does not come for so many slots, and the gateway dies first."""

    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(40)
        room.store()
        room._epoch += 1
        plan = Groups("aspen", room._epoch, {"1": (1, 2)})
        at_once(Writer(room.archive.open("aspen")).exchange(Request(1, ((room.now, plan),))))
        room.archive_is_up = False
        room.advance(slots)
        room.archive_is_up = True
        room.restart()
        room.advance(8)
        async with connected(room, {"from": f"1:{40 + slots}", **says}) as received:
            await live(room, 16)
        plans = [it for it in received if isinstance(it, Groups | EarlierGroups) and it.epoch > 1]
        assert plans[0] == (plan if says else EarlierGroups("aspen", 2, plan.groups))
        assert [it.epoch for it in of_kind(received, Groups)] == [2, 3][not says :] and len(plans) == 2

    asyncio.run(story())


def test_a_client_with_no_epoch_gets_the_plan_of_a_successor_that_has_no_frame_and_then_no_older_one(
    loop: asyncio.Runner,
) -> None:
    """Its second query is that of a client which lacks the dead gateway's last plan (C10). One answer serves both."""
    visitor = Visitor(room := ScriptedRoom(), "from")
    room.begin("1")
    room.advance(40)
    room.regroup()
    room.store()
    loop.run(visitor.visit(10))
    room.store()
    room.restart()
    room.store()
    for _ in range(2):
        loop.run(visitor.visit(0))
        epochs = [it.epoch for it in visitor.got if isinstance(it, Groups)]
        assert epochs == sorted(epochs) and epochs[-1] == 3
        assert visitor.progress.query()["from"] == "1:50"


def test_a_client_that_names_its_epoch_gets_a_plan_that_was_stored_just_as_the_archive_went_away() -> None:
    """The gateway never had the archive's answer, and went on for 20 s before it died."""

    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(40)
        room.store()
        room._epoch += 1
        plan = Groups("aspen", room._epoch, {"1": (1, 2)})
        at_once(room._writer.exchange(Request(1, ((room.now, plan),))))
        room.archive_is_up = room.recovers = False
        room.advance(310)
        room.archive_is_up = True
        room.restart()
        room.advance(8)
        async with connected(room, {"from": "1:350", "saved": "1:40", "epoch": "1"}) as received:
            await live(room, 16)
        assert [it.epoch for it in received if isinstance(it, Groups)] == [2, 3]

    asyncio.run(story())


def test_a_client_that_went_live_without_the_archive_is_not_taken_back_to_an_earlier_plan_when_that_returns() -> None:
    """It had plans 2 and 3, and then frames of a stream that the new gateway has yet to hear of."""

    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.advance(56)
        room.end("1")
        room.store()
        room.advance(16)
        room.begin("2")
        room.store()
        room.archive_is_up = room.recovers = False
        room.advance(20)
        room._next_seq.clear()
        room.restart()
        room.begin("3-2")
        room.advance(16)
        async with connected(room, {"from": "1:56,2:20"}) as received:
            await live(room, 16)
            assert seqs(received, "3-2")
            room.archive_is_up = True
            await live(room, 48)
        assert [it.epoch for it in received if isinstance(it, Groups)] == [3, 4]

    asyncio.run(story())


@pytest.mark.parametrize("knows", [("from", "epoch"), ("from",)])
def test_a_client_that_asks_for_the_whole_history_gets_the_plans_from_before_the_first_frame(
    loop: asyncio.Runner, knows: tuple[str, ...]
) -> None:
    visitor = Visitor(room := ScriptedRoom(), *knows)
    room.regroup()
    room.advance(8)
    room.begin("1")
    room.store()
    room.advance(8)
    loop.run(visitor.visit(20))
    first, *others = of_kind(room.history, Groups)
    first = first if "epoch" in knows else EarlierGroups("aspen", first.epoch, first.groups)
    assert [it for it in visitor.got if isinstance(it, Groups | EarlierGroups)] == [first, *others]


@pytest.mark.parametrize("restarts_again", [False, True])
@pytest.mark.parametrize("says", [{}, {"saved": "1:38,2:40,2-2:190", "epoch": "4"}, {"epoch": "4", "since": "0"}])
def test_a_client_that_is_sent_the_link_of_a_successor_with_no_frames_late_gets_its_end(
    says: dict[str, str], restarts_again: bool
) -> None:
    """The link waited for the last two frames of stream 1, and the client left before those were rescued."""

    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1")
        room.begin("2")
        room.advance(40)
        room.store()
        room.restart()
        room.end("1")
        room.advance(200)
        if restarts_again:
            room.store()
            room.restart()
        async with connected(room, {"from": "1:38,2:40,2-2:190", **says}) as received:
            await live(room, 16)
        assert SameTalker("aspen", "1-2", "1", takeover=True, from_seq=40) in received
        assert End("aspen", "1-2", -1) in received

    asyncio.run(story())


@pytest.mark.parametrize("asks_when", [True, False], ids=["from= and since=", "from= alone"])
def test_a_client_that_resumes_just_after_joining_is_not_taken_back_to_an_older_plan(asks_when: bool) -> None:
    async def story() -> None:
        room = ScriptedRoom()
        room.regroup()
        room.store()
        room.now += 0.17  # so that plan is from just before the first frame's capture
        room.begin("1")
        for _ in range(3):
            await live(room, 10)
            room.regroup()
        await live(room, 10)
        async with connected(room, {"since": "now"} if asks_when else None) as first:
            pass
        had = first[: first.index(of_kind(first, Frame)[0]) + 1]
        since = {"since": f"{had[0].at:.6f}"} if isinstance(had[0], Joined) else {}
        async with connected(room, {"from": "1:1", **since}) as second:
            await live(room, 10)
        epochs = [it.epoch for it in (*had, *second) if isinstance(it, Groups)]
        assert epochs == sorted(epochs) and room.recent.groups and epochs[-1] == room.recent.groups.epoch

    asyncio.run(story())


def joined_before_a_rescue(loop: asyncio.Runner, visitor: Visitor, room: ScriptedRoom) -> None:
    """The first gateway saved nothing of stream 1. The client comes and goes while the keepers still have it."""
    room.archive_is_up = room.recovers = False
    room.begin("1-1")
    room.advance(37)
    room.archive_is_up = True
    room.restart(after_s=8)
    room.begin("2-2")
    loop.run(visitor.visit(80))
    assert seqs(visitor.got, "1-2") and not seqs(visitor.got, "1-1")


@pytest.mark.parametrize("knows", [(), ("from",), ("from", "saved", "epoch")])
@pytest.mark.parametrize("is_rescued", ["while it is back", "while it is away", "by a gateway that it never meets"])
def test_a_client_that_asked_for_the_whole_history_gets_a_stream_that_is_rescued_after_it_has_resumed(
    loop: asyncio.Runner, knows: tuple[str, ...], is_rescued: str
) -> None:
    visitor = Visitor(room := ScriptedRoom(), *knows)
    joined_before_a_rescue(loop, visitor, room)
    room.restart()
    room.recovers = is_rescued != "while it is back"
    room.advance(8)
    if is_rescued == "by a gateway that it never meets":
        room.restart()
    room.recovers = True
    loop.run(visitor.visit(40))
    assert seqs(visitor.got, "1-1") == saves(visitor.got, "1-1") == [*range(37)]


@pytest.mark.parametrize("knows", [(), ("from",), ("from", "saved", "epoch")])
def test_a_client_that_joined_after_a_rescue_is_not_sent_that_stream_when_it_resumes(
    loop: asyncio.Runner, knows: tuple[str, ...]
) -> None:
    joined_before_a_rescue(loop, Visitor(room := ScriptedRoom()), room)
    room.recovers = True
    room.advance(200)
    first = Visitor(room, from_start=False)
    loop.run(first.visit(8))
    room.restart()
    (second := Visitor(room, *knows)).progress = first.progress
    loop.run(second.visit(40))
    assert seqs(second.got, "1-3") and not seqs(first.got + second.got, "1-1")


@pytest.mark.slow
def test_a_client_that_has_left_streams_out_gets_one_that_is_rescued_after_all_of_those(loop: asyncio.Runner) -> None:
    visitor = Visitor(room := ScriptedRoom())
    joined_before_a_rescue(loop, visitor, room)
    for talker in range(3, 40):
        room.begin(f"{talker}-2")
        loop.run(visitor.visit(8))
        room.end(str(talker))
    assert "forgot" in visitor.progress.query()
    room.recovers = True
    loop.run(visitor.visit(20))
    assert seqs(visitor.got, "1-1") == [*range(37)]


@pytest.mark.parametrize("says", [{}, {"since": "0"}])
def test_a_client_that_resumes_long_after_a_takeover_gets_the_saved_that_it_lacks_from_long_before_it_left(
    says: dict[str, str],
) -> None:
    """The reading for its plans begins where it left, and so meets later `saved` first."""

    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1-1")
        room.advance(420)
        room.store()
        room.restart()
        room.advance(1200)
        async with connected(room, {"from": "1-1:420", "saved": "1-1:20", "epoch": "1", **says}) as received:
            await live(room, 20)
        assert saves(received, "1-1") == [*range(20, 420)]
        assert not any(it.skips for it in received if isinstance(it, Saved))

    asyncio.run(story())


@pytest.mark.parametrize("is_chained", [False, True])
def test_a_takeover_that_is_older_than_the_rooms_last_links_still_comes_before_its_streams_frames(
    is_chained: bool,
) -> None:
    """The successor fetches an outage of 40 s. If it is chained, a gateway died between them with no frame."""

    async def story() -> None:
        room = ScriptedRoom()
        room.begin("1-1")
        room.advance(300)
        room.store()
        reached_at = room.now
        for _ in range(1 + is_chained):
            room.restart(after_s=40 / (1 + is_chained))
        links, stream = of_kind(room.history, SameTalker), room.stream_of("1")
        now, room.now = room.now, reached_at
        for _ in range(20):
            room.now += SLOT_S
            room._unstored.append((now, replace(room._next_frame(stream, degraded=True), emitted_at=now)))
        room.now = now
        room.store()
        room._next_seq.clear()
        room.advance(300)
        for talker in range(300):
            room.link(f"{talker + 2}-3", "0-3")
            room.advance(4)
        room.restart()
        assert not {*links} & {*room.recent.links}
        async with connected(room, {"from": "", "since": "0", "epoch": "0"}) as received:
            await live(room, 40)
        first = next(it for it in received if isinstance(it, Frame) and it.stream == stream)
        assert of_kind(received[: received.index(first)], SameTalker) == links
        assert all(received.count(it) == 1 for it in links)

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_a_client_gets_the_saved_of_streams_that_it_had_to_leave_out_while_the_archive_was_away(
    loop: asyncio.Runner, restarts: bool
) -> None:
    visitor = Visitor(room := ScriptedRoom())
    room.begin("1-1")
    loop.run(visitor.visit(8))
    room.end("1")
    room.archive_is_up = False
    for talker in range(2, 92):
        room.begin(f"{talker}-1")
        loop.run(visitor.visit(12))
        room.end(str(talker))
    loop.run(visitor.visit(1))
    assert "forgot" in visitor.progress.query()
    room.archive_is_up = True
    room.advance(8)
    if restarts:
        room.restart()
    loop.run(visitor.visit(40))
    for kind in (Frame, Saved, End):
        assert Counter(map(repr, of_kind(visitor.got, kind))) == Counter(map(repr, of_kind(room.history, kind)))
    assert "unsaved" not in visitor.progress.query()


def test_a_client_gets_the_saved_of_frames_that_are_rescued_after_many_later_streams(loop: asyncio.Runner) -> None:
    visitor = Visitor(room := ScriptedRoom())
    room.begin("1-1")
    loop.run(visitor.visit(12))
    room.archive_is_up = False
    loop.run(visitor.visit(12))
    room.end("1")
    with_absent_keepers = [it for it in room._unstored if isinstance(it[1], Frame)]
    room._unstored = [it for it in room._unstored if it not in with_absent_keepers]
    room.archive_is_up = True
    for talker in range(2, 72):
        room.begin(f"{talker}-1")
        loop.run(visitor.visit(4))
        room.end(str(talker))
    room.advance(40)
    loop.run(visitor.visit(4))
    assert "forgot" in visitor.progress.query()
    room._unstored += with_absent_keepers
    loop.run(visitor.visit(20))
    assert [it.seq for it in of_kind(visitor.got, Saved) if it.stream == "1-1"] == [*range(24)]


@pytest.mark.parametrize("unsaved", [1, 70])
def test_a_client_does_not_ask_for_ever_for_a_saved_that_never_comes(unsaved: int) -> None:
    room, progress = ScriptedRoom(), Progress(from_start=True)
    asks = list[bool]()
    for talker in range(1, 300):
        room.history.clear()
        room.begin(f"{talker}-1")
        room.advance()
        room.store()
        room.end(str(talker))
        for event in room.history:
            if talker > unsaved or not isinstance(event, Saved):
                progress.record(event)
        asks.append("unsaved" in progress.query())
    assert any(asks) == (unsaved > 1) and not asks[-1]


def test_a_client_that_got_only_the_last_plan_is_not_taken_back_when_it_resumes_again() -> None:
    async def story() -> list[int]:
        room, epochs, earlier = ScriptedRoom(), list[int](), set[int]()
        room.begin("1-1")
        room.advance(56)
        room.store()
        room.archive_is_up = room.recovers = False
        room.restart()
        room.advance(20)
        room.archive_is_up, room.now = True, room.now + 5
        for _ in range(3):  # its gateway stores three plans, and dies
            room._epoch, room.now = room._epoch + 1, room.now + 0.01
            at_once(room._writer.exchange(Request(2, ((room.now, Groups("aspen", room._epoch, {"1-2": (1,)})),))))
        room._next_seq.clear()
        room.restart()
        for _ in range(2):
            async with connected(room, {"from": "1-1:56,1-2:20"}) as got:
                await live(room, 16)
            epochs += [it.epoch for it in got if isinstance(it, Groups)]
            earlier |= {it.epoch for it in got if isinstance(it, EarlierGroups)}
            room.recovers = True
            room.advance(8)
        assert {*epochs, *earlier} >= {3, 4, 5}
        return epochs

    assert (epochs := asyncio.run(story())) == sorted(epochs)


def test_a_client_that_joined_under_a_date_that_was_then_mended_gets_every_later_stream(loop: asyncio.Runner) -> None:
    room = ScriptedRoom()
    visitor = Visitor(room, from_start=False)
    visitor.progress.record(Joined(room.name, room.now + 60))
    room.begin("1")
    room.advance(20)
    loop.run(visitor.visit(4))
    room.begin("2")
    room.advance(20)
    room.end("2")
    room.advance(round(70 / SLOT_S))
    loop.run(visitor.visit(4))
    assert seqs(visitor.got, "1")[:24] == [*range(24)] and seqs(visitor.got, "2") == [*range(20)]


def test_such_a_client_also_gets_the_streams_of_a_gateway_that_it_has_missed(loop: asyncio.Runner) -> None:
    room = ScriptedRoom()
    visitor, ahead_at = Visitor(room, from_start=False), room.now + 3600
    visitor.progress.record(Joined(room.name, ahead_at))
    room.begin(missed := f"1-{base_repr(next_term(0, 0, ahead_at - 100), 36).lower()}")
    room.advance(20)
    room.end(missed)
    room.store()
    room.restart(after_s=30)
    loop.run(visitor.visit(4))
    assert seqs(visitor.got, missed) == [*range(20)]


@pytest.mark.parametrize("archive_is_up", [True, False])
@pytest.mark.parametrize("has_a_plan", [True, False])
def test_such_a_client_gets_them_though_their_term_has_a_true_date(
    loop: asyncio.Runner, has_a_plan: bool, archive_is_up: bool
) -> None:
    room, streams = ScriptedRoom(), list[str]()
    visitor = Visitor(room, from_start=False)
    for talker in (1, 2):
        term = next_term(0, 0, room.now)
        room.begin(stream := f"{talker}-{base_repr(term, 36).lower()}")
        room.advance(20)
        room.end(stream)
        room.store()
        room.archive_is_up = archive_is_up or not streams
        room.restart(after_s=30)
        if not streams:
            visitor.progress.record(Joined(room.name, room.now + 3600))
            visitor.progress.record(Groups(room.name, term * has_a_plan, {}))
        streams.append(stream)
    loop.run(visitor.visit(16))
    room.archive_is_up = True
    loop.run(visitor.visit(16))
    assert seqs(visitor.got, streams[1]) == [*range(20)]
    assert not (has_a_plan and seqs(visitor.got, streams[0])), "its epoch shows that it came after that one"


def test_such_a_client_gets_them_too_if_it_is_away_until_that_date_has_passed(loop: asyncio.Runner) -> None:
    room = ScriptedRoom()
    visitor = Visitor(room, from_start=False)
    room.now += 20
    loop.run(visitor.visit(0))
    room.restart(after_s=-20)  # a clock steps only between terms
    room.begin("1-2")
    room.advance(20)
    room.end("1")
    room.advance(round(30 / SLOT_S))
    loop.run(visitor.visit(4))
    assert seqs(visitor.got, "1-2") == [*range(20)]
    assert of_kind(visitor.got, Groups) == of_kind(room.history, Groups)
