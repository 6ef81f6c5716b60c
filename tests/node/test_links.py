"""A talker who is recognised after a power cut is linked to their old stream, and clients hear of it."""

import math
from itertools import pairwise
from unittest.mock import patch

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import SameTalker, Talkers, plan_id_of
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.coordinator.handover import Handover
from micmesh.protocol.messages import TalkerSnapshot
from micmesh.protocol.plan import GATEWAY_ID
from tests.gateway.test_owed_sound import holes_s, reboot_every_node_in_an_outage

pytestmark = pytest.mark.virtual


def is_linked(room: StubbedRoom) -> bool:
    talkers = Talkers(event for event, _ in room.notices if isinstance(event, SameTalker))
    first, last = room.frames[0][0].stream, room.frames[-1][0].stream
    assert plan_id_of(first) != plan_id_of(last)
    return talkers.of(first) == talkers.of(last)


def test_a_link_is_told_though_no_group_changes_afterwards() -> None:
    """The talker gets a stream first, and is recognised some seconds later, as real voices are."""
    with StubbedRoom(talkers=1) as room:
        room.run(6)
        room.strike(do="kill", target="any", count=6, for_s=1)
        with patch.object(stubs._ScriptedHead, "take_voice_reports", lambda head: head._reports.clear() or []):
            room.run(20)
        room.run(30)
        assert is_linked(room)


@pytest.mark.slow
def test_talkers_are_recalled_from_a_gateway_that_comes_late() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(6)
        room.strike(do="partition", target="gateway", for_s=15)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(45)
        assert is_linked(room)


@pytest.mark.slow
@pytest.mark.parametrize(("away_s", "does_the_coordinator_die"), [(15, True), (65, False)])
def test_talkers_are_recalled_from_a_gateway_that_was_cut_off_as_soon_as_the_room_listened(
    away_s: float, does_the_coordinator_die: bool
) -> None:
    """The room has found talkers of its own by the time that it returns."""
    with StubbedRoom(talkers=1) as room:
        room.run(6)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(2.5)
        room.strike(do="partition", target="gateway", for_s=away_s)
        room.run(10)
        if does_the_coordinator_die:
            room.strike(do="kill", target="coordinator", for_s=1)
        room.run(away_s + 5)
        assert is_linked(room)


@pytest.mark.slow
def test_a_talker_is_recalled_though_the_gateways_first_answer_about_them_is_lost() -> None:
    recall, heard = Handover.recall, list[int]()

    def lose_the_second(handover: Handover, snapshot: TalkerSnapshot, sender: int) -> None:
        heard.extend([snapshot.first_stream] * (sender == GATEWAY_ID))
        if len(heard) != 2:
            recall(handover, snapshot, sender)

    with StubbedRoom(talkers=2) as room, patch.object(Handover, "recall", lose_the_second):
        room.run(8)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(30)
        talkers = Talkers(event for event, _ in room.notices if isinstance(event, SameTalker))
        assert len({plan_id_of(frame.stream) for frame, _ in room.frames}) == 4
        assert len({talkers.of(frame.stream) for frame, _ in room.frames}) == 2


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A12: only the nodes' memory had that voiceprint")
def test_a_talker_who_began_in_an_outage_is_linked_though_the_nodes_reboot_before_it_is_over() -> None:
    with StubbedRoom(nodes=4, talkers=0) as room:
        room.cast.append(stubs.ScriptedTalker(8, math.inf, math.inf))
        reboot_every_node_in_an_outage(room, do="kill")
        room.run(25)
        talkers = Talkers(event for event, _ in room.notices if isinstance(event, SameTalker))
        assert len({talkers.of(frame.stream) for frame, _ in room.frames}) == 1


@pytest.mark.slow
def test_no_speech_comes_twice_if_the_gateway_is_cut_off_just_after_every_node_has_rebooted() -> None:
    """A takeover may repeat one second."""
    with StubbedRoom(talkers=1) as room:
        room.run(9)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(2)
        room.strike(do="partition", target="gateway", for_s=9)
        room.run(25)
        heard = sorted(frame.captured_at for frame, _ in room.frames if not frame.lost)
        assert sum(max(SLOT_S - (later - earlier), 0) for earlier, later in pairwise(heard)) < 1.1


@pytest.mark.slow
@pytest.mark.parametrize("is_known", [True, False])
def test_no_speech_comes_twice_after_such_a_reboot_though_a_second_talker_is_found_later(is_known: bool) -> None:
    """If their voices are not known again, the sound in doubt is fetched all the same."""
    with StubbedRoom(talkers=2) as room:
        if not is_known:
            room.enter_context(patch.object(Handover, "recall"))
        room.run(9)
        room.cast[1] = stubs.ScriptedTalker(16.0, math.inf, math.inf)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(2)
        room.strike(do="partition", target="gateway", for_s=9)
        room.run(25)
        heard = [(plan_id_of(frame.stream), frame.captured_at) for frame, _ in room.frames if not frame.lost]
        old = {plan_id for plan_id, at in heard if at < STARTED_AT + 9}
        new = {plan_id for plan_id, _ in heard} - old
        ends = sorted(max(at for it, at in heard if it == plan_id) + SLOT_S for plan_id in old)
        begins = sorted(min(at for it, at in heard if it == plan_id) for plan_id in new)
        assert begins[1] - begins[0] > 2
        assert ends == pytest.approx(begins if is_known else [begins[1]] * 2, abs=2 * SLOT_S)
        assert not any(holes_s([at for it, at in heard if it == plan_id and at > STARTED_AT + 10.5]) for plan_id in old)
