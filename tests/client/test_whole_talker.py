"""`micmesh listen` gives all of a talker who changes seats, or whose room is muted for a while."""

import asyncio
from collections.abc import AsyncGenerator
from typing import Any

import pytest
from msgspec.structs import replace

from micmesh.client import Client
from micmesh.client.one_talker import OneTalker
from micmesh.commands import listen
from micmesh.events import End, Event, Frame, SameTalker
from tests.client.test_takeovers import Replay, said
from tests.gateway.scripted_room import free_access, live_room, proxy


def given(events: list[Event]) -> list[Frame]:
    talker = OneTalker("7-a")
    return [frame for event in events for frame in talker.push(event)] + talker.flush()


def test_words_from_a_new_seat_are_given_though_the_old_stream_ran_on_in_silence() -> None:
    silence = [replace(it, audio=b"", active=0.0) for it in said("7-a", range(30, 100))]
    moved = said("8-a", range(40, 150), 40)
    events: list[Event] = [*said("7-a", range(30)), *silence, *moved[:60], End("aspen", "7-a", 99)]
    events += [SameTalker("aspen", "8-a", "7-a"), *moved[60:]]
    assert sum(it.stream == "8-a" for it in given(events)) == len(moved)


def test_a_proxy_that_has_heard_of_no_meeting_yet_does_not_pass_for_a_close() -> None:
    async def story() -> None:
        room, gateway = live_room(), free_access()
        async with proxy({"aspen": gateway.url}, access := free_access(), lab_opens_at=None):
            client = Client(access.url)
            assert await listen._state_of(client, "aspen", "board") == ""
            async with room.serving(gateway), asyncio.timeout(60):
                while await listen._state_of(client, "aspen", "board") != "closed":
                    await asyncio.sleep(0.1)

    asyncio.run(story())


def test_it_waits_through_a_mute_of_any_length(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(listen, "_GOES_ON_WITHIN_S", 0.01)

    class Muted(Replay):
        async def events(self, room: str, **_: float) -> AsyncGenerator[Event, None]:
            before: list[Event] = [*said("7-a", range(10)), End(room, "7-a", 9)]
            for event in before:
                yield event
            await asyncio.sleep(0.2)
            for event in self._events:
                yield event

        async def request(self, *_: Any, **__: Any) -> dict[str, Any]:
            return {"meetings": {"aspen": {"id": "board", "state": "muted"}}}

    async def story() -> int:
        client = Muted([SameTalker("aspen", "7-a-1", "7-a"), *said("7-a-1", range(90, 100), 90)])
        return len([it async for it in listen._frames(client, "aspen", "7-a", "board", gated=False, clear=False)])

    assert asyncio.run(story()) == 20
