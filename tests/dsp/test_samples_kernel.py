"""The native loops over samples match their numpy reference."""

import numpy as np
import pytest

from micmesh.dsp.codec import _codec, samples_reference
from micmesh.dsp.primitives import _samples
from micmesh.dsp.primitives.resample import EXPANSIONS
from micmesh.dsp.primitives.units import BLOCK


@pytest.mark.parametrize(("start", "step", "count"), [(30.3, 1.0001, 1024), (-70.5, 0.99, 1001), (1400.9, 1, 200)])
def test_both_read_the_same_between_samples_and_beyond_the_ends(start: float, step: float, count: int) -> None:
    noise = np.random.default_rng(0).standard_normal(1500, np.float32)
    native, reference = np.zeros((2, count), np.float32)
    _samples.interpolate(EXPANSIONS, noise, start, step, native)
    samples_reference.interpolate(EXPANSIONS, noise, start, step, reference)
    np.testing.assert_allclose(native, reference, atol=1e-5)


def test_both_pack_to_the_same_bytes_and_unpack_to_the_nearest_step() -> None:
    random = np.random.default_rng(0)
    for loudest in np.geomspace(0.01, 3000, 100):
        spectrum = (random.standard_t(3, BLOCK) * np.geomspace(loudest, 0.02, BLOCK)).astype(np.float32)
        packed = _codec.pack(spectrum, 0.5)
        assert packed == samples_reference.pack(spectrum, 0.5)
        assert (packed is None) == (np.square(np.rint(2 * spectrum)).reshape(32, -1).mean(1).max() > 1024**2)
        for unpack in (_codec.unpack, samples_reference.unpack) if packed is not None else ():
            unpacked = np.zeros(BLOCK, np.float32)
            assert unpack(packed or b"", 0.5, unpacked)
            np.testing.assert_array_equal(unpacked, np.rint(2 * spectrum) / 2)


def test_both_judge_damaged_bytes_alike() -> None:
    random = np.random.default_rng(0)
    spectrum = random.standard_normal(BLOCK, np.float32)
    packed = _codec.pack(spectrum, 0.5) or b""
    damaged = [b"", bytes(8), packed[1:], packed[4:], packed * 2, packed * 20]
    damaged += [packed[:at] + random.bytes(1) + packed[at + 1 :] for at in range(0, len(packed), 3)]
    verdicts = [_codec.unpack(each, 0.5, spectrum) for each in damaged]
    assert verdicts == [samples_reference.unpack(each, 0.5, spectrum) for each in damaged]
    assert not all(verdicts)


def test_arrays_of_the_wrong_size_are_refused() -> None:
    short = np.zeros(BLOCK - 1, np.float32)
    with pytest.raises(ValueError, match="do not fit"):
        _codec.pack(short, 1)
    with pytest.raises(ValueError, match="do not fit"):
        _codec.unpack(b"", 1, short)
    with pytest.raises(ValueError, match="do not fit"):
        _samples.interpolate(EXPANSIONS, short, np.nan, 1, short)
    with pytest.raises(ValueError, match="do not fit"):
        _samples.predict(short, BLOCK)
    with pytest.raises(ValueError, match="do not fit"):
        _codec.decode_blocks([b"", b""], np.zeros(BLOCK, np.float32))


@pytest.mark.filterwarnings("ignore:overflow")
def test_both_round_to_the_same_half_floats() -> None:
    ties = np.arange(0x7F800000, step=0x1000, dtype=np.uint32)
    samples = np.concatenate([ties, ties + 1, ties + 0x80000FFF]).view(np.float32)
    assert _samples.to_float16(samples) == samples_reference.to_float16(samples)


def test_both_predict_the_same_sequel() -> None:
    native = np.sin(np.arange(BLOCK, dtype=np.float32) / 9) + np.random.default_rng(0).random(BLOCK, np.float32) / 9
    reference = native.copy()
    _samples.predict(native, 531)
    samples_reference.predict(reference, 531)
    np.testing.assert_allclose(native, reference, atol=1e-6)
