"""The guard's kernels compute what their twins in numpy do."""

from collections.abc import Iterator

import numpy as np
import pytest

from micmesh.dsp import native
from micmesh.dsp.guard import net
from micmesh.dsp.guard.choice import LEDGER, Outlooks, Prices
from micmesh.dsp.guard.features import Features
from micmesh.dsp.guard.judge import verdicts_on
from micmesh.dsp.guard.timbre import PITCH, TIMBRE_FIELDS, timbres
from micmesh.dsp.guard.view import OUTLOOK_FIELDS, Field, Place, View
from micmesh.dsp.identity.guesses import PAIR_FIELDS, PERSON_FIELDS, TRACK_FIELDS, Guesses
from micmesh.dsp.mwf.estimate import UNJUDGED
from micmesh.dsp.mwf.fits import FIT_FIELDS
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ

FLAGS = [Field.IS_ESTIMATED, Field.HAS_REFERENCE, Field.IS_JUDGED, Field.IS_TRACKED, Field.IS_ANOTHERS, Field.IS_DEAD]


def views() -> Iterator[View]:
    """Spells in which one to nine places come, go and change their streams. Some wait, and some are candidates."""
    random = np.random.default_rng(0)

    def noise(*shape: int) -> np.ndarray:
        return (3 * random.standard_normal(shape)).astype(np.float32)

    for count in 1, 2, 9, 9, 7, 3, 8:
        streams = [None if random.random() < 0.2 else 100 + int(it) for it in random.permutation(count)]
        waits_at = (random.random(count) < 0.2).tolist()
        places = [Place(row + 1, streams[row], 0, waits_at[row], row == 2, row == 3) for row in range(count)]
        table = random.integers(-60, 60, 5 * PERSON_FIELDS + 6 * (TRACK_FIELDS + 5 * PAIR_FIELDS), np.int8)
        guesses, speaks = Guesses((*range(100, 105),), (*range(1, 7),), table.tobytes()), random.random(count) < 0.5
        for _ in range(20):
            sounds = noise(count, len(Field))
            sounds[:, FLAGS] = random.random((count, len(FLAGS))) < 0.8
            active = random.random(count) * np.where(speaks, 1, 0.3)
            sounds[:, Field.ACTIVE] = np.where(random.random(count) < 0.1, UNJUDGED, active)
            sounds[:, Field.MISSING_CHANNELS] = random.integers(0, 9, count)
            sounds[:, Field.USUAL_ENERGY] *= random.random(count) < 0.8
            others = noise(count, OUTLOOK_FIELDS), noise(count, FIT_FIELDS), noise(count, count, 2) / 3
            yield View(places, guesses, sounds, *others, noise(count, TIMBRE_FIELDS) / 3)


def results() -> list[np.ndarray]:
    features, arrays = Features(), []
    for view in views():
        inputs = features.of(view)
        arrays += [*inputs, net.chances(inputs)] if len(inputs.rows) else []
    return arrays


def test_features_and_chances_are_those_of_the_twins(each_variant: None, monkeypatch: pytest.MonkeyPatch) -> None:
    ours = results()
    monkeypatch.setattr(native, "natives", native.twins)
    assert len(ours) > 500
    for got, expected in zip(ours, results(), strict=True):
        np.testing.assert_allclose(got, expected, rtol=1e-3, atol=1e-4)


def verdicts(prices: Prices) -> np.ndarray:
    """Returns (frame, stream, field) for streams of all risks and levels, of which some wait."""
    random, count = np.random.default_rng(1), 12
    ledgers, is_waiting, frames = np.zeros(count, LEDGER), np.arange(count) < 3, []
    for _ in range(200):
        chances = random.random((count, 3)) ** [12, 6, 1]
        log_errors, levels = random.uniform(-8, 1, (count, 3)), np.exp(random.uniform(-8, 6, count))
        outlooks = Outlooks(chances, log_errors, random.random(count) < 0.8, levels, is_waiting)
        frames.append(verdicts_on(outlooks, ledgers, prices))
    return np.array(frames)


@pytest.mark.parametrize("caution", [0, 0.3, 1, 4])
def test_verdicts_are_those_of_the_twin(each_variant: None, monkeypatch: pytest.MonkeyPatch, caution: float) -> None:
    prices = Prices(caution=caution, end=20)
    ours = verdicts(prices)
    monkeypatch.setattr(native, "natives", native.twins)
    assert all(len(np.unique(ours[..., field])) > 1 for field in range(ours.shape[-1]))
    np.testing.assert_allclose(ours, verdicts(prices), rtol=1e-4)


def test_timbres_are_those_of_the_twin(each_variant: None, monkeypatch: pytest.MonkeyPatch) -> None:
    random, pitches_hz = np.random.default_rng(2), np.array([80, 125, 200, 390])
    phases = 2 * np.pi * pitches_hz[:, None] * np.arange(BLOCK) / RATE_HZ
    voiced = sum(np.cos(harmonic * phases) / harmonic for harmonic in range(1, 20))
    voices = np.vstack([voiced, np.zeros((16, BLOCK))]) + 0.01 * random.standard_normal((20, BLOCK))
    voices = (voices * np.append(np.geomspace(1, 1e-4, 19), 0)[:, None]).astype(np.float32)
    ours = timbres(voices)
    monkeypatch.setattr(native, "natives", native.twins)
    np.testing.assert_allclose(160 * 2 ** ours[:4, PITCH], pitches_hz, rtol=0.02)
    np.testing.assert_allclose(ours, timbres(voices), rtol=1e-3, atol=1e-3)
