"""The native loops compute what their numpy twin does."""

from typing import Any

import numpy as np
import pytest

from micmesh.dsp.mwf import _spatial, spatial_reference

CLASSES, BINS = 3, 32


def arguments(name: str, mics: int) -> list[Any]:
    random = np.random.default_rng(mics)

    def spectra(*shape: int) -> Any:
        return (random.normal(size=shape) + 1j * random.normal(size=shape)).astype(np.complex64)

    def matrices(*shape: int) -> Any:
        factor = spectra(*shape, BINS, mics, 2 * mics + 2)
        return spatial_reference.pack(factor @ factor.conj().mT / mics)

    def positive(*shape: int) -> Any:
        return random.uniform(0.1, 1, shape).astype(np.float32)

    shapes, frame = matrices(CLASSES + 2), spectra(mics, BINS)
    results = matrices(), frame.copy(), spectra(CLASSES, BINS), positive(6, CLASSES, BINS)
    classes = np.array([3, 0, 4], np.int32)
    references = random.integers(mics, size=CLASSES, dtype=np.int32)
    return {
        "fit": [shapes, classes, references, positive(CLASSES, BINS), frame, positive(mics), *results],
        "spread": [matrices(), frame, frame.copy()],
        "gather": [matrices(), matrices(), matrices(), frame, positive(BINS), positive(BINS)],
        "reshape": [matrices(), matrices() - matrices(), matrices(), positive(mics), positive(mics), positive(3)],
    }[name]


@pytest.mark.parametrize("mics", [1, 2, 7, 24])
@pytest.mark.parametrize("name", ["fit", "spread", "gather", "reshape"])
def test_native_loop_matches_its_twin(name: str, mics: int) -> None:
    native, twin = arguments(name, mics), arguments(name, mics)
    getattr(_spatial, name)(*native)
    getattr(spatial_reference, name)(*twin)
    for got, expected in zip(native, twin, strict=True):
        np.testing.assert_allclose(got, expected, rtol=0, atol=1e-4 * abs(expected).max())


def test_an_array_of_the_wrong_size_is_refused_and_not_overrun() -> None:
    shape, whitened, images = arguments("spread", 4)
    with pytest.raises(ValueError, match="contiguous arrays"):
        _spatial.spread(shape, whitened, images[:3])
