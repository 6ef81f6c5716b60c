"""Under loudspeakers a talker has no stream between their turns, however long those are apart."""

import asyncio
from collections.abc import AsyncGenerator
from typing import Any

import pytest

from micmesh.commands import listen
from micmesh.events import End, Event, Groups, SameTalker
from tests.client.test_takeovers import Replay, said


@pytest.mark.parametrize(("meeting", "frames"), [("panel", 20), (None, 20), ("an earlier one", 10)])
def test_listen_waits_for_its_talkers_next_turn_while_others_speak(
    meeting: str | None, frames: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(listen, "_GOES_ON_WITHIN_S", 0.01)

    class Panel(Replay):
        async def events(self, room: str, **_: float) -> AsyncGenerator[Event, None]:
            turn: list[Event] = [*said("7-a", range(10)), Groups(room, 2, {"8-a": (1,)}), End(room, "7-a", 9)]
            for event in turn:
                yield event
            await asyncio.sleep(0.3 if frames > 10 else 60)
            for event in self._events:
                yield event

        async def request(self, *_: Any, **__: Any) -> dict[str, Any]:
            return {"meetings": {"aspen": {"id": "panel", "state": "open"}}}

    async def story() -> int:
        client = Panel([SameTalker("aspen", "9-a", "7-a"), *said("9-a", range(90, 100), 90)])
        return len([it async for it in listen._frames(client, "aspen", "7-a", meeting, gated=False, clear=False)])

    assert asyncio.run(story()) == frames
