"""A time master that was long cut off takes the room's time, and not the room its own (KN33)."""

import pytest

from micmesh.lab.fuzz.stubbed_room import StubbedRoom

_FOLLOWED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN19: a claim does not count its followers")


@pytest.mark.slow
@pytest.mark.parametrize("with_gateway", [False, pytest.param(True, marks=_FOLLOWED)])
def test_a_master_that_has_long_been_alone_gives_way_to_its_stand_in(with_gateway: bool) -> None:
    with StubbedRoom(nodes=4, talkers=0) as room:
        room.run(2)
        lone = room.node(0)._time.master
        room.strike(do="partition", target=lone, with_gateway=with_gateway, for_s=130)
        room.run(135)
        masters = {room.node(it)._time.master for it in range(4)}
        assert len(masters) == 1 and lone not in masters
