"""A time master that was long cut off takes the room's time, and not the room its own (KN33)."""

import pytest

from micmesh.lab.fuzz.stubbed_room import StubbedRoom


@pytest.mark.slow
@pytest.mark.virtual
@pytest.mark.parametrize("with_gateway", [False, True])
def test_a_master_that_has_long_been_alone_gives_way_to_its_stand_in(with_gateway: bool) -> None:
    with StubbedRoom(nodes=4, talkers=0) as room:
        room.run(2)
        lone = room.node(0)._time.master
        room.strike(do="partition", target=lone, with_gateway=with_gateway, for_s=130)
        room.run(135)
        masters = {room.node(it)._time.master for it in range(4)}
        assert len(masters) == 1 and lone not in masters


@pytest.mark.slow
@pytest.mark.virtual
def test_a_master_that_keeps_most_followers_does_not_give_way() -> None:
    with StubbedRoom(nodes=4, talkers=0) as room:
        room.run(2)
        master = room.node(0)._time.master
        room.strike(do="partition", target=(master + 1) % 4, with_gateway=True, for_s=50)
        room.run(55)
        assert {room.node(it)._time.master for it in range(4)} == {master}


@pytest.mark.slow
@pytest.mark.virtual
def test_a_master_that_has_long_been_alone_gives_way_even_to_one_that_has_only_just_stood_in() -> None:
    with StubbedRoom(nodes=4, talkers=0) as room:
        room.run(2)
        lone = room.node(0)._time.master
        room.strike(do="partition", target=lone, for_s=50)
        room.run(40)
        room.strike(do="kill", target=room.node((lone + 1) % 4)._time.master, for_s=3)
        room.run(15)
        masters = {room.node(it)._time.master for it in range(4)}
        assert len(masters) == 1 and lone not in masters
