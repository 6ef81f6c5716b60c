"""A node that has just booted does not lead before it knows the last plan."""

from typing import cast

import pytest

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.station import Effect, Note


@pytest.mark.slow
@pytest.mark.parametrize(("slow_nodes", "has_a_gateway"), [(1, True), (2, False), (3, False)])
def test_a_node_that_has_just_booted_waits_for_a_slow_neighbours_plan(slow_nodes: int, has_a_gateway: bool) -> None:
    def see(_: int, effect: Effect) -> None:
        if isinstance(effect, Note) and "coordinator" in effect.fields:
            epochs.append(cast(int, effect.fields["epoch"]))

    epochs: list[int] = []
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(3)
        plan = room.node(0)._plans.newest
        nodes = sorted(range(4), key=lambda it: it == plan.coordinator)
        if not has_a_gateway:
            room.strike(do="kill", target="gateway")
        for node in nodes[:slow_nodes]:
            room.strike(do="pause", target=node, for_s=3)
        for node in nodes[slow_nodes:]:
            room.strike(do="kill", target=node, for_s=0.05)
        room.world.before_effect.append(see)
        room.run(5)
        assert min(epochs) >= plan.epoch


def test_a_few_nodes_that_have_booted_do_not_wait_for_ever_for_the_others() -> None:
    with StubbedRoom(nodes=5, talkers=0) as room:
        room.strike(do="kill", target="gateway")
        for node in range(5):
            room.strike(do="kill", target=node, for_s=0.05 if node < 2 else None)
        room.run(5)
        assert room.node(0).plan and room.node(0).plan == room.node(1).plan
