"""A bridge's devices record all through a restart of their host, so sound is owed up to the new time base's start."""

from unittest.mock import patch

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.playout.owed import OwedSound
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.sender.sketcher import Sketcher
from tests.gateway.staff import listening_from_boot
from tests.gateway.test_failover import leader_of

_TOO_LONG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="UC7: no second look reaches back over 70 s")


@pytest.mark.slow
def test_an_inherited_talker_is_owed_up_to_where_the_new_coordinators_log_begins() -> None:
    spy = patch.object(OwedSound, "refetch", autospec=True, side_effect=OwedSound.refetch)
    with StubbedRoom(nodes=4, talkers=1) as room, spy as refetch:
        room.run(3)
        room.strike(do="kill", target="any", count=4, for_s=6)
        room.strike(do="kill", target="gateway", for_s=6)
        room.run(16)
        ((_, frontier, seqs, _),) = (it.args for it in refetch.mock_calls)
        until = frontier.captured_at + (seqs.stop - frontier.seq) * SLOT_S
        assert until == pytest.approx(room.gateway._context.time.began_at_s, abs=2 * SLOT_S)


@pytest.mark.slow
@pytest.mark.parametrize("for_s", [6, pytest.param(75, marks=_TOO_LONG)])
def test_a_second_look_goes_through_the_outage_though_no_node_remembers_the_last_gateway(for_s: int) -> None:
    spy = patch.object(Sketcher, "past_sketch", autospec=True, side_effect=Sketcher.past_sketch)
    with StubbedRoom(nodes=4, talkers=0) as room, spy as past_sketch:
        listening_from_boot(room)
        room.run(3)
        off_at = STARTED_AT + room.world.now_s
        room.strike(do="kill", target="any", count=4, for_s=for_s)
        room.strike(do="kill", target="gateway", for_s=for_s)
        room.run(24 + for_s)
        first = int(room.gateway._context.time.room_s(off_at) / SLOT_S)
        assert {it.args[1] for it in past_sketch.mock_calls} >= {*range(first, first + int(6 / SLOT_S))}
        assert not leader_of(room)._streams.owed.remarks.reader.blind
