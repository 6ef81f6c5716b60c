"""Sound that is fetched from the nodes is of the moment that it says, and from where its talker then was."""

import math
from random import Random

import numpy as np
import pytest

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Samples
from micmesh.events import Frame
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import ScriptedTalker, level
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.sender import spool
from micmesh.node.sender.capture_buffer import CaptureBuffer

pytestmark = pytest.mark.virtual

CAPTURED_AT_MS = 10  # audit/PROMISES.md


def misdated_ms(frame: Frame) -> float:
    """How far a degraded frame of the stubbed sound is from its `captured_at`. Good to about 2 ms."""
    true_s = frame.captured_at - STARTED_AT + np.arange(BLOCK) / RATE_HZ
    return float(abs(frame.waveform.mean() - level(frame.reference, true_s).mean()) / 0.01 * 1000)


def fallbacks(room: StubbedRoom) -> list[Frame]:
    return [frame for frame, _ in room.frames if frame.degraded and not frame.lost]


def poor_share(room: StubbedRoom, moves_every_s: float, from_s: float, to_s: float) -> float:
    """Of that span's fallbacks, those from none of the talker's best three nodes. A move is followed within 2 s."""
    ranks = []
    for frame in fallbacks(room):
        spell, into_s = divmod(at_s := frame.captured_at - STARTED_AT, moves_every_s)
        if from_s < at_s < to_s and 2 < into_s < moves_every_s - 1:
            place = Random(int(spell))  # as lab/fuzz/stubs.py draws it
            scores = [place.uniform(0, 20) for _ in range(10)]
            ranks.append(sum(score > scores[frame.reference] for score in scores))
    assert len(ranks) > 13 * (to_s - from_s) * (1 - 3 / moves_every_s)
    return float(np.mean(np.array(ranks) >= 3))


@pytest.mark.slow
@pytest.mark.parametrize("do", ["kill", "partition"])
@pytest.mark.parametrize("away_from_s", [59, 74.5])
def test_a_talker_who_moved_in_an_outage_is_fetched_from_where_they_then_were(do: str, away_from_s: float) -> None:
    """The talker moves at 75 s: in the middle of the outage, or before the nodes have missed the gateway."""
    with StubbedRoom(nodes=10, talkers=1) as room:
        room.cast[0] = ScriptedTalker(-math.inf, math.inf, moves_every_s=25)
        room.run(away_from_s)
        room.strike(do=do, target="gateway", for_s=89 - away_from_s)
        room.run(99 - away_from_s)
        assert poor_share(room, 25, away_from_s + 1, 89) < 0.04


@pytest.mark.slow
def test_a_talker_who_moved_in_an_outage_is_fetched_from_there_though_every_node_has_rebooted_since() -> None:
    """The talker moves at 10 s and at 20 s."""
    with StubbedRoom(nodes=10, talkers=1) as room:
        room.cast[0] = ScriptedTalker(-math.inf, math.inf, moves_every_s=10)
        room.run(6)
        room.strike(do="kill", target="gateway", for_s=30)
        room.run(26)
        room.strike(do="kill", target="any", count=10, for_s=1)
        room.run(14)
        assert poor_share(room, 10, 10, 29) < 0.04


@pytest.mark.slow
@pytest.mark.parametrize(("moves_every_s", "keeper"), [(10, 6), (100, 3)])
def test_a_keeper_that_was_cut_off_in_an_outage_does_not_say_where_the_talker_was(
    moves_every_s: float, keeper: int
) -> None:
    """Alone, it makes plans in which it is the talker's best node."""
    with StubbedRoom(nodes=10, talkers=1) as room:
        room.cast[0] = ScriptedTalker(-math.inf, math.inf, moves_every_s)
        room.run(8)
        room.strike(do="kill", target="gateway", for_s=24)
        room.run(1)
        room.strike(do="partition", target=keeper, for_s=19)
        room.run(31)
        assert poor_share(room, moves_every_s, 9, 32) < 0.04


@pytest.mark.slow
def test_the_smaller_side_of_a_room_that_split_in_an_outage_does_not_say_where_the_talker_was() -> None:
    with StubbedRoom(nodes=10, talkers=1) as room:
        room.cast[0] = ScriptedTalker(-math.inf, math.inf, moves_every_s=100)
        room.run(8)
        room.strike(do="kill", target="gateway", for_s=24)
        room.run(1)
        room.strike(do="partition", target="any", count=4, for_s=19)
        room.run(31)
        assert poor_share(room, 100, 9, 32) < 0.04


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "nodes"), [(2, 4), (9, 5)])
def test_the_old_plan_of_a_split_rooms_smaller_side_does_not_choose_the_microphone(seed: int, nodes: int) -> None:
    """The split heals as the gateway returns, and the first plan that it hears is that side's."""
    with StubbedRoom(nodes=10, talkers=1, seed=seed) as room:
        room.cast[0] = ScriptedTalker(-math.inf, math.inf, moves_every_s=100)
        room.run(8)
        room.strike(do="kill", target="gateway", for_s=24)
        room.run(1)
        room.strike(do="partition", target="any", count=nodes, for_s=23)
        room.run(33)
        assert poor_share(room, 100, 9, 32) < 0.04


