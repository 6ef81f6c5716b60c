"""Each frame is judged as it leaves: while a talker is searched for, and when an order overtakes a client."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import Mock, patch

import aiohttp
import pytest
from msgspec.structs import replace

from micmesh.archive.history import Page
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Event, Frame, Gap, Saved, from_message, to_message
from micmesh.gateway.api.door import Door, HistoryLimit
from micmesh.gateway.api.feed import Feed
from micmesh.gateway.api.live import LiveApi
from micmesh.gateway.api.query import Query
from micmesh.gateway.live_verdicts import LiveVerdicts
from micmesh.orders.facts import FIRST, LAST, ROOM, Erase, Forget, Release, Retention
from micmesh.orders.takes import take_of
from micmesh.orders.verdict import Verdicts
from micmesh.web.access import DropError
from tests.gateway.scripted_room import ScriptedRoom, free_access
from tests.gateway.staff import ScriptedStaff
from tests.gateway.test_resuming import connected, drain, live, of_kind, saves, seqs
from tests.proxy.virtual_venue import VirtualVenue


def in_a_meeting(slots: int) -> tuple[ScriptedRoom, ScriptedStaff, str]:
    staff = ScriptedStaff(room := ScriptedRoom())
    staff.open()
    room.now += 1
    room.begin(stream := room.id_for(702))
    room.advance(slots)
    room.store()
    return room, staff, stream


def end_the_search(room: ScriptedRoom, forget: Forget, stream: str, *spoken: tuple[float, float]) -> None:
    take = take_of(stream)
    room.learn(Erase(forget.meeting, take, spoken), Release(forget.meeting, forget.id, take, ((FIRST, LAST),)))


@pytest.mark.parametrize("archive_is_up", [False, True])
def test_a_listener_is_owed_late_frames_for_as_long_as_they_are_searched_and_history_has_those_that_are_spared(
    archive_is_up: bool,
) -> None:
    """Frames 1 to 10 come late, the search finds the erased voice in 4 and 5, and frame 11 is of the present."""

    async def story() -> None:
        room, staff, stream = in_a_meeting(1)
        first, began_at = of_kind(room.history, Frame)[0], room.now
        async with connected(room, None) as got:
            got.clear()
            room.archive_is_up, room.now = archive_is_up, room.now + 10
            forget = staff.forget(9)
            room.now += 1
            frames = [
                replace(first, seq=it, captured_at=began_at + it * SLOT_S, emitted_at=room.now) for it in range(1, 11)
            ]
            frames.append(replace(first, seq=11, captured_at=room.now - 0.2, emitted_at=room.now))
            room._publish([*frames])
            await drain()
            room.now += 20
            room._publish([Saved(room.name, stream, it.seq, it.digest, (1, 2)) for it in frames])
            await drain()
            assert not got
            end_the_search(room, forget, stream, (began_at + 4.5 * SLOT_S, began_at + 5.5 * SLOT_S))
        assert seqs(got, stream) == [1, 2, 3, *range(6, 12)] == [it.seq for it in of_kind(got, Saved)]
        assert of_kind(got, Gap) == [Gap("aspen", stream, 4, 5, "deleted")]

        async with connected(room, {"from": f"{stream}:1", "saved": f"{stream}:1", "epoch": "1"}) as got:
            pass
        assert seqs(got, stream) == [1, 2, 3, *range(6, 12)] == [it.seq for it in of_kind(got, Saved)]
        assert of_kind(got, Gap) == [Gap("aspen", stream, 4, 5, "deleted")]

    asyncio.run(story())


def test_a_listener_gets_every_late_frame_that_an_erasure_spares_and_no_other(tmp_path: Path) -> None:
    """The archive is up, and the search takes 4 s. It finds the erased voice in frames 4 and 5 of the ten."""

    async def story() -> list[Event]:
        room, staff, stream = in_a_meeting(1)
        first, began_at = of_kind(room.history, Frame)[0], room.now
        async with connected(room, None) as got:
            got.clear()
            room.now += 10
            forget = staff.forget(9)
            room.now += 1
            late = [replace(first, seq=it, captured_at=began_at + it * SLOT_S) for it in range(1, 11)]
            frames = [replace(it, emitted_at=room.now) for it in late]
            frames.append(replace(first, seq=11, captured_at=room.now - 0.2, emitted_at=room.now))
            room._publish([*frames, *(Saved(room.name, stream, it.seq, it.digest, (1, 2)) for it in frames)])
            await asyncio.sleep(4)
            room.now += 4
            end_the_search(room, forget, stream, (began_at + 4.5 * SLOT_S, began_at + 5.5 * SLOT_S))
            await asyncio.sleep(1)
        return got

    got = VirtualVenue(tmp_path).play(story)
    assert [it.seq for it in of_kind(got, Frame)] == [1, 2, 3, *range(6, 12)] == [it.seq for it in of_kind(got, Saved)]
    assert [(it.first, it.last, it.unsure) for it in of_kind(got, Gap)] == [(4, 5, False)]


def test_a_listener_gets_the_saved_of_frames_that_it_had_before_a_search_began() -> None:
    async def story() -> None:
        room, staff, _ = in_a_meeting(8)
        room.archive_is_up = False
        async with connected(room, None) as got:
            await live(room, 8)
            staff.forget(9)
            room.archive_is_up = True
            room.store()
        assert [it.seq for it in of_kind(got, Saved)] == [*range(16)]

    asyncio.run(story())


def test_a_fresh_client_gets_an_old_streams_present_while_an_erasure_waits() -> None:
    async def story() -> None:
        room, staff, stream = in_a_meeting(200)
        staff.forget(9)
        room.now += 0.6
        async with connected(room, None) as got:
            room.advance()
        assert not of_kind(got, Gap) and seqs(got, stream) == [200]

    asyncio.run(story())


def test_a_fresh_client_gets_a_young_streams_present_while_an_erasure_waits_for_the_archive() -> None:
    async def story() -> None:
        room, staff, stream = in_a_meeting(30)
        room.recent.saving = saving = Mock(term=1, all_offered_since=0, **{"keepers_of.return_value": None})
        staff.forget(9)
        room.archive_is_up, room.now = False, room.now + 0.6
        async with connected(room, None) as got:
            await live(room, 2)
            assert {it.args[0] for it in saving.go_on_anew.call_args_list} == {stream}
            room.begin(anew := room.id_for(703))
            await live(room, 2)
        assert not seqs(got, stream) and seqs(got, anew) == [0, 1]

    asyncio.run(story())


@pytest.mark.parametrize("for_s", [1, 100])
@pytest.mark.parametrize(("behind_slots", "restarts"), [(9, False), (250, False), (300, False), (250, True)])
def test_a_client_that_resumes_while_an_erasure_waits_gets_no_gap_and_later_all_that_is_spared(
    behind_slots: int, restarts: bool, for_s: int
) -> None:
    async def story() -> None:
        room, staff, stream = in_a_meeting(300)
        forget, place = staff.forget(9), f"{stream}:{300 - behind_slots}"
        room.now += 0.2
        if restarts:
            room.restart()
        room.end(stream)
        async with connected(room, {"from": place, "saved": place, "epoch": "1"}) as got:
            room.begin(other := room.id_for(703))
            for _ in range(4):
                room.now += for_s / 4
                await live(room, 4)
            assert seqs(got, other) == [*range(16)]
            assert not [it for it in got if isinstance(it, Frame | Gap | Saved) and it.stream == stream]
            end_the_search(room, forget, stream)
        owed = [*range(300 - behind_slots, 300)]
        assert seqs(got, stream) == owed == saves(got, stream) and not of_kind(got, Gap)

    asyncio.run(story())


@pytest.mark.parametrize("query", [None, {"from": ""}])
def test_a_client_without_since_is_made_to_name_a_stream_that_waits_for_a_search(query: dict[str, str] | None) -> None:
    async def story() -> None:
        room, staff, stream = in_a_meeting(20)
        forget = staff.forget(9)
        room.now += 0.1
        async with connected(room, query) as got:
            assert not of_kind(got, Frame)
            end_the_search(room, forget, stream)
        assert [from_message(to_message(it)) for it in of_kind(got, Gap)] == [
            Gap("aspen", stream, 0, -1, "deleted", unsure=True)
        ]
        assert seqs(got, stream) == [*range(20)] == saves(got, stream)

    asyncio.run(story())


@pytest.mark.parametrize("why", ["deleted", "expired"])
def test_history_that_was_read_before_an_order_has_none_of_what_that_covers(why: str) -> None:
    """The pages are read at once, and taken slowly."""
    room, _, stream = in_a_meeting(1500)
    room.restart()
    room.advance(4)
    until, stale = room.now - 1, room.pages
    room.learn(*room.erasures(stop=until, why=why))

    async def pages_since(*_: object) -> AsyncGenerator[Page, None]:
        for page in stale:
            yield page

    async def story() -> list[Event]:
        with patch.object(room, "pages_since", pages_since):
            async with connected(room, {"from": ""}) as got:
                return got

    got = asyncio.run(story())
    assert len(stale) > 1 and of_kind(got, Frame) and all(it.captured_at >= until for it in of_kind(got, Frame))
    assert {(it.stream, it.why) for it in of_kind(got, Gap)} == {(stream, why)}


@pytest.mark.parametrize(("reader", "held_s"), [("pcm", 0.1), ("pcm", 3), ("pcm", 13), ("events", 3), ("events", 13)])
@pytest.mark.parametrize("came", ["before", "meanwhile"])
def test_a_frame_that_was_held_while_a_talker_was_erased_neither_reaches_a_listener_nor_holds_the_talker_up(
    reader: str, held_s: float, came: str
) -> None:
    """A gateway that cannot reach its keepers publishes a frame only some time after its `emitted_at`."""
    (room, staff, stream), got = in_a_meeting(300), list[object]()
    api = LiveApi(room.name, room.recent, room.monitor, room, lambda: room.now, room.clear)
    room.recent.saving = saving = Mock(term=1, all_offered_since=0, **{"keepers_of.return_value": None})

    async def read() -> None:
        door = Door(room.recent, lambda: room.now)
        feed = Feed(room.recent, room, None, lambda: room.now, door)
        async for run in api._stream_audio(stream, door) if reader == "pcm" else feed.runs():
            got.extend(it for it in run if isinstance(it, Frame | bytes))

    async def story() -> None:
        reading = asyncio.create_task(read()) if came == "before" else None
        await drain()
        room.archive_is_up, room.now = False, room.now + SLOT_S
        held = room._next_frame(stream, degraded=False)
        staff.forget(9)
        room.now += held_s + 0.2
        reading = reading or asyncio.create_task(read())
        await drain()
        room._publish([held])
        await live(room, 3)
        assert not reading.done()

    asyncio.run(story())
    assert len(got) == 3 * (reader == "pcm")
    assert {it.args[0] for it in saving.go_on_anew.call_args_list} == (set() if reader == "pcm" else {stream})


@pytest.mark.parametrize("meanwhile", ["erased", "searched for", "expired", "muted", "another time is erased"])
def test_a_slow_reader_is_sent_no_more_of_a_page_that_is_erased_while_it_is_being_sent(meanwhile: str) -> None:
    (room, staff, _), got = in_a_meeting(1500), list[Event]()
    room.restart()
    orders = {
        "erased": lambda: room.learn(*room.erasures()),
        "expired": lambda: room.learn(*room.erasures(why="expired")),
        "searched for": lambda: staff.forget(9),
        "muted": lambda: room.learn(staff.giver.stop(staff.meeting, closes=False)),  # it has come with no floor
        "another time is erased": lambda: room.learn(*room.erasures(1, 2)),
    }

    async def story() -> None:
        async for run in Feed(room.recent, room, Query.parse({"from": ""}), lambda: room.now).runs():
            for event in run:
                got.append(event)
                if isinstance(event, Frame) and event.seq == 10:
                    orders[meanwhile]()
                if isinstance(event, Gap) or (isinstance(event, Frame) and event.seq == 19):
                    return

    with pytest.raises(DropError) if meanwhile in ("searched for", "muted") else nullcontext():
        asyncio.run(story())
    assert [it.seq for it in of_kind(got, Frame)] == [*range(20 if "another" in meanwhile else 11)]


def test_a_frame_that_waits_at_the_socket_when_an_order_comes_is_not_written() -> None:
    room, _, _ = in_a_meeting(1)
    door = Door(room.recent, lambda: room.now)
    (frame,) = door.leaving(of_kind(room.history, Frame))
    room.learn(*room.erasures())
    with pytest.raises(DropError):
        door.write(frame)


def test_memory_withholds_what_is_older_than_the_rooms_retention_and_has_it_again_if_that_grows() -> None:
    async def read(room: ScriptedRoom, stream: str) -> list[int]:
        async with connected(room, {"from": f"{stream}:0", "saved": f"{stream}:0", "epoch": "1"}) as got:
            return seqs(got, stream)

    async def story() -> None:
        room, _, stream = in_a_meeting(20)
        room.now += 100
        room.learn(Retention(ROOM, 1, 50.0))
        assert not await read(room, stream)
        room.learn(Retention(ROOM, 2, None))
        assert await read(room, stream) == [*range(20)]

    asyncio.run(story())


def test_a_token_for_one_meeting_gets_no_other_meetings_past_and_all_of_the_present() -> None:
    room, staff, first = in_a_meeting(10)
    room.end(first)
    staff.close()
    own = staff.open().meeting
    room.now += 1
    room.begin(second := room.id_for(703))
    room.advance(10)
    room.end(second)
    door = Door(room.recent, lambda: room.now, HistoryLimit(meeting=own))
    staff.close()
    staff.open()
    room.now += 1
    room.begin(third := room.id_for(704))
    room.advance(10)
    got = [*door.leaving(of_kind(room.history, Frame))]
    assert got[0] == Gap("aspen", first, 0, 9, "expired", withheld=True)
    assert [len(seqs(got, it)) for it in (first, second, third)] == [0, 10, 10]
    told = [*door.leaving(of_kind(room.history, Saved))]
    assert not saves(told, first) and len(saves(told, second)) == 10


@pytest.mark.parametrize("is_behind", [False, True])
def test_a_reader_is_not_reset_unless_what_waits_for_it_is_erased(is_behind: bool) -> None:
    """One has read all that is erased. The other is far behind, in sound that stays."""

    async def story() -> None:
        (room, _, _), access, frames = in_a_meeting(900 if is_behind else 20), free_access(), 0
        async with room.serving(access), aiohttp.ClientSession() as session:
            socket = await session.ws_connect(f"{access.url}/v1/rooms/aspen/live?from=")
            while frames < 20:
                frames += isinstance((await socket.receive(60)).data, bytes)
            room.learn(*(room.erasures(1, 2) if is_behind else room.erasures()))
            room.close()
            async for message in socket:
                frames += isinstance(message.data, bytes)
            assert (frames, socket.close_code) == (900 if is_behind else 20, 1000)

    asyncio.run(story())


@pytest.mark.parametrize("search", ["none", "ends", "never ends"])
def test_a_client_that_resumes_by_its_frames_alone_gets_their_saved_though_they_were_searched(search) -> None:
    async def story() -> None:
        room, staff, stream = in_a_meeting(8)
        room.archive_is_up = False
        room.advance(8)
        forget = staff.forget(9) if search != "none" else None
        room.now += 1
        room.restart()
        async with connected(room, {"from": f"{stream}:16"}) as got:
            await live(room, 8)
            room.archive_is_up = True
            room.store()
            await live(room, 8)
            if search == "ends":
                end_the_search(room, forget, stream)
            await live(room, 8)
            room.store()
            await asyncio.sleep(0.3)
        assert {it.seq for it in of_kind(got, Saved) if it.stream == stream} >= {*range(8, 16)}
        assert not seqs(got, stream)

    asyncio.run(story())


def test_verdicts_that_remember_agree_with_those_that_do_not_after_each_order() -> None:
    room, staff, stream = in_a_meeting(40)
    ledger, began_at = room.recent.verdicts.ledger, room.now - 3
    remembering, kinds = LiveVerdicts(ledger), set()

    def compare() -> None:
        for at in (began_at + step / 4 for step in range(40)):
            for date in (room.now, room.now + 1e9):
                verdict = remembering.of(stream, at, date)
                assert verdict == Verdicts(ledger).of(stream, at, date)
                kinds.add(verdict and verdict.kind)
        room.advance(16)

    compare()
    forget = staff.forget(9)
    compare()
    end_the_search(room, forget, stream, (began_at + 1, began_at + 2))
    compare()
    staff.mute()
    compare()
    assert {None, "searched", "gone"} <= kinds
