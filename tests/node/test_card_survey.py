"""The survey finds late sound cards from the sound, and leaves prompt ones alone."""

from collections.abc import Collection, Iterable
from functools import cache

import numpy as np
import pytest
from numpy.typing import NDArray

from micmesh.dsp.card_delays import LagEvidence
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats
from micmesh.dsp.tracking.sketch import SKETCH_BYTES, sketch
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.node.coordinator.card_survey import CardSurvey
from micmesh.protocol.messages import CardDelays, Sketches
from tests.node.toy_room import ToyRoom

NODES = range(20)
DESK = 19  # of the hall
LATE_MS = np.random.default_rng(0).integers(0, 80, len(NODES))


@cache
def sound() -> Floats:
    """Two seconds of quiet, and then two talkers."""
    room = ToyRoom(14)
    room.talk(2, 13, (0.3, 0.4))
    room.talk(2.5, 13, (4.5, 3.4), voice=1)
    return room.sound


class Cards:
    def __init__(self, delays_ms: NDArray[np.int64]) -> None:
        self.survey, self.told_ms = CardSurvey(), dict[int, int]()
        self.suspicions = 0
        self._delays_ms, self._slot = delays_ms, 2

    def play(self, batches: int, nodes: Iterable[int] = NODES) -> None:
        for _ in range(batches):
            for node in nodes:
                start = self._slot * BLOCK + (self.told_ms.get(node, 0) - self._delays_ms[node]) * RATE_HZ // 1000
                sketches = tuple(sketch(sound()[node, start:][: 4 * BLOCK].reshape(4, BLOCK).astype(np.float32)))
                self.survey.note(node, Sketches(self._slot, sketches, None, 0, 0, True, self.told_ms.get(node)))
            self._slot += 4
            self.suspicions += self.survey.refresh(self._slot)
            if news := self.survey.take_news():
                self.told_ms |= news.delays_ms

    def worst_error_ms(self) -> float:
        errors_ms = [self._delays_ms[node] - self.told_ms[node] for node in NODES]
        return float(np.abs(errors_ms - np.median(errors_ms)).max())


def test_nodes_that_are_slow_to_read_their_delays_get_the_same_message_again() -> None:
    cards = Cards(0 * LATE_MS)
    while not cards.told_ms:
        cards.play(1)
    repeats = []
    for node in NODES[:3]:
        cards.survey.note(node, Sketches(0, (), None, 0, 0, True, None))
        repeats.append(cards.survey.take_news())
    assert repeats == [CardDelays(cards.told_ms)] * 3
    assert cards.survey.take_news() is None


def test_prompt_cards_are_told_so_and_nothing_waits_for_it() -> None:
    (cards := Cards(0 * LATE_MS)).play(28)
    assert cards.told_ms == dict.fromkeys(NODES, 0)
    assert not cards.suspicions and not cards.survey.has_late_cards


def test_late_cards_are_withheld_until_each_knows_its_delay_to_within_the_rooms_travel_time() -> None:
    cards = Cards(LATE_MS)
    while not cards.suspicions:
        cards.play(1)
    assert cards.survey.withheld == set(NODES) and not cards.told_ms
    cards.play(16)
    assert cards.worst_error_ms() < 12 and not cards.survey.withheld and cards.suspicions == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="G10: the survey takes sound's travel for a card's delay")
def test_late_cards_are_found_closely_enough_for_a_stream_to_change_its_reference() -> None:
    (cards := Cards(LATE_MS)).play(28)
    assert cards.worst_error_ms() < 2


def test_a_successor_surveys_only_a_node_that_joins_and_a_node_that_reboots_is_told_again() -> None:
    cards, joiner = Cards(LATE_MS), int(np.argsort(LATE_MS)[-3])
    cards.play(28, [node for node in NODES if node != joiner])
    before, cards.survey = dict(cards.told_ms), CardSurvey()
    cards.play(2)
    assert cards.survey.withheld == {joiner}
    del cards.told_ms[0]
    cards.play(17)
    assert cards.worst_error_ms() < 12 and before.items() <= cards.told_ms.items() and cards.suspicions == 1


