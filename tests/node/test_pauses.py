"""A stream that can be neither silent nor open ends, and its talker's next onset begins a linked one."""

from dataclasses import replace
from unittest.mock import Mock

import pytest

from micmesh.dsp.guard import Guard
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.node.coordinator.links import LinkRota
from micmesh.node.head.pauses import Pauses
from micmesh.protocol.messages import Onset, Pause
from micmesh.protocol.plan import Group, Plan
from tests.dsp.test_guard import after_a_turn, another_voice
from tests.dsp.test_talkers import ANN, BOB, CAT, FIRST, SECOND, THIRD, Room

OURS, PAUSED, RIVAL = Group(100, 0, (0,), 0, track=1), Group(1, 0, (0,), 0, track=1), Group(200, 0, (1,), 0, track=2)


def reports(guard: Guard, group: Group, estimates: list[Estimate], others_speak: bool, in_doubt: bool = False) -> list:
    pauses = Pauses(Mock(rivals_chance=lambda _: float(others_speak), speaking_chance=lambda _: float(others_speak)))
    pauses.arrange(Plan(1, 0, 1, (OURS, RIVAL)))
    pauses.arrange(plan := Plan(2, 0, 1, (group, RIVAL)))
    said = []
    for slot, estimate in enumerate(estimates, 100):
        guard.note_rivals(others_speak)
        guard.decide(estimate, in_doubt)
        said.append(pauses.report(plan, group, slot, estimate, guard))
    return said


@pytest.mark.parametrize("others_speak", [False, True])
@pytest.mark.parametrize("is_amplified", [False, True])
def test_a_stream_pauses_once_another_has_the_loudspeakers_but_not_between_two_words(is_amplified, others_speak):
    said = reports(after_a_turn(is_amplified, 0), OURS, [another_voice(0.1, 0.001)] * 8, others_speak)
    assert said == [None] * 5 + [Pause(1, 100) if is_amplified and others_speak else None] * 3


def test_it_pauses_if_it_would_mute_loud_sound_that_nobody_accounts_for():
    assert reports(after_a_turn(True), OURS, [replace(another_voice(0.4, 0.1), active=0.01)], False) == [Pause(1, 100)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A7: such pauses made storms worse, and were taken back")
def test_with_no_loudspeakers_a_wrong_doubt_ends_a_stream_before_a_neighbour_outweighs_its_talker():
    """The talker has said 60 frames' worth, and each of the neighbour's frames is worth 8."""
    said = reports(after_a_turn(False), OURS, [another_voice(0.2, 0.001)] * 8, True, in_doubt=True)
    assert Pause(1, 100) in said[:4]


@pytest.mark.parametrize(
    ("others_speak", "active", "risk", "lead_slots"),
    [
        (False, 0.6, 0.01, 3),
        (False, 0.1, 0.3, 3),
        (False, 0.1, 0.05, None),
        (True, 0.9, 0.3, 0),
        (True, 0.6, 0.3, None),
    ],
)
def test_an_onset_has_its_bare_first_frames_unless_another_speaks_in_them(others_speak, active, risk, lead_slots):
    estimates = [another_voice(0.1, 0.001)] * 9 + [replace(another_voice(0.1, risk), active=active)]
    said = reports(after_a_turn(False), PAUSED, estimates, others_speak)
    assert said == [None] * 9 + [None if lead_slots is None else Onset(1, 110, lead_slots)]


@pytest.fixture
def room() -> Room:
    room = Room()
    room.talk({1: ANN})
    room.talk({2: BOB})
    room.talkers.pause(1, FIRST)
    room.talk({2: BOB}, 90)
    return room


def test_a_paused_talker_keeps_their_place_and_each_later_stream_is_linked_to_the_last_and_the_first(room):
    assert room.talkers.streams == {1: None, 2: SECOND}
    assert [room.talkers.resume(track) for track in (1, 1, 2)] == [THIRD, None, None]
    room.talkers.pause(1, FIRST)  # a report that was held up
    room.talk({1: ANN})
    assert room.streams == {1: THIRD, 2: SECOND}
    room.talkers.pause(1, THIRD)
    last = room.talkers.resume(1)
    assert [*room.talkers.links] == [(THIRD, FIRST), (last, THIRD), (last, FIRST)]


@pytest.mark.parametrize("track", [1, 3], ids=["no head reports the onset", "at another place"])
def test_the_tracker_also_ends_a_pause(room, track):
    room.kin = {(3, 1): 0}
    room.talk({track: ANN}, 3, reported=track == 3)
    assert (room.streams, [*room.talkers.links]) == ({track: THIRD, 2: SECOND}, [(THIRD, FIRST)])


def test_a_stranger_at_a_paused_talkers_place_gets_a_stream_of_their_own(room):
    room.talk({1: CAT})
    assert room.streams[1] not in {later for later, _ in room.talkers.links}


def test_the_links_of_a_gateways_absence_come_round_again_unless_the_plan_is_full():
    links, rota = [(stream + 1, stream) for stream in range(50)], LinkRota()
    plans = [rota.for_a_plan(links, groups=8) for _ in range(11)]
    assert {link for plan in plans for link in plan} == {*links} and max(map(len, plans)) == 12
    assert {plan[-8:] for plan in plans} == {rota.for_a_plan(links, groups=20)} == {(*links[-8:],)}
