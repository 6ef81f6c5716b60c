"""The guard's kernels compute what their twins in numpy do."""

from collections.abc import Iterator

import numpy as np
import pytest

from micmesh.dsp import native
from micmesh.dsp.guard import net
from micmesh.dsp.guard.features import Features
from micmesh.dsp.guard.timbre import TIMBRE_FIELDS
from micmesh.dsp.guard.view import OUTLOOK_FIELDS, Field, Place, View
from micmesh.dsp.identity.guesses import PAIR_FIELDS, PERSON_FIELDS, TRACK_FIELDS, Guesses
from micmesh.dsp.mwf.estimate import UNJUDGED
from micmesh.dsp.mwf.separator import FIT_FIELDS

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
