"""The native loops of identity compute what their numpy references do, all through meetings drawn at random."""

import numpy as np
import pytest

from micmesh.dsp.identity import evidence_reference, hypotheses_reference
from micmesh.dsp.identity.evidence import Odds, weigh
from micmesh.dsp.identity.hypotheses import Hypotheses
from micmesh.dsp.identity.seats import Turn
from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.dsp.speaker.scoring import Voiceprint

pytestmark = pytest.mark.usefixtures("each_variant")

TRACKS = [2**53 - 1 - it for it in range(6)]


def turns(random):
    voices = random.normal(size=(12, DIMENSIONS))
    for slot in range(0, 1500, 25):
        track, *others = random.permutation(TRACKS).tolist()
        turn = Turn(track, slot, slot + int(random.integers(80)), random.uniform(0, 900), random.random() < 0.2)
        turn.kin, turn.rivals = {it: random.normal(-3, 6) for it in others[:4]}, {others[0], others[-1]}
        turn.hearings, turn.segments = random.integers(6, size=2).tolist()
        vector = random.choice(voices) + random.normal(0, 0.9, DIMENSIONS)
        turn.voiceprint = Voiceprint.of(vector / np.linalg.norm(vector), random.choice([0, 0.5, 2, 4]))
        turn.fed_s = {f"talker {random.integers(7)}": float(turn.voiceprint.seconds)}
        yield turn


@pytest.mark.parametrize("seed", range(4))
def test_each_loop_matches_its_reference(seed, monkeypatch):
    random, among, calls = np.random.default_rng(seed), Hypotheses(), set()
    odds = Odds(*Odds() + random.normal(0, 0.1, len(Odds._fields)))  # so that no two are equal

    def checked(name, native):
        def method(*arguments):
            calls.add(name)
            got, expected = native(*arguments), getattr(hypotheses_reference, name)(*arguments)
            assert np.allclose(got, expected, atol=1e-4) if got.dtype.kind == "f" else np.array_equal(got, expected)
            return got

        return method

    for name in (names := {"homes", "reunions", "first_alike"}):
        monkeypatch.setattr(Hypotheses, name, checked(name, getattr(Hypotheses, name)))
    for turn in turns(random):
        log_odds = weigh(turn, among, odds)
        np.testing.assert_allclose(log_odds, evidence_reference.weigh(turn, among, odds), atol=1e-4)
        among.fork().branch(turn, log_odds, is_finished=False)
        among.branch(turn, log_odds)
        among.reunite(turn)
        if random.random() < 0.1:
            among.join(*random.choice(TRACKS, 2, replace=False).tolist(), was_heard_at_gone=True)
    assert calls == names and among.persons.shape[1] > 8


def test_a_person_who_is_not_there_is_refused_and_not_read():
    among = Hypotheses()
    among.occupants[1] = np.array([5])
    with pytest.raises(ValueError, match="expected"):
        among.homes()
