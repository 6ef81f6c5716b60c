"""Finding one frame in a recording."""

from types import SimpleNamespace
from typing import Any

import numpy as np

from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.lab.check.matching import Match


def hiss(positions: Floats) -> Samples:
    """A sibilant: all its energy is between 6 and 7 kHz."""
    random = np.random.default_rng(0)
    tones_hz, phases = random.uniform(6000, 7000, 400), random.uniform(0, 2 * np.pi, 400)
    return np.asarray(np.cos(2 * np.pi * tones_hz / RATE_HZ * positions[..., None] + phases).mean(-1), np.float32)


def test_a_hiss_between_samples_is_not_placed_a_cycle_away() -> None:
    starts = 2000 + 100.1 * np.arange(10)
    frames = {"samples": np.full(10, 1024), "reference": np.zeros(10)}
    stream: Any = SimpleNamespace(frames=frames)
    truth: Any = SimpleNamespace(mic=lambda _, start, stop: hiss(np.arange(start, stop, dtype=float)))
    match = Match(stream, truth, None, np.arange(10), hiss(starts[:, None] + np.arange(1024)))
    np.testing.assert_allclose(match.best_lags(starts + 5), -5, atol=0.1)
