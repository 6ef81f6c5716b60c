"""An erasure takes no remark of another's from the nodes before it has been fetched (TK2)."""

import pytest

from micmesh.events import plan_id_of
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.verdict import every_stream_of
from micmesh.protocol.messages import Erase
from tests.gateway.staff import erase
from tests.gateway.test_remarks import assert_it_is_saved_once, room  # noqa: F401


@pytest.mark.slow
def test_nodes_keep_an_erased_streams_moments_until_the_remarks_in_them_are_fetched(
    room: StubbedRoom,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    told = list[Erase]()
    monkeypatch.setattr("micmesh.gateway.replication.erasure.Erase", lambda *it: told.append(Erase(*it)) or told[-1])
    room.run(10.5)
    talker = every_stream_of(plan_id_of(room.frames[0][0].stream))
    erase(room._room.archive.memory, "stubbed", STARTED_AT, STARTED_AT + 10.5, talker)
    room.run(10)
    assert_it_is_saved_once(room)
    assert told[-1].sound[-1][1] == STARTED_AT + 10.5
