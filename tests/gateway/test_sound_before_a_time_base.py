"""A bridge's devices record all through a restart of their host, so sound is owed up to the new time base's start."""

from unittest.mock import patch

import numpy as np
import pytest

from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.gateway.playout.owed import OwedSound
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.sender.member import Member
from micmesh.node.sender.sketcher import Sketcher
from tests.gateway.staff import listening_from_boot
from tests.gateway.test_failover import leader_of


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
def test_a_second_look_goes_through_the_outage_though_no_node_remembers_the_last_gateway() -> None:
    spy = patch.object(Sketcher, "past_sketch", autospec=True, side_effect=Sketcher.past_sketch)
    with StubbedRoom(nodes=4, talkers=0) as room, spy as past_sketch:
        listening_from_boot(room)
        room.run(3)
        off_at = STARTED_AT + room.world.now_s
        restart(room, 6)
        room.run(24)
        first = int(room.gateway._context.time.room_s(off_at) / SLOT_S)
        assert {it.args[1] for it in past_sketch.mock_calls} >= {*range(first, first + int(6 / SLOT_S))}
        assert not leader_of(room)._streams.owed.remarks.reader.blind


def restart(room: StubbedRoom, for_s: float) -> None:
    room.strike(do="kill", target="any", count=4, for_s=for_s)
    room.strike(do="kill", target="gateway", for_s=for_s)
    room.run(for_s)


@pytest.mark.slow
@pytest.mark.parametrize("for_s", [75, 110])
def test_all_of_an_outage_that_is_too_long_for_that_is_fetched(for_s: int) -> None:
    def has_it(member: Member, slot: int, offset: int):
        return np.full(BLOCK, 0.1, np.float32) if (own := replay(member, slot, offset)) is None else own

    replay = Member._replay
    with StubbedRoom(nodes=4, talkers=0) as room, patch.object(Member, "_replay", has_it):
        listening_from_boot(room)
        room.run(3)
        restart(room, for_s)
        room.run(24)
        seconds = {int(it.captured_at - STARTED_AT) for it, _ in room.frames if not it.lost}
        assert seconds >= {*range(3, 3 + for_s)}


@pytest.mark.slow
def test_a_second_restart_does_not_end_the_look_at_the_first() -> None:
    spy = patch.object(Sketcher, "past_sketch", autospec=True, side_effect=Sketcher.past_sketch)
    with StubbedRoom(nodes=4, talkers=0) as room, spy as past_sketch:
        listening_from_boot(room)
        room.run(3)
        restart(room, 20)
        room.run(10)
        restart(room, 3)
        past_sketch.reset_mock()
        room.run(45)
        first, stop = (int(room.gateway._context.time.room_s(STARTED_AT + it) / SLOT_S) for it in (13, 36))
        assert {it.args[1] for it in past_sketch.mock_calls} >= {*range(first, stop)}
