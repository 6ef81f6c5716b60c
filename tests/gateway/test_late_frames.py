"""A talker is erased while the gateway fetches an outage, and a client is listening."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import AsyncExitStack, nullcontext, suppress
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from micmesh import vital
from micmesh.archive.history import Page
from micmesh.archive.summary import Record
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Event, Frame, Gap, Saved, from_message, to_message
from micmesh.gateway.api.cursor import Cursor
from micmesh.gateway.api.feed import Feed
from micmesh.gateway.api.late_frames import LateFrames
from micmesh.gateway.api.live import LiveApi
from micmesh.gateway.api.recent import Recent
from micmesh.tombstones import Tombstone
from micmesh.web.access import DropError
from tests.gateway.scripted_room import ScriptedRoom
from tests.proxy.virtual_venue import VirtualVenue


def heard(folder: Path, search_s: float, *, archive_is_up: bool = True) -> list[Event]:
    """Frames 1 to 10 come late, the search finds the erased voice in 4 and 5, and frame 11 is of the present."""
    room, got, venue = ScriptedRoom(), list[Event](), VirtualVenue(folder)
    room.begin("702")
    room.advance()
    room.store()
    first, began_at = next(it for it in room.history if isinstance(it, Frame)), room.now

    def now() -> float:
        return began_at + 10 + venue.elapsed_s

    async def read() -> None:
        async for run in Feed(room.recent, room, None, now).runs():
            got.extend(it for it in run if isinstance(it, Frame | Gap | Saved))

    async def story() -> None:
        async with vital.alongside(read()):
            await asyncio.sleep(1)
            got.clear()
            room.archive_is_up, span = archive_is_up, Tombstone(began_at, began_at + 5)
            room.recent.note_a_search([span], now())
            frames = [
                replace(first, seq=it, captured_at=began_at + it * SLOT_S, emitted_at=now()) for it in range(1, 11)
            ]
            room.recent.extend(frames, now())
            await asyncio.sleep(0.1)
            frames.append(replace(first, seq=11, captured_at=now() - 0.2, emitted_at=now()))
            room.recent.extend(frames[-1:], now())
            room.recent.extend([Saved(room.name, "702", it.seq, it.digest, (1, 2)) for it in frames], now())
            await asyncio.sleep(search_s)
            assert bool(got) == (search_s > 15 or not archive_is_up), "the present waits only while that is of use"
            room.recent.withhold([Tombstone(began_at + 4.5 * SLOT_S, began_at + 5.5 * SLOT_S)])
            room.recent.note_a_search([span], float("-inf"))
            await asyncio.sleep(1)

    venue.play(story)
    return [from_message(to_message(it)) for it in got]


def test_a_listener_gets_every_late_frame_that_an_erasure_spares_and_no_other(tmp_path: Path) -> None:
    got = heard(tmp_path, 4)
    spared = [1, 2, 3, *range(6, 12)]
    assert [it.seq for it in got if isinstance(it, Frame)] == spared == [it.seq for it in got if isinstance(it, Saved)]
    assert [it for it in got if isinstance(it, Gap)] == [Gap("aspen", "702", 4, 5, "deleted")]


@pytest.mark.parametrize(("search_s", "archive_is_up"), [(1, False), (20, True)])
def test_if_the_search_cannot_end_the_gap_says_that_it_is_unsure_and_no_saved_belies_it(
    tmp_path: Path, search_s: float, archive_is_up: bool
) -> None:
    got = heard(tmp_path, search_s, archive_is_up=archive_is_up)
    assert got[0] == Gap("aspen", "702", 1, 10, "deleted", unsure=True)
    assert [(type(it), getattr(it, "seq", None)) for it in got[1:]] == [(Frame, 11), (Saved, 11)]


@pytest.mark.parametrize(("slots", "archive_is_up"), [(30, False), (200, True)])
def test_a_fresh_client_gets_the_present_while_an_erasure_waits(
    tmp_path: Path, slots: int, archive_is_up: bool
) -> None:
    """It is owed a young stream from its start, and none of an old stream's past."""
    room, got = ScriptedRoom(), list[Event]()
    room.begin("702")
    room.advance(slots)
    room.archive_is_up, room.now = archive_is_up, room.now + 0.01
    room.recent.note_a_search([Tombstone(0, room.now - 0.15)], room.now)

    async def read() -> None:
        async for run in Feed(room.recent, room, None, lambda: room.now).runs():
            got.extend(it for it in run if isinstance(it, Frame | Gap))

    async def story() -> None:
        async with vital.alongside(read()):
            await asyncio.sleep(1)
            room.advance()
            await asyncio.sleep(1)

    VirtualVenue(tmp_path).play(story)
    passed_over = [seq for it in got if isinstance(it, Gap) and it.unsure for seq in range(it.first, it.last + 1)]
    assert passed_over == [*range(slots)] * (not archive_is_up) and all(isinstance(it, Gap) for it in got[:-1])
    assert isinstance(got[-1], Frame) and got[-1].seq == slots


