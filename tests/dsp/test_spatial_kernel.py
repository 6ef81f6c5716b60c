"""The native loops compute what their numpy reference does."""

from typing import Any

import numpy as np
import pytest

from micmesh.dsp.mwf import _spatial, spatial_reference

SOURCES, BINS = 3, 32


def arguments(name: str, mics: int) -> list[Any]:
    random = np.random.default_rng(mics)

    def spectra(*shape: int) -> Any:
        return (random.normal(size=shape) + 1j * random.normal(size=shape)).astype(np.complex64)

    def matrices(*shape: int) -> Any:
        factor = spectra(*shape, BINS, mics, 2 * mics + 2)
        return spatial_reference.pack(factor @ factor.conj().mT / mics)

    def positive(*shape: int) -> Any:
        return random.uniform(0.1, 1, shape).astype(np.float32)

    covariances, frame = matrices(SOURCES + 2), spectra(mics, BINS)
    results = matrices(), frame.copy(), positive(mics, BINS), spectra(SOURCES, BINS), positive(3, SOURCES, BINS)
    places = np.array([3, 0, 4], np.int32)
    references = random.integers(mics, size=SOURCES, dtype=np.int32)
    return {
        "fit": [covariances, places, references, positive(SOURCES, BINS), positive(mics, BINS), frame, *results],
        "spread": [matrices(), frame, frame.copy()],
        "gather": [matrices(), matrices(), matrices(), frame, positive(BINS), positive(BINS)],
        "accumulate": [matrices(), frame, positive(BINS)],
        "update": [matrices(), matrices() - matrices(), matrices(), positive(mics), positive(mics), positive(3)],
    }[name]


@pytest.mark.parametrize("mics", [1, 2, 7, 24])
@pytest.mark.parametrize("name", ["fit", "spread", "gather", "accumulate", "update"])
def test_native_loop_matches_its_reference(name: str, mics: int) -> None:
    native, reference = arguments(name, mics), arguments(name, mics)
    getattr(_spatial, name)(*native)
    getattr(spatial_reference, name)(*reference)
    for got, expected in zip(native, reference, strict=True):
        np.testing.assert_allclose(got, expected, rtol=0, atol=1e-4 * abs(expected).max())


def test_an_array_of_the_wrong_size_is_refused_and_not_overrun() -> None:
    covariance, whitened, images = arguments("spread", 4)
    with pytest.raises(ValueError, match="contiguous arrays"):
        _spatial.spread(covariance, whitened, images[:3])
