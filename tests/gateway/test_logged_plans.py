"""What a gateway makes of the nodes' logs: what is owed, from which microphone, and whose words they are."""

import math
from collections import defaultdict
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import plan_id_of
from micmesh.gateway.logged_plans import Life, LoggedPlans
from micmesh.gateway.playout.owed import owed_slots
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.schedule import draw
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.trial import play
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.spans import Moments
from micmesh.protocol.messages import Activity, Frame, LogPage, LogRequest, Stay

pytestmark = pytest.mark.virtual

STAY = Stay(7, 100, 200, (5, 6), 5, 4, 10, has_ended=True)


def logs_of(*accounts):
    """Each is a stay or a run of activity, and the nodes that tell it."""
    logs = LoggedPlans()
    for entry, nodes in accounts:
        for node in nodes:
            logs.add(node, LogPage(0, 1, *(((entry,), ()) if isinstance(entry, Stay) else ((), (entry,)))))
    return logs


def test_one_nodes_word_makes_no_stream_and_chooses_no_microphone():
    lie = replace(STAY, first_slot=0, stop_slot=2**30, nodes=(1,), score_db=127)
    logs = logs_of((lie, [1]))
    assert not logs.lives and not logs.nodes_at(7, 150)
    logs = logs_of((lie, [1]), (STAY, [2, 3]))
    assert (logs.nodes_at(7, 150), logs.nodes_at(7, 300), logs.lives[7].first_slot) == ((5, 6), (), 90)


def test_one_nodes_word_cuts_no_stream_short():
    logs = logs_of((replace(STAY, stop_slot=120), [1]), (replace(STAY, has_ended=False), [2, 3]))
    assert logs.lives[7].stop_slot >= 200 and not logs.lives[7].has_ended


@pytest.mark.parametrize(("others", "reference"), [(4, 1), (3, 1), (2, 5)])
def test_the_better_reference_of_a_split_room_wins_unless_its_side_was_small(others, reference):
    better = replace(STAY, nodes=(1,), head=1, score_db=9)
    assert logs_of((STAY, range(4)), (better, range(10, 10 + others))).nodes_at(7, 150)[0] == reference


def test_only_the_head_that_the_plans_name_says_who_spoke():
    logs = logs_of(
        (STAY, [2, 3]), (Activity(7, 100, bytes([3, 255, 90])), [5]), (Activity(7, 100, bytes([99] * 9)), [6])
    )
    assert [logs.active_percent_at(7, slot) for slot in range(99, 104)] == [None, 3, None, 90, None]


@pytest.mark.parametrize(
    ("is_begun", "covered_until", "missed", "owed"),
    [
        (False, None, (0, 900), range(90, 400)),
        (False, None, (95, 900), range(90, 400)),  # with the first words, from before the gateway went
        (False, None, (150, 900), range(0)),  # a gateway saw it born, and has announced it
        (True, None, (0, 900), range(0)),
        (True, 200, (0, 900), range(200, 400)),
        (True, 200, (300, 900), range(300, 400)),
        (False, 200, (0, 150), range(0)),
        (False, 390, (0, 900), range(0)),
        (False, math.inf, (0, 900), range(0)),
    ],
)
def test_what_is_owed_is_what_the_plans_name_in_missed_slots_less_what_is_covered(
    is_begun, covered_until, missed, owed
):
    assert owed_slots(Life(90, 100, 400, (5,), is_begun, True), covered_until, Moments([missed])) == owed


def taking_turns(room):
    """The stubbed heads say that their talkers speak in turn, for 3 s each. Returns what they say at a true time."""
    streams = []

    def percent_at(stream, true_s):
        return 95 if (int(true_s / 3) + streams.index(stream)) % 2 else 2

    def frame(stream, *labels):
        streams.extend({stream} - {*streams})
        return Frame(stream, *labels, active_percent=percent_at(stream, room.world.now_s - 0.15))

    room.enter_context(patch.object(stubs, "Frame", frame))
    return percent_at


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["kill", "partition", "a power cut of every node too", "a second restart"])
def test_the_words_of_an_outage_have_their_names(fault):
    with StubbedRoom(nodes=6, talkers=2) as room:
        percent_at = taking_turns(room)
        room.run(4)
        room.strike(do="partition" if fault == "partition" else "kill", target="gateway", for_s=25)
        room.run(21)
        if "power" in fault:
            room.strike(do="kill", target="any", count=6, for_s=2)
        room.run(6)
        if "second" in fault:
            room.strike(do="kill", target="gateway", for_s=0.5)
        room.run(12)
    right = defaultdict(list)
    for frame, _ in room.frames:
        if 6 < (true_s := frame.captured_at - STARTED_AT) < 22 and 0.3 < true_s % 3 < 2.7:
            talker = plan_id_of(frame.stream)
            right[talker].append(frame.active == percent_at(talker, true_s) / 100)
    assert len(right) == 2 and all(len(it) * SLOT_S > 12 for it in right.values())
    assert all(sum(it) > 0.97 * len(it) for it in right.values()), "a head judges no frame that it is too late for"


@pytest.mark.slow
@pytest.mark.parametrize("seed", [431019, 431130], ids=["born with no room time", "its gateway died before it began"])
def test_a_talker_who_left_on_probation_has_a_stream(seed):
    assert not play(draw(seed)).broken


def test_an_outage_is_fetched_though_no_node_tells_its_log():
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=12)
        room.run(12.1)
        send = room.gateway.link.send
        with patch.object(room.gateway.link, "send", lambda to, it: isinstance(it, LogRequest) or send(to, it)):
            room.run(8)
        assert room.recovery_s(room.now - 2) < 1


@pytest.mark.slow
def test_no_log_is_asked_for_or_kept_while_the_gateway_follows_the_plans():
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.strike(do="kill", target="gateway", for_s=5)
        room.run(12)
        assert room.gateway._context.logs.lives
        with patch.object(room.gateway.link, "send", wraps=room.gateway.link.send) as send:
            room.run(62)
        assert not any(isinstance(it.args[1], LogRequest) for it in send.call_args_list)
        assert not room.gateway._context.logs.lives
