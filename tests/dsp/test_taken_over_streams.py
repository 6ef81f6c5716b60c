"""A head that takes a stream over knows its person's level only once it has filtered their speech itself."""

import math

import numpy as np
import pytest

from micmesh.dsp.guard.choice import LEDGER, Outlooks, Prices
from micmesh.dsp.guard.features import Features
from micmesh.dsp.guard.judge import Judge, Verdict, verdicts_on
from micmesh.dsp.guard.timbre import TIMBRE_FIELDS
from micmesh.dsp.guard.view import OUTLOOK_FIELDS, Field, Place, View
from micmesh.dsp.identity.guesses import Guesses
from micmesh.dsp.mwf.network import PASSTHROUGH
from micmesh.dsp.mwf.separator import FIT_FIELDS

TRACK, STREAM = 1, 100


def view(active: float, energy: float | None = None) -> View:
    """With no energy, the place is another head's. A filter that has had no speech takes any sound for the usual."""
    sounds = np.zeros((1, len(Field)), np.float32)
    sounds[0, Field.ACTIVE] = active
    if energy is not None:
        sounds[0, [Field.IS_ESTIMATED, Field.HAS_REFERENCE]] = 1
        sounds[0, [Field.ENERGY, Field.USUAL_ENERGY]] = math.log(energy)
    shapes = (1, OUTLOOK_FIELDS), (1, FIT_FIELDS), (1, 1, 2), (1, TIMBRE_FIELDS)
    return View([Place(TRACK, STREAM, age=100)], Guesses(), sounds, *(np.zeros(it, np.float32) for it in shapes))


def test_speech_at_another_heads_place_teaches_no_level() -> None:
    features = Features()
    assert not any(features.of(view(1.0)).knows_level[0] for _ in range(30))
    assert [features.of(view(1.0, 0.5)).knows_level[0] for _ in range(8)] == [False] * 7 + [True]


def test_a_turns_last_echo_does_not_make_an_inherited_stream_spent() -> None:
    judge = Judge(caution=1)
    for _ in range(30):
        judge.judge(view(1.0))
    verdicts = [judge.judge(view(0.05, energy))[TRACK] for energy in np.geomspace(1e-2, 1e-5, 8)]
    assert not any(verdict.is_spent or verdict.is_mixed for verdict in verdicts)


@pytest.mark.parametrize(("turn", "is_spent"), [(0.01, False), (0.9, True)])
def test_only_the_persons_own_turn_can_show_that_they_are_fainter_than_was_thought(turn: float, is_spent: bool) -> None:
    """The filter may have lost its tally of their speech, and its usual energy then follows each frame's."""
    ledger = np.zeros(1, LEDGER)

    def judge(chance: float, energy: float) -> Verdict:
        row = [chance] * 3, np.log([1e-3, 1e-3, 1]), True, 1.0, energy, 500, True, False
        return verdicts_on(Outlooks(*(np.array([field]) for field in row)), ledger, Prices())[0]

    assert [judge(0.2, 0.3).option for _ in range(3)] == [PASSTHROUGH] * 3
    assert judge(turn, 1e-4).is_spent == is_spent
