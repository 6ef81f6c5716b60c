"""What a client's frames show, where it says only `from=`."""

import asyncio

import pytest
from msgspec.structs import replace

from micmesh.events import End, Frame, Groups
from micmesh.gateway.api.pacing import PlanPacer
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.test_resuming import connected, of_kind, seqs


def test_a_client_gets_a_short_stream_of_the_past_that_was_published_just_after_its_last_frame() -> None:
    async def story() -> None:
        (room := ScriptedRoom()).begin("1")
        room.advance(100)
        room.now += 0.01
        past = [replace(it, stream="2", emitted_at=room.now) for it in of_kind(room.history, Frame)[:18]]
        room._publish([*past, End("aspen", "2", 17)])
        room.advance(8)
        async with connected(room, {"from": "1:100"}) as got:
            assert seqs(got, "2") == [*range(18)]

    asyncio.run(story())


@pytest.mark.parametrize("left_at", [9.1, 9.2, 9.3, 9.4, 9.5, 9.9])
def test_a_plan_that_was_told_long_after_it_was_stored_does_not_come_again_after_the_next(left_at: float) -> None:
    def visit(position: float) -> list[int]:
        (pacer := PlanPacer(None)).resume(position, 1)
        got = [it for at, epoch in copies for it in pacer.add(Groups("aspen", epoch, {}), at)]
        return [it.epoch for it in (*got, *pacer.before_frame(1, left_at), *pacer.due())]

    copies = (8.9, 2), (9.3, 2), (9.7, 3)
    epochs = visit(8.0) + visit(left_at)
    assert epochs == sorted(epochs) and epochs[0] == 2 and (3 in epochs) == (left_at > 9.45)