@pytest.mark.parametrize("is_fetched", [False, True])
def test_history_that_was_read_before_the_search_ended_has_none_of_what_it_found(
    tmp_path: Path, is_fetched: bool
) -> None:
    """The pages are read at once, and taken slowly. Fetched frames were first published after the client came."""
    room, got = ScriptedRoom(), list[Event]()
    room.begin("702")
    room.advance(1500)
    room.restart()
    room.advance(4)
    order, stale = Tombstone(0, room.now - 1), room.pages
    room.recent.note_a_search([order], room.now)

    async def pages_since(*_: object) -> AsyncGenerator[Page, None]:
        for page in stale:
            records = [(at, _fetched(it, room.now) if is_fetched else it) for at, it in page.records]
            yield replace(page, records=tuple(records))

    async def read() -> None:
        with patch.object(room, "pages_since", pages_since):
            async for run in Feed(room.recent, room, Cursor.resuming({"from": ""}), lambda: room.now).runs():
                got.extend(run)

    async def story() -> None:
        async with vital.alongside(read()):
            await asyncio.sleep(1)
            room.recent.erase([order])
            room.recent.note_a_search([order], float("-inf"))
            await asyncio.sleep(2)

    VirtualVenue(tmp_path).play(story)
    frames = [it for it in got if isinstance(it, Frame)]
    assert len(stale) > 1 and frames and not any(map(order.covers, frames))


def _fetched(event: Event, at: float) -> Event:
    return replace(event, emitted_at=at) if isinstance(event, Frame) else event


def test_late_frames_wait_for_a_new_gateways_first_word_from_the_archive(tmp_path: Path) -> None:
    room, venue = ScriptedRoom(), VirtualVenue(tmp_path)
    room.begin("702")
    room.advance()
    first, recent = next(it for it in room.history if isinstance(it, Frame)), Recent(room.name)
    recent.open(now := room.now + 10)
    recent.note_a_search([span := Tombstone(0, now - 1)], now)
    entries: list[Record] = [(now, _fetched(first, now))]

    async def story() -> None:
        screened = asyncio.create_task(
            LateFrames(recent, lambda: False, lambda: now + venue.elapsed_s).screened(entries)
        )
        await asyncio.sleep(2)
        recent.note_a_search([span], float("-inf"))
        assert await screened == entries

    venue.play(story)


def resumed_while_an_erasure_waits(folder: Path, behind_slots: int, for_s: float) -> list[Frame]:
    room, got, venue = ScriptedRoom(), list[Frame](), VirtualVenue(folder)
    room.begin("702")
    room.advance(300)
    room.archive_is_up, room.now = False, room.now + 0.01
    room.recent.note_a_search([Tombstone(0, room.now - 0.15)], room.now)
    cursor = Cursor.resuming({"from": f"702:{300 - behind_slots}", "saved": f"702:{300 - behind_slots}", "epoch": "1"})

    async def read() -> None:
        async for run in Feed(room.recent, room, cursor, lambda: room.now).runs():
            got.extend(it for it in run if isinstance(it, Frame))

    async def story() -> None:
        async with vital.alongside(read()):
            while venue.elapsed_s < for_s:
                await asyncio.sleep(SLOT_S)
                room.advance()

    venue.play(story)
    return got


def test_a_client_that_had_kept_up_goes_on_while_an_erasure_waits_and_one_that_wants_history_waits(
    tmp_path: Path,
) -> None:
    assert resumed_while_an_erasure_waits(tmp_path, 9, 2)[0].seq == 300
    assert not resumed_while_an_erasure_waits(tmp_path, 250, 2)


