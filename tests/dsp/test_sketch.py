"""What a sketch keeps of a block, and what the pairs of sketches show."""

import numpy as np
import pytest

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats
from micmesh.dsp.tracking import residual, residual_reference
from micmesh.dsp.tracking.levels import LevelHistory
from micmesh.dsp.tracking.sketch import SKETCH_BYTES, Sketched, sketch, unpack

NOISE = np.random.default_rng(0).standard_normal(9 * BLOCK) / 50


def sketched(*signals: Floats) -> Sketched:
    blocks = np.stack([signal[: 8 * BLOCK].reshape(8, BLOCK) for signal in signals], axis=1).astype(np.float32)
    sketches = np.array([[*map(list, sketch(slot))] for slot in blocks], np.uint8)
    return unpack(sketches, np.ones(sketches.shape[:2], bool))


@pytest.mark.parametrize("level", [0, 1e-12, 1, 1e6])
def test_any_block_gives_a_sketch_of_the_same_size(level: float) -> None:
    assert len(sketch((NOISE[None, :BLOCK] * level).astype(np.float32))[0]) == SKETCH_BYTES


def test_gain_moves_the_levels_and_nothing_else() -> None:
    both = sketched(NOISE, NOISE / 1024)
    assert np.array_equal(both.phasors[..., 0], both.phasors[..., 1])
    assert np.allclose(both.levels_db[:, 0] - both.levels_db[:, 1], 60.2, atol=0.8)


@pytest.mark.parametrize("pitch_hz", [90, 140, 230])
def test_the_pitch_of_a_buzz_is_kept(pitch_hz: int) -> None:
    harmonics = np.arange(1, 12)
    buzz = np.cos(2 * np.pi * pitch_hz / RATE_HZ * np.outer(np.arange(8 * BLOCK), harmonics)) @ (0.1 / harmonics)
    assert np.allclose(sketched(buzz).pitches_hz, pitch_hz, rtol=0.03)


def far_above_the_noise(sketches):
    window = LevelHistory().window(sketches, 8)
    return window._replace(floors_db=window.floors_db - 100)


@pytest.mark.usefixtures("each_variant")
@pytest.mark.parametrize("code", [residual, residual_reference], ids=["native", "numpy"])
def test_two_nodes_that_hear_one_sound_cohere_at_its_delay_and_a_stranger_does_not(code) -> None:
    heights, lags = code.Residual(far_above_the_noise(sketched(NOISE[30:], NOISE, NOISE[::-1], -NOISE))).pair_peaks()
    assert lags[1, 0] == -lags[0, 1] == lags[3, 0] == 30
    assert heights[0, 1] == -heights[0, 3] > 15 > 4.5 > abs(heights[0, 2])