@pytest.mark.slow
@pytest.mark.parametrize("dead", [(1, 3, 4, 8), (1, 3, 4, 8, 9)], ids=["four", "half"])
def test_a_talker_who_moved_in_an_outage_is_fetched_from_there_though_nodes_have_died(dead: tuple[int, ...]) -> None:
    """The talker moves at 20 s. At each place, two of their best three nodes are among the living."""
    with StubbedRoom(nodes=10, talkers=1) as room:
        room.cast[0] = ScriptedTalker(-math.inf, math.inf, moves_every_s=20)
        room.run(6)
        room.strike(do="kill", target="gateway", for_s=24)
        room.run(2)
        for node in dead:
            room.strike(do="kill", target=node)
        room.run(34)
        assert poor_share(room, 20, 9, 29) < 0.04


@pytest.mark.slow
def test_a_talker_who_moved_while_half_the_nodes_were_off_is_fetched_from_there() -> None:
    with StubbedRoom(nodes=10, talkers=1) as room:
        room.cast[0] = ScriptedTalker(-math.inf, math.inf, moves_every_s=20)
        room.run(6)
        room.strike(do="kill", target="gateway", for_s=24)
        room.run(2)
        for node in (1, 3, 4, 8, 9):
            room.strike(do="kill", target=node, for_s=17)
        room.run(34)
        assert poor_share(room, 20, 9, 29) < 0.04


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 7))
def test_a_talker_in_an_evenly_split_room_is_fetched_from_the_side_that_heard_them_best(seed: int) -> None:
    with StubbedRoom(nodes=10, talkers=1, seed=seed) as room:
        room.cast[0] = ScriptedTalker(-math.inf, math.inf, moves_every_s=20)
        room.run(6)
        room.strike(do="kill", target="gateway", for_s=28)
        room.run(2)
        room.strike(do="partition", target="any", count=5, for_s=23)
        room.run(38)
        assert poor_share(room, 20, 11, 30) < 0.04


@pytest.mark.slow
def test_more_moves_are_remembered_than_one_datagram_holds(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(spool, "_PAGE_BYTES", 100)
    with StubbedRoom(nodes=10, talkers=1) as room:
        room.cast[0] = ScriptedTalker(-math.inf, math.inf, moves_every_s=5)
        room.run(10)
        room.strike(do="kill", target="gateway", for_s=60)
        room.run(75)
        assert poor_share(room, 5, 11, 60) < 0.1


@pytest.mark.slow
def test_streams_of_a_gateway_that_was_cut_off_say_when_they_were_captured() -> None:
    with StubbedRoom(nodes=5, talkers=3, seed=11) as room:
        room.strike(do="partition", target="gateway", for_s=180)
        room.run(190)
        assert len(fallbacks(room)) > 500
        assert max(map(misdated_ms, fallbacks(room))) < CAPTURED_AT_MS


@pytest.mark.slow
def test_a_talker_who_came_while_the_gateway_was_down_is_dated_rightly() -> None:
    with StubbedRoom(nodes=3, talkers=0, seed=3) as room:
        room.cast.append(ScriptedTalker(20, 30, math.inf))
        room.run(10)
        room.strike(do="kill", target="gateway", for_s=400)
        room.run(420)
        assert len(fallbacks(room)) > 100
        assert max(map(misdated_ms, fallbacks(room))) < CAPTURED_AT_MS


@pytest.mark.slow
def test_sound_that_a_paused_node_owes_is_that_of_its_moment() -> None:
    """Only node 2 records the seconds from 40 to 42. It is then paused for 15 minutes."""
    with StubbedRoom(nodes=3, talkers=1, seed=3) as room:
        room.run(40)
        room.cast[0] = ScriptedTalker(-math.inf, 52, math.inf)
        room.strike(do="partition", target=2, for_s=5)
        for node in (0, 1):
            room.strike(do="kill", target=node, for_s=2)
        room.run(3)
        room.strike(do="pause", target=2, for_s=900)
        room.run(920)
        errors_ms = [misdated_ms(it) for it in fallbacks(room) if it.emitted_at > STARTED_AT + 900]
        assert len(errors_ms) > 25
        assert max(errors_ms) < CAPTURED_AT_MS


def test_a_frame_that_was_sent_before_its_sequel_was_recorded_is_only_a_last_resort(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Such an early copy can end in a click. Here each is marked, and on a clear radio none is published."""
    early = CaptureBuffer._partial_block

    def marked(capture: CaptureBuffer) -> Samples | None:
        return None if (block := early(capture)) is None else block + np.float32(0.01)

    monkeypatch.setattr(CaptureBuffer, "_partial_block", marked)
    with StubbedRoom(talkers=0, loss=0) as room:
        room.cast += [ScriptedTalker(at_s, math.inf, math.inf) for at_s in (2, 4.1)]
        for _ in range(6):
            room.run(3.7)
            room.strike(do="pause", target="head", for_s=0.1)
        assert len(fallbacks(room)) > 20
        assert not [it.seq for it in fallbacks(room) if misdated_ms(it) > 200]
