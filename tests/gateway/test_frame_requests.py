"""When the gateway asks for a frame again, when it gives one up, and whom it serves first."""

from random import Random
from typing import Any
from unittest.mock import patch

import pytest

from micmesh.events import plan_id_of
from micmesh.gateway.clock_witnesses import ClockWitnesses
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.gateway.playout.backfill import Backfill
from micmesh.gateway.playout.frame_requests import FrameRequester
from micmesh.gateway.punctuality import Punctuality
from micmesh.gateway.receive_buffer import ReceiveBuffer
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.lab.fuzz import stubs
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.ledger import Ledger
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Ready, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID, Group
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.station import Send
from micmesh.protocol.timesync.timekeeper import Timekeeper
from tests.gateway.stories import delay_s, fault_at, frames_of, gateway_missing, trial
from tests.protocol.bare_link import keys_of

pytestmark = pytest.mark.virtual

HEAD, FALLBACK = 1, 2


def asks_ms(node: int, quiet_ms: range, budget: RepairBudget | None = None, until_ms: int = 222) -> list[int]:
    """The ages at which a node is asked for a frame that never comes, on a channel that is busy but for a while."""
    link = Link(GATEWAY_ID, keys_of(GATEWAY_ID), Random(0))
    time, plans = Timekeeper(link, Random(0)), PlanFollower(link)
    listening = ListeningAnnouncer(link, time, Ledger(float))
    context = GatewayContext(
        link, time, plans, ReceiveBuffer(), budget or RepairBudget(), listening, ClockWitnesses(link)
    )
    requester = FrameRequester(7, context, Backfill(context))
    ages_ms = []
    for age_ms in range(until_ms):
        if age_ms not in quiet_ms:
            context.received.receive(Heard(FALLBACK, Ready(0), age_ms / 1000))
        requester.request(1, 0, HEAD, [FALLBACK], 0.246, age_ms / 1000)
        ages_ms += [age_ms for it in link.flush() if isinstance(it, Send) and it.topic == inbox_topic(node)]
    return ages_ms


def test_a_frame_that_may_only_be_queued_is_not_asked_for() -> None:
    assert asks_ms(HEAD, quiet_ms=range(0), until_ms=246) == []


def test_one_that_was_missed_in_a_spell_of_deafness_is_asked_for_as_that_ends_and_no_fallback_with_it() -> None:
    assert asks_ms(HEAD, quiet_ms=range(140, 190)) == [190]
    assert asks_ms(FALLBACK, quiet_ms=range(140, 190)) == []


def test_just_before_the_deadline_it_asks_though_it_is_deaf() -> None:
    assert asks_ms(HEAD, range(140, 246), until_ms=246) == [226, 232]


def test_a_queue_that_has_passed_does_not_stop_it_from_asking() -> None:
    budget = RepairBudget()
    for _ in range(50):
        budget.rtt.observe(0.06)
    assert asks_ms(HEAD, range(140, 215), budget) == [215]


def test_a_standing_queue_does_until_one_answer_is_quick() -> None:
    budget = RepairBudget()
    for _ in range(100):
        budget.rtt.observe(0.15)
    assert asks_ms(HEAD, range(140, 190), budget) == []
    budget.rtt.observe(0.012)
    assert asks_ms(HEAD, range(140, 190), budget) == [190]


def test_once_a_head_has_fallen_silent_its_fallbacks_do_not_wait_for_the_last_moment() -> None:
    played = trial(fault_at(1, "kill", "head", 1), loss=0, heads="each")  # so that no partner covers for it
    degraded = [frame for frame in frames_of(played, 1, 2) if frame.degraded]
    assert len(degraded) > 4 and max(map(delay_s, degraded[2:])) < 0.21


@pytest.mark.slow
def test_a_head_that_dies_while_the_gateway_is_deaf_is_not_asked_for_its_signal_for_long() -> None:
    played = trial(fault_at(1, "kill", "head", 3), fault_at(0.95, "partition", "gateway", 0.2), loss=0)
    assert max(map(delay_s, frames_of(played, 0.5, 3))) < 0.65


@pytest.mark.slow
@pytest.mark.parametrize("talker", [min, max])
def test_after_an_outage_whoever_is_talking_is_live_again_first(talker: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    streams: set[int] = set()

    def audio(head: object, group: Group, slot: int) -> bytes:
        streams.add(group.stream)
        return stubs._constant(0) if group.stream == talker(streams) else b""

    monkeypatch.setattr(stubs._ScriptedHead, "_audio", audio)
    monkeypatch.setattr("micmesh.gateway.repair_budget._MOST_KBPS", 400)
    frames = frames_of(trial(fault_at(1, "partition", "gateway", 3), loss=0), 1, 9)
    behind_until = {plan_id_of(frame.stream): frame.emitted_at for frame in frames if delay_s(frame) > 0.25}
    assert min(behind_until, key=behind_until.__getitem__) == talker(streams)


@pytest.mark.slow
@pytest.mark.parametrize("deaf_s", [0.11, 0.122])
def test_a_gateway_that_goes_deaf_before_a_frame_comes_publishes_the_references_signal_on_time(deaf_s: float) -> None:
    calm = frames_of(trial(fault_at(2, "pause", "any", 0.01), loss=0), 1)
    speech = {(frame.stream, frame.seq): frame for frame in calm if frame.audio}
    place = next((stream, seq) for stream, seq in speech if (stream, seq - 1) in speech)
    start_s = speech[place].captured_at - STARTED_AT
    played = trial(fault_at(2, "pause", "any", 0.01), loss=0)
    with gateway_missing(played, lambda _, __, at_s: deaf_s < at_s - start_s < 0.3):
        (frame,) = [it for it in frames_of(played) if (it.stream, it.seq) == place]
    assert frame.degraded and frame.reference == speech[place].reference and delay_s(frame) < 0.25


def test_a_gateway_that_is_woken_late_falls_back_that_much_sooner_for_a_while() -> None:
    punctuality = Punctuality()
    punctuality.note(due_s=1.0, now_s=1.008)
    assert punctuality.oversleep_s == pytest.approx(0.008)
    punctuality.note(due_s=2.0, now_s=9.0)
    assert punctuality.oversleep_s < 0.015, "a pause must not degrade the frames after it"
    punctuality.note(due_s=30.0, now_s=30.0)
    assert punctuality.oversleep_s < 0.001


@pytest.mark.slow
@pytest.mark.parametrize("at_s", [1.5, 1.516, 1.532, 1.548])  # around one slot
def test_a_speaking_talker_s_frames_are_on_time_through_165_ms_of_deafness(at_s: float) -> None:
    with patch.object(stubs._ScriptedHead, "_audio", lambda *_: stubs._constant(1)):
        frames = frames_of(trial(fault_at(at_s, "partition", "gateway", 0.165), loss=0), 1, 2.5)
    assert frames
    assert max(map(delay_s, frames)) < 0.25
