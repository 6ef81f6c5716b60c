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


def with_a_late_link(word: range, linked_at: int, own_word: range = range(0)) -> tuple[list[Frame], OneTalker]:
    """The talker speaks in slots 0 to 30 and 100 to 130. A word in another stream is linked to them later."""
    spoken = {*range(30), *range(100, 130), *own_word}
    own = [it if it.seq in spoken else replace(it, audio=b"", active=0.0) for it in said("7-a", range(1200))]
    neighbour = said("9-a", range(1200))
    slots: list[list[Event]] = [[*pair] for pair in zip(own, neighbour, strict=True)]
    slots[word.stop] += [*said("8-a", word, word.start), End("aspen", "8-a", len(word) - 1)]
    slots[linked_at].append(SameTalker("aspen", "8-a", "7-a"))
    talker = OneTalker("7-a")
    return [frame for slot in slots for event in slot for frame in talker.push(event)] + talker.flush(), talker


def test_a_word_that_is_linked_before_the_talker_goes_on_is_given() -> None:
    frames, talker = with_a_late_link(range(50, 58), linked_at=70)
    assert sum(it.stream == "8-a" for it in frames) == 8
    assert sum(it.stream == "7-a" and bool(it.audio) for it in frames) == 60
    assert not talker.missed_s


@pytest.mark.parametrize("linked_at", [140, 1150])
def test_a_word_that_is_linked_after_later_words_were_given_counts_as_missed(linked_at: int) -> None:
    frames, talker = with_a_late_link(range(50, 58), linked_at)
    assert {it.stream for it in frames} == {"7-a"}
    assert talker.missed_s == pytest.approx(8 * 0.064, abs=1e-3)


@pytest.mark.parametrize("linked_at", [70, 140, 1150])
def test_a_word_that_two_linked_streams_have_is_given_once_and_is_not_missed(linked_at: int) -> None:
    frames, talker = with_a_late_link(range(50, 58), linked_at, own_word=range(51, 58))
    assert {it.stream for it in frames} == {"7-a"}
    assert not talker.missed_s
