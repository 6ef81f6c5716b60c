"""A stream that can be neither silent nor open ends, and is linked to its successor only where that is safe."""

import math
from functools import partial
from itertools import count

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.guard.choice import Prices
from micmesh.dsp.identity.guesses import Guesses
from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.node.coordinator.coordinator import Coordinator
from micmesh.node.head.head import Head
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import EndRequest, GuessReport, Signal
from micmesh.protocol.plan import GATEWAY_ID, Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.snapshots import Snapshots
from tests.dsp import toy_room
from tests.dsp.test_talkers import ANN, BOB, CAT, FIRST, SECOND, THIRD, Room
from tests.node.test_coordinator import ME, SEAT, TrueTime, hear
from tests.node.test_guessing_head import COORDINATOR, groups_of, three_people
from tests.node.test_head import NODES, TALKERS
from tests.node.toy_room import ToyRoom
from tests.protocol.bare_link import BareLink

FIRST_TURNS_END = 44  # the slot after which others speak


def streams_asked_to_end(groups: list[Group], guesses: Guesses, others_gain: float) -> set[int]:
    link, room = BareLink(0), toy_room.room(TALKERS, NODES)
    plans = PlanFollower(link)
    plans.adopt(Plan(1, 0, COORDINATOR, tuple(groups)))
    head = Head(link, plans, TrueTime(link), {}, NodeSettings(), codec.NoiseFloor())
    head.receive(Heard(COORDINATOR, GuessReport(*guesses), 0))
    for slot in range(100):
        now_s = (slot + 1) * SLOT_S + 0.01
        blocks = room.mics[:, slot] * np.float32(others_gain if slot > FIRST_TURNS_END else 1)
        for node in range(1, NODES):
            head.receive(Heard(node, Signal(slot, codec.encode(blocks[node], 2e-3)), now_s))
        head.hear(slot, blocks[:1])
        while (now_s := head.step(now_s)) < math.inf:
            pass
    return {report.stream for report in head.take_voice_reports() if isinstance(report, EndRequest)}


def test_a_head_leaves_the_end_of_a_stream_that_a_loud_voice_would_fill_to_its_gateway() -> None:
    room = three_people()
    groups = groups_of(room)
    room.talk({2: ANN}, 1)
    assert not streams_asked_to_end(groups, room.talkers.guesses, 8)


def a_leaver_and_a_newcomer() -> Room:
    """Cat has taken Ann's seat, and Ann's stream waits."""
    room = Room()
    for track, voice in (1, BOB), (2, ANN), (1, BOB), (2, CAT):
        room.talk({track: voice})
        room.slot += 300
    assert room.talkers.waiting == {SECOND: 2}
    return room


def test_a_head_asks_to_end_a_waiting_stream(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("micmesh.dsp.guard.judge.Prices", partial(Prices, end=-1))  # so every stream is spent
    room = a_leaver_and_a_newcomer()
    groups = [*groups_of(room), Group(SECOND, 0, (NODES - 1,), 0, track=20, waits_at=2)]
    assert SECOND in streams_asked_to_end(groups, room.talkers.guesses, 1)


def test_a_waiting_stream_ends_while_the_newcomer_speaks_and_its_talker_is_linked_if_they_return() -> None:
    room = a_leaver_and_a_newcomer()
    room.talk({2: CAT}, 1, pauses=False)
    room.talkers.end(20, SECOND, is_mixed=False)
    assert (room.streams, room.talkers.waiting) == ({1: FIRST, 2: THIRD}, {})
    room.talk({2: CAT})
    room.talk({3: ANN})
    assert [*room.talkers.links] == [(room.streams[3], SECOND)]


@pytest.mark.parametrize(
    ("slots", "asker", "ends"),
    [(70, "head", False), (70, "gateway", False), (110, "other", False), (110, "head", True), (110, "gateway", True)],
)
def test_the_coordinator_ends_a_silent_talkers_stream_at_its_heads_or_its_gateways_word(
    slots: int, asker: str, ends: bool
) -> None:
    link, room = BareLink(ME), ToyRoom(9)
    room.talk(0.5, 5.5, SEAT)
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    for slot in range(slots):
        hear(coordinator, room, slot)
    (group,) = plans.newest.published
    request = EndRequest(group.track, group.stream, False)
    sender = {"head": group.head, "other": group.head + 1, "gateway": GATEWAY_ID}[asker]
    coordinator.receive(Heard(sender, request, slots * SLOT_S))
    hear(coordinator, room, slots)
    assert (group.stream in plans.newest.ended) == ends


def after_anns_stream_has_ended(is_mixed: bool = False) -> Room:
    room = Room()
    room.holders = frozenset({1, 2})
    room.talk({1: ANN})
    room.talk({2: BOB})
    room.talkers.end(1, FIRST, is_mixed)
    room.talk({2: BOB}, 2, pauses=False)
    assert room.streams == {2: SECOND}
    return room


@pytest.mark.parametrize("is_mixed", [False, True])
def test_their_next_turn_is_linked_to_it_unless_it_was_mostly_other_sound(is_mixed: bool) -> None:
    room = after_anns_stream_has_ended(is_mixed)
    room.talk({1: ANN})
    assert (room.streams, [*room.talkers.links]) == ({1: THIRD, 2: SECOND}, [(THIRD, FIRST)] * (not is_mixed))


def test_under_loudspeakers_the_place_alone_links_nobody() -> None:
    room = after_anns_stream_has_ended()
    room.talk({1: CAT}, 1, reported=False)
    assert room.streams[1] == THIRD
    room.talk({1: CAT}, pauses=False)
    assert not room.talkers.links


def test_nor_does_it_for_a_new_coordinator_who_cannot_know_how_the_stream_ended() -> None:
    room = after_anns_stream_has_ended()
    before, room.talkers = room.talkers, Talkers(count(THIRD).__next__)
    room.talkers.adopt(2, SECOND, room.slot)
    for talker in before.known:
        room.talkers.recall(before.snapshot(talker))
    room.talk({1: CAT}, 1, reported=False)
    room.talk({1: CAT}, pauses=False)
    assert (room.streams, [*room.talkers.links]) == ({1: THIRD, 2: SECOND}, [])
