"""The codec's error is what its step says, its size is what it was allowed, and junk cannot crash it."""

import contextlib

import numpy as np
import pytest
from scipy.fft import idct
from scipy.signal import butter, lfilter, sosfilt

from micmesh.dsp.codec import MAX_BYTES, NoiseFloor, decode, encode, reference, step_of
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Samples
from micmesh.lab.check.signals import in_band


def voice_like(rms: float, seed: int = 0) -> Samples:
    block = lfilter([1], [1, -1.7, 0.8], np.random.default_rng(seed).standard_normal(BLOCK))
    return np.asarray(block * rms / block.std(), np.float32)


@pytest.mark.parametrize("rms", [1e-4, 1e-2, 0.5])
def test_error_is_a_twelfth_of_the_squared_step(rms: float) -> None:
    block = voice_like(rms)
    coded = encode(block, rms / 30)
    assert rms / 36 < step_of(coded) <= rms / 30
    assert np.mean((decode(coded) - block) ** 2) == pytest.approx(step_of(coded) ** 2 / 12, rel=0.15)


@pytest.mark.parametrize("max_bytes", [200, 400, MAX_BYTES])
def test_a_block_fills_its_allowance_and_no_more(max_bytes: int) -> None:
    assert 0.8 * max_bytes < len(encode(voice_like(0.1), 0, max_bytes)) <= max_bytes


def test_silence_and_a_lone_tone_survive() -> None:
    assert not decode(encode(np.zeros(BLOCK, np.float32), 1e-4)).any()
    tone = np.cos(np.pi * 100 * (np.arange(BLOCK, dtype=np.float32) + 0.5) / BLOCK)
    assert abs(decode(encode(tone, 0)) - tone).max() < 1e-2


@pytest.mark.parametrize("rms", [0.03, 0.3])
def test_a_band_that_is_far_above_the_step_does_not_make_the_step_coarser(rms: float) -> None:
    block = voice_like(1e-3) + rms * np.sin(0.1 * np.arange(BLOCK, dtype=np.float32))
    coded = encode(block, 5e-5)
    assert step_of(coded) <= 5e-5
    assert np.mean((decode(coded) - block) ** 2) == pytest.approx(step_of(coded) ** 2 / 12, rel=0.15)
    for length in range(1, len(coded) - 4):
        with contextlib.suppress(ValueError):
            assert np.isfinite(decode(coded[:length])).all()


def test_junk_is_refused_or_decodes_to_something_finite() -> None:
    random = np.random.default_rng(1)
    for _ in range(2000):
        with contextlib.suppress(ValueError):
            assert np.isfinite(decode(random.bytes(1 + 4 * int(random.integers(40))))).all()


def test_the_noise_floor_ignores_speech_and_a_muted_input() -> None:
    floor = NoiseFloor()
    for seed, rms in enumerate([0.1, 0, 0.001] + [0.1] * 50):
        floor.update(voice_like(rms, seed))
    assert floor.rms == pytest.approx(0.001, rel=0.2)


def test_a_floor_that_began_in_speech_falls_with_the_first_quiet_block() -> None:
    floor = NoiseFloor()
    floor.update(voice_like(0.1))
    assert floor.rms > 0.05
    floor.update(voice_like(0.001))
    assert floor.rms < 0.002


def test_the_quiet_half_before_an_onset_stays_recognisable() -> None:
    block = np.random.default_rng(0).standard_normal(BLOCK, np.float32) * np.repeat([0.01, 0.04], BLOCK // 2)
    error = decode(encode(block.astype(np.float32), 1e-3, 200)) - block
    assert np.square(error[: BLOCK // 2]).sum() < 0.05 * np.square(block[: BLOCK // 2]).sum()


def band_error_share(block: Samples, coded: bytes) -> float:
    """In the worse half of the block."""
    error, whole = np.square(in_band(np.stack([decode(coded) - block, block]))).reshape(2, 2, -1).sum(axis=2)
    return float((error / whole).max())


@pytest.mark.parametrize("band_hz", [(6900, 7000), (100, 115)])
def test_a_sound_at_the_edge_of_the_band_stays_recognisable(band_hz: tuple[int, int]) -> None:
    noise = np.random.default_rng(0).standard_normal((2, 8 * BLOCK))
    edge = sosfilt(butter(4, band_hz, "bandpass", fs=RATE_HZ, output="sos"), noise[0])
    sound = (0.01 * (edge / edge.std() + 0.2 * noise[1])).astype(np.float32)
    for block in sound.reshape(-1, BLOCK)[2:]:
        assert band_error_share(block, encode(block, 1.0, 200)) < 0.05


@pytest.mark.parametrize("coded", [b"", b"\xff\x00"])
def test_bytes_that_name_no_step_are_as_coarse_as_can_be(coded: bytes) -> None:
    """A head asks this of any signal that a node sends."""
    assert step_of(coded) == float("inf")


def test_a_second_layer_never_leaves_a_block_coarser_than_one_alone(monkeypatch: pytest.MonkeyPatch) -> None:
    random = np.random.default_rng(0)
    spectra = random.standard_normal((300, BLOCK)) * np.exp(-np.arange(BLOCK) / random.uniform(20, 400, (300, 1)))
    blocks = (0.1 * idct(spectra, norm="ortho")).astype(np.float32)
    steps = [step_of(encode(block, 1e-6)) for block in blocks]
    monkeypatch.setattr("micmesh.dsp.codec.reference.pack_layers", lambda *_: None)
    assert all(step <= step_of(reference.encode(block, 1e-6)) for block, step in zip(blocks, steps, strict=True))
