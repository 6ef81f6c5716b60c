"""Two waits that are not yet as they should be."""

import asyncio
from typing import cast

import pytest

from micmesh.events import Frame
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.station import Effect, Note
from micmesh.web.access import DropError
from tests.gateway.test_door import in_a_meeting
from tests.gateway.test_resuming import connected, live, of_kind


@pytest.mark.xfail(strict=True, raises=DropError, reason="KN9: a stream's present waits behind its searched past")
def test_a_client_that_resumes_during_a_search_gets_live_sound() -> None:
    async def story() -> None:
        room, staff, stream = in_a_meeting(300)
        staff.forget(9)
        async with connected(room, {"from": f"{stream}:10", "epoch": "1"}) as got:
            await live(room, 16)
        assert of_kind(got, Frame)

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN27: a booted node does not wait for a slow neighbour")
def test_a_node_that_has_just_booted_waits_for_a_slow_neighbours_plan() -> None:
    def see(_: int, effect: Effect) -> None:
        if isinstance(effect, Note) and "coordinator" in effect.fields:
            epochs.append(cast(int, effect.fields["epoch"]))

    epochs: list[int] = []
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(3)
        plan = room.node(0)._plans.newest
        slow, *others = sorted(range(4), key=lambda it: it == plan.coordinator)
        room.strike(do="pause", target=slow, for_s=3)
        for node in others:
            room.strike(do="kill", target=node, for_s=0.05)
        room.world.before_effect.append(see)
        room.run(5)
        assert min(epochs) >= plan.epoch
