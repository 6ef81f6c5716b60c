"""A fallback comes from a microphone near its talker, even if another's signal is easier to have."""

import math
from random import Random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from micmesh.dsp.tracking.places import Place
from micmesh.events import plan_id_of
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import ScriptedTalker
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import BackfillFrame, Frame, Message, Signal
from micmesh.protocol.retransmit import RttEstimator
from micmesh.protocol.station import Arrival

pytestmark = pytest.mark.virtual

NODES, TALKERS = 10, 3
SCORES_DB = [[place.uniform(0, 20) for _ in range(NODES)] for place in map(Random, range(0, 1000 * TALKERS, 1000))]


def poor_share(room: StubbedRoom, since: float) -> float:
    """Of the fallbacks, those over 6 dB below the best microphone. The scores are as lab/fuzz/stubs.py draws them."""
    by_best = {scores_db.index(max(scores_db)): scores_db for scores_db in SCORES_DB}
    filtered = (it for it, _ in room.frames if it.captured_at < since and not it.degraded)
    scores_db = {plan_id_of(it.stream): by_best.get(it.reference) for it in filtered}
    fallbacks = [it for it, _ in room.frames if it.degraded and it.captured_at > since]
    losses_db = [max(its) - its[it.reference] for it in fallbacks if (its := scores_db[plan_id_of(it.stream)])]
    if len(losses_db) < 100:
        pytest.fail("too few fallbacks were judged")
    return sum(loss_db > 6 for loss_db in losses_db) / len(losses_db)


@pytest.mark.slow
@pytest.mark.parametrize("kbps", [250, 400])
def test_in_a_jam_the_best_microphone_is_waited_for(kbps: int) -> None:
    with StubbedRoom(NODES, TALKERS) as room:
        room.run(1)
        room.strike(do="radio", kbps=kbps, for_s=6)
        room.run(11)
        assert poor_share(room, room.now - 11) < 0.05


@pytest.mark.slow
def test_a_long_jam_does_not_hold_a_stream_back_for_its_best_microphone() -> None:
    """The queue drops most of what one reference sends, and others' signals are at hand."""
    with StubbedRoom(NODES, TALKERS) as room:
        room.run(1)
        room.strike(do="radio", kbps=500, for_s=20)
        room.run(19)
        reached = {it.stream: it.captured_at for it, _ in room.frames}
        assert len(reached) == TALKERS and room.now - min(reached.values()) < 4


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="V70: for 6 s of a jam, frames wait for a better node")
def test_a_short_jam_does_not_hold_a_stream_back_for_its_best_microphone() -> None:
    with StubbedRoom(NODES, TALKERS) as room:
        room.run(1)
        room.strike(do="radio", kbps=500, for_s=6)
        room.run(6)
        reached = {it.stream: it.captured_at for it, _ in room.frames}
        assert room.now - min(reached.values()) < 2.5
        assert max(at - it.captured_at for it, at in room.frames if it.captured_at > room.now - 6) < 0.5


@pytest.mark.slow
def test_beacons_leave_a_jammed_channel_to_the_references() -> None:
    with StubbedRoom(NODES, TALKERS) as room:
        room.run(1)
        room.strike(do="radio", kbps=300, for_s=6)
        room.run(2)
        with patch.object(Link, "send_stamped", autospec=True, side_effect=Link.send_stamped) as send:
            room.run(3)
        assert 100 < send.call_count < 300, "dense ones would be 650"


@pytest.mark.slow
def test_a_node_that_answers_only_now_and_then_does_not_hold_its_stream_back() -> None:
    def send(topic: int, message: Message) -> None:
        if not (message.slot % 16 if isinstance(message, BackfillFrame) else isinstance(message, Signal | Frame)):
            really_send(topic, message)

    with StubbedRoom(NODES, talkers=1) as room:
        room.run(2)
        really_send = (link := room.node(room.frames[-1][0].reference).link).send
        with patch.object(link, "send", send):
            room.run(8)
        assert room.now - room.frames[-1][0].captured_at < 1
        assert max(at - it.captured_at for it, at in room.frames if it.captured_at > room.now - 8) < 1


@pytest.mark.slow
def test_an_outage_is_not_fetched_from_the_node_that_stood_in_just_before_it() -> None:
    with StubbedRoom(NODES, talkers=1) as room:
        room.run(1)
        best, stream = room.frames[-1][0].reference, plan_id_of(room.frames[-1][0].stream)
        hear = (link := room.gateway.link).open
        with patch.object(link, "open", lambda it: heard if (heard := hear(it)) and heard.sender != best else None):
            room.run(2)
        stood_in = len(room.frames)
        room.strike(do="kill", target="gateway", for_s=15)
        room.run(13)
        room.cast.append(ScriptedTalker(-math.inf, math.inf, math.inf))  # so the next gateway hears only a newer plan
        room.run(6)
        fetched = [it.reference for it, _ in room.frames[stood_in:] if plan_id_of(it.stream) == stream and it.degraded]
        assert room.frames[stood_in - 1][0].reference != best
        assert len(fetched) > 200 and fetched.count(best) > 0.8 * len(fetched)


def test_a_few_slow_answers_show_a_jam_and_a_quick_one_ends_it() -> None:
    rtt = RttEstimator()
    for rtt_s in (0.2, 0.2, 0.2, 0.01, 0.2, 0.2, 0.2):
        rtt.observe(rtt_s)
        assert not rtt.is_congested
    rtt.observe(0.2)
    assert rtt.is_congested
    rtt.observe(0.01)
    assert not rtt.is_congested


_SPLICE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="X4: a fragile end needs its own microphone")


@pytest.mark.parametrize("flaw", ["lost", "coarse", pytest.param("coarse after a fragile end", marks=_SPLICE)])
def test_two_talkers_who_share_their_best_microphone_both_have_their_fallbacks_from_it(flaw: str) -> None:
    """Node 0 hears both far better than any other, and every third frame of the heads' is lost, or too coarse."""

    def place(_: object, scores_db: dict[int, float], slot: int) -> Place:
        scores_db = scores_db | {0: 30}
        return Place(tuple(sorted(scores_db, key=scores_db.__getitem__, reverse=True)), scores_db, slot)

    def hear(arrival: Arrival) -> Heard | None:
        heard = really_hear(arrival)
        if heard and isinstance(heard.message, Frame) and heard.message.slot % 3 == 0:
            return None if flaw == "lost" else Heard(heard.sender, replace(heard.message, coarse=True), heard.at_s)
        if heard and isinstance(heard.message, Frame) and heard.message.slot % 3 == 2 and "fragile" in flaw:
            return Heard(heard.sender, replace(heard.message, fragile_end=True), heard.at_s)
        return heard

    with patch("micmesh.lab.fuzz.stubs.Place", place), StubbedRoom(NODES, talkers=2) as room:
        room.run(1)
        really_hear, before = room.gateway.link.open, len(room.frames)
        with patch.object(room.gateway.link, "open", hear):
            room.run(2)
        assert {it.reference for it, _ in room.frames[before:] if it.degraded} == {0}
