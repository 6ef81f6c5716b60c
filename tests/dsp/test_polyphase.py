"""Changing the sample rate."""

import numpy as np
import pytest
from scipy import signal

from micmesh.dsp import native
from micmesh.dsp.native.polyphase import Resampler, resampled

RATES = pytest.mark.parametrize(("from_hz", "to_hz"), [(48_000, 16_000), (16_000, 44_100), (44_100, 16_000)])
SOUND = np.random.default_rng(0).standard_normal((2, 70_000), np.float32)


@pytest.fixture(autouse=True, params=native.VARIANTS)
def _each_variant(request):
    before = native.variant
    native.use(request.param)
    yield
    native.use(before)


@pytest.mark.parametrize(("from_hz", "up", "down"), [(48_000, 1, 3), (44_100, 160, 441), (8_000, 2, 1)])
def test_the_result_is_scipys(from_hz, up, down):
    taps = signal.firwin(48 * max(up, down) + 1, 1 / max(up, down), window=("kaiser", 7.5))
    expected = signal.resample_poly(SOUND, up, down, axis=1, window=taps)
    np.testing.assert_allclose(resampled(SOUND, from_hz, 16_000), expected, atol=1e-5)


@RATES
def test_the_twin_in_blocks_of_any_size_gives_what_the_kernel_does_at_once(from_hz, to_hz, monkeypatch):
    whole, resampler = resampled(SOUND, from_hz, to_hz), Resampler(from_hz, to_hz)
    monkeypatch.setattr(native, "natives", native.twins)
    got = np.hstack([resampler.push(block) for block in np.hsplit(SOUND[:, :9000], [0, 1, 2, 50, 51, 700, 5000])])
    assert got.shape[1] > 0.98 * 9000 * to_hz / from_hz
    np.testing.assert_allclose(got, whole[:, : got.shape[1]], atol=1e-5)


def test_the_kernel_refuses_wrong_arrays_and_does_not_overrun_its_sound():
    filtered = native.natives["micmesh.dsp.native._polyphase", "filtered"]
    right = phases, sound, *_ = np.ones((1, 16), np.float32), np.ones((2, 43), np.float32), 3, 0, 10
    assert filtered(*right).tolist() == [[16] * 10] * 2
    wrongs = [[it[None], it.astype(np.float16), it[:, :-1].copy()] for it in (phases, sound)]
    wrongs += [0, 4], [-1, 1], [-1, 11]
    changed = [(*right[:index], it, *right[index + 1 :]) for index, its in enumerate(wrongs) for it in its]
    for arguments in right[:-1], (*right, 0), *changed:
        with pytest.raises(ValueError, match="expected"):
            filtered(*arguments)
