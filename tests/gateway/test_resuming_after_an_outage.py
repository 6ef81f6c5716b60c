"""A client that resumes after a long outage is not held up by the sound that is being fetched."""

import asyncio
from collections.abc import AsyncGenerator
from typing import Any
from unittest.mock import patch

import pytest

from micmesh.archive.history import IsSpared, Page
from micmesh.archive.union import Union
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Gap, Groups
from micmesh.gateway.api.feed import Feed
from micmesh.gateway.api.recent import KEPT_S
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.test_resuming import connected, drain, live, of_kind, saves, seqs

_FETCHED = 1200  # frames


def catching_up() -> ScriptedRoom:
    """The new gateway has just published and saved 77 s of its stream 1-2, from its outage."""
    room = ScriptedRoom()
    room.begin("1")
    room.advance(40)
    room.store()
    left_at = room.now
    room.restart(after_s=_FETCHED * SLOT_S)
    room.store()
    back_at = room.now
    for seq in range(_FETCHED):
        room.now = left_at + (seq + 1) * SLOT_S
        frame, room.now = room._next_frame("1-2", degraded=True), back_at
        room._unstored.append((back_at, frame))
        room.recent.extend([frame], back_at)
        if seq % 20 == 19:
            room.store()
    return room


def test_what_memory_has_is_not_read_from_the_archive() -> None:
    async def story() -> None:
        room = catching_up()
        with patch.object(Union, "fetch_any", autospec=True, side_effect=Union.fetch_any) as fetch:
            async with connected(room, {"from": "1:38", "saved": "1:36", "epoch": "1"}) as received:
                await drain()
        assert (seqs(received, "1"), saves(received, "1")) == ([38, 39], [36, 37, 38, 39])
        assert seqs(received, "1-2") == saves(received, "1-2") == [*range(_FETCHED)]
        assert not of_kind(received, Gap)
        assert not [call for call in fetch.call_args_list if "1-2" in call.args[1][0].label.audible]

    asyncio.run(story())


@pytest.mark.parametrize("after_pages", [1, 2, 4])
def test_what_leaves_memory_during_the_reading_comes_from_the_archive_after_all(after_pages: int) -> None:
    async def story() -> None:
        room = catching_up()
        show_page = Feed._show_page

        def slowly(*arguments: Any) -> None:
            show_page(*arguments)
            if room.pages_read == after_pages:
                room.advance(round(2 * KEPT_S / SLOT_S))

        with patch.object(Feed, "_show_page", slowly), patch("micmesh.gateway.api.feed._RETRY_S", 0):
            async with connected(room, {"from": "1:38", "saved": "1:36", "epoch": "1"}) as received:
                await live(room, 200)
        assert seqs(received, "1-2") == [*range(room._next_seq["1-2"])]
        assert saves(received, "1-2")[:_FETCHED] == [*range(_FETCHED)]
        assert not of_kind(received, Gap)

    asyncio.run(story())


def test_a_client_that_has_gone_live_stays_so_while_its_start_is_read() -> None:
    async def story() -> None:
        room, has_answered = ScriptedRoom(), asyncio.Event()
        room.begin("1")
        room.advance(40)
        room.store()
        room.archive_is_up = False
        room.restart()
        pages_since = room.pages_since

        async def slow(since: float, is_spared: IsSpared | None = None) -> AsyncGenerator[Page, None]:
            await has_answered.wait()
            async for page in pages_since(since, is_spared):
                yield page

        with patch.object(room, "pages_since", slow):
            async with connected(room, {"from": "1:40", "saved": "1:36", "epoch": "1"}) as received:
                await live(room, 30)
                room.archive_is_up = True
                await live(room, 100)
                room.regroup()
                await live(room, 20)
                assert seqs(received, "1-2") == [*range(150)]
                has_answered.set()
                await live(room, 100)
        assert (seqs(received, "1-2"), saves(received, "1")) == ([*range(250)], [36, 37, 38, 39])
        assert [it.epoch for it in received if isinstance(it, Groups)] == [2, 3]

    asyncio.run(story())