def test_the_largest_room_is_surveyed_in_turns_that_are_short_enough_for_a_coordinator(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def hear(evidence: LagEvidence, _: object) -> None:
        compared.append(len(survey._columns))
        evidence.windows += 1

    monkeypatch.setattr(LagEvidence, "hear", hear)
    monkeypatch.setattr(LagEvidence, "delays_ms", lambda _, known_ms: np.zeros(len(known_ms)))
    monkeypatch.setattr(LagEvidence, "shows_lateness", lambda *_: False)
    monkeypatch.setattr(LagEvidence, "shows_promptness", lambda *_: True)
    survey, told_ms, compared = CardSurvey(), dict[int, int](), list[int]()
    for slot in range(0, 600, 4):
        for node in range(250):
            survey.note(node, Sketches(slot, (bytes(SKETCH_BYTES),) * 4, None, 0, 0, True, told_ms.get(node)))
        survey.refresh(slot + 4)
        told_ms |= news.delays_ms if (news := survey.take_news()) else {}
    assert len(told_ms) == 250
    assert max(compared) <= 96


@cache
def hall() -> Scene:
    room = {"nodes": 24, "talkers": 2, "at_once": 1, "skew": 3, "size_m": [20, 14, 4], "rt60_s": 0.6}
    room |= {"layout": "classroom", "pa": "presenter", "desk_feed": True}
    scene = Scene.load(render(parse({"seed": 2, "duration_s": 10, "room": [room]}), None)["aspen"])
    assert scene.truth.desk_node == DESK
    return scene


def raises_alarm(newcomers: Collection[int], nodes: Collection[int] = range(24)) -> bool:
    """Every card in the hall is prompt. An alarm makes the coordinator drop every track."""
    survey, alarm = CardSurvey(), False
    for slot in range(0, 152, 4):
        for node in nodes:
            sketches = tuple(sketch(hall().mic(node, slot * BLOCK, (slot + 4) * BLOCK).reshape(4, BLOCK)))
            survey.note(node, Sketches(slot, sketches, None, 0, 0, True, None if node in newcomers else 0))
        alarm |= survey.refresh(slot + 4)
    return alarm


@pytest.mark.slow
def test_the_desks_node_and_another_that_join_a_room_of_prompt_cards_end_no_streams() -> None:
    assert not any(raises_alarm({DESK, other}) for other in range(24) if other != DESK)


def test_a_desks_node_and_a_few_scattered_ones_are_not_taken_for_late_cards() -> None:
    rooms = (1, 14, 16, DESK), (1, 5, 16, DESK), (2, 3, 12, DESK, 23), (1, 6, DESK, 23)
    assert not any(raises_alarm(nodes, nodes) for nodes in rooms)


def test_no_small_room_with_a_desk_is_taken_for_late_cards() -> None:
    nodes = 11, 15, 14, 2, 3, 1, DESK
    assert not raises_alarm(nodes, nodes)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="G8: with no neighbours, travel is the same as delay")
def test_prompt_microphones_that_all_stand_seven_metres_apart_are_not_taken_for_late_ones() -> None:
    """They stand in a line from the talker. Four late cards on one table would give the very same samples."""
    survey, alarm, random = CardSurvey(), False, np.random.default_rng(0)
    heard = [np.roll(sound()[0], node * 7 * RATE_HZ // 343) for node in range(4)]
    for slot in range(0, 152, 4):
        for node, samples in enumerate(heard):
            blocks = samples[slot * BLOCK :][: 4 * BLOCK].reshape(4, BLOCK) + random.normal(0, 1e-4, (4, BLOCK))
            survey.note(node, Sketches(slot, tuple(sketch(blocks.astype(np.float32))), None, 0, 0))
        alarm |= survey.refresh(slot + 4)
    assert not alarm


@pytest.mark.slow
@pytest.mark.parametrize(
    ("seed", "talkers", "size_m"),
    [(17701, 3, [22, 16, 4]), (17708, 3, [22, 16, 4]), (17831, 2, [30, 20, 5])],
)
def test_prompt_cards_at_tables_that_stand_far_apart_are_not_taken_for_late_ones(
    seed: int, talkers: int, size_m: list[int]
) -> None:
    keys = {"nodes": 16, "talkers": talkers, "at_once": 1.0, "size_m": size_m, "rt60_s": 0.5}
    scene = Scene.load(render(parse({"seed": seed, "duration_s": 16, "room": [keys]}))["aspen"])
    survey, told_ms = CardSurvey(), dict[int, int]()
    for slot in range(0, 240, 4):
        for node in range(16):
            blocks = scene.mic(node, slot * BLOCK, (slot + 4) * BLOCK).reshape(4, BLOCK)
            survey.note(node, Sketches(slot, tuple(sketch(blocks)), None, 0, 0, True, told_ms.get(node)))
        assert not survey.refresh(slot + 4)
        if news := survey.take_news():
            told_ms |= news.delays_ms
    assert told_ms == dict.fromkeys(range(16), 0)