def test_a_client_that_waits_for_a_search_is_dropped_and_not_served_if_the_proxy_falls_silent(tmp_path: Path) -> None:
    with pytest.raises(DropError, match="how an erasure ended"):
        resumed_while_an_erasure_waits(tmp_path, 250, 35)


@pytest.mark.parametrize(("reader", "held_s"), [("pcm", 0.1), ("pcm", 3), ("pcm", 13), ("events", 3), ("events", 13)])
@pytest.mark.parametrize("came", ["before", "meanwhile"])
def test_a_frame_that_was_held_while_a_talker_was_erased_does_not_make_a_listener_wait_for_the_archive(
    tmp_path: Path, reader: str, held_s: float, came: str
) -> None:
    """A gateway that cannot reach its keepers publishes a frame only some time after its `emitted_at`."""
    room, got = ScriptedRoom(), list[object]()
    room.begin("702")
    room.advance(300)
    api = LiveApi(room.name, room.recent, room.monitor, room, lambda: room.now, room.clear)

    async def read() -> None:
        async for run in api._stream_audio("702", 0) if reader == "pcm" else api._events(None, lambda _: 0):
            got.extend(it for it in run if isinstance(it, Frame | bytes))

    async def story() -> None:
        async with AsyncExitStack() as stack:
            if came == "before":
                await stack.enter_async_context(vital.alongside(read()))
                await asyncio.sleep(1)
            room.archive_is_up, room.now = False, room.now + SLOT_S
            held = room._next_frame("702", degraded=False)
            room.recent.note_a_search([Tombstone(0, room.now - 0.15)], room.now)
            room.now += held_s
            if came == "meanwhile":
                await stack.enter_async_context(vital.alongside(read()))
                await asyncio.sleep(1)
            room.recent.extend([held], room.now)
            room.advance(3)
            await asyncio.sleep(1)

    VirtualVenue(tmp_path).play(story)
    assert len(got) == 3 + (came == "before" and held_s < 1)


@pytest.mark.parametrize("meanwhile", ["erased", "searched for", "expired", "another time is erased"])
def test_a_slow_reader_is_sent_no_more_of_a_page_that_is_erased_while_it_is_being_sent(meanwhile: str) -> None:
    room, got = ScriptedRoom(), list[Event]()
    room.begin("702")
    room.advance(1500)
    room.restart()
    api = LiveApi(room.name, room.recent, room.monitor, room, lambda: room.now, room.clear)
    order = Tombstone(0, room.now, why="expired" if meanwhile == "expired" else "deleted")

    async def story() -> None:
        async for run in api._events(Cursor.resuming({"from": ""}), lambda _: 0):
            for event in run:
                got.append(event)
                if isinstance(event, Frame) and event.seq == 10:
                    if meanwhile == "searched for":
                        room.recent.note_a_search([order], room.now)
                    else:
                        room.recent.erase([Tombstone(1, 2) if "another" in meanwhile else order])
                if isinstance(event, Frame | Gap) and sum(isinstance(it, Frame | Gap) for it in got) == 20:
                    return

    with pytest.raises(DropError) if meanwhile in ("searched for", "expired") else nullcontext():
        asyncio.run(story())
    assert [it.seq for it in got if isinstance(it, Frame)] == [*range(20 if "another" in meanwhile else 11)]


def test_history_that_expires_while_it_waits_for_a_search_is_not_sent(tmp_path: Path) -> None:
    room, got = ScriptedRoom(), list[Event]()
    room.begin("702")
    room.advance(1500)
    room.restart()
    room.recent.note_a_search([span := Tombstone(0, room.now)], room.now)

    async def read() -> None:
        with suppress(DropError):
            async for run in Feed(room.recent, room, Cursor.resuming({"from": ""}), lambda: room.now).runs():
                got.extend(run)

    async def story() -> None:
        async with vital.alongside(read()):
            await asyncio.sleep(1)
            room.delete([Tombstone(0, room.now, why="expired")])
            room.recent.note_a_search([span], float("-inf"))
            await asyncio.sleep(2)

    VirtualVenue(tmp_path).play(story)
    assert not any(isinstance(it, Frame) for it in got)
