"""Reading between samples, held against tones whose value is known everywhere."""

import numpy as np
import pytest

from micmesh.dsp.primitives.resample import REACH, read_at
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Samples

TONES_HZ = np.array([50, 1000, 3333, 6000, 6800, 7000])


def tones(positions: np.ndarray) -> Samples:
    return np.asarray(np.cos(2 * np.pi * TONES_HZ[:, None] / RATE_HZ * positions + 1), np.float32)


@pytest.mark.parametrize("drift_ppm", [0, 37, -200, 300, -300, 5000])
@pytest.mark.parametrize("count", [1, 100, BLOCK, 5 * BLOCK + 7])
def test_the_error_is_under_minus_60_db_up_to_7_khz(drift_ppm: float, count: int) -> None:
    step = 1 + drift_ppm * 1e-6
    recorded = tones(np.arange(6 * BLOCK))
    for start in np.linspace(REACH, REACH + 1, 24):
        error = read_at(recorded, start, step, count) - tones(start + step * np.arange(count))
        assert np.abs(error).max() < 1e-3


@pytest.mark.parametrize("step", [1 - 300e-6, 1 + 300e-6])
def test_nothing_beyond_the_reach_is_used(step: float) -> None:
    noise = np.random.default_rng(0).standard_normal(2 * BLOCK).astype(np.float32)
    for start in np.linspace(100, 101, 21):
        first, last = int(start) - REACH, int(start + step * (BLOCK - 1)) + REACH
        from_least = read_at(noise[first : last + 1], start - first, step, BLOCK)
        np.testing.assert_allclose(from_least, read_at(noise, start, step, BLOCK), atol=1e-5)


def test_beyond_its_ends_a_signal_is_silent() -> None:
    ones = np.ones(50, np.float32)
    np.testing.assert_allclose(read_at(ones, -100, 1, 250), np.pad(ones, 100), atol=1e-4)
    assert not read_at(ones, -5000, 1, BLOCK).any()
    assert not read_at(ones, 5000, 1, BLOCK).any()
    assert read_at(ones, 0, 1, 0).shape == (0,)
