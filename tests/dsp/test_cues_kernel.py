"""The native loops between one fit and the next compute what their numpy twin does."""

from typing import Any

import numpy as np
import pytest

from micmesh.dsp.wiener import _cues, cues_twin
from micmesh.dsp.wiener._spatial import LANES
from micmesh.dsp.wiener.cues import BIN_CUES

MICS, CLASSES, OPINIONS = 7, 5, 8


def arguments(name: str, bins: int) -> list[Any]:
    random = np.random.default_rng(bins)
    by_class = CLASSES, bins

    def signed(*shape: int) -> Any:
        return random.normal(size=shape).astype(np.float32)

    def positive(*shape: int) -> Any:
        return np.exp(4 * signed(*shape))  # powers span many decades

    def spectra(*shape: int) -> Any:
        return signed(*shape) + 1j * signed(*shape)

    present = (np.arange(MICS) != 2).astype(np.float32)
    frame, turns = spectra(MICS, bins) * present[:, None], np.exp(1j * signed(CLASSES, MICS))
    heard, share, past = positive(*by_class), positive(*by_class), positive(CLASSES, 3, bins)
    fit = positive(*by_class), spectra(*by_class), positive(6, *by_class)
    view = spectra(*by_class), heard, share, past, signed(*by_class), positive(5, bins), positive(4, CLASSES)
    return {
        "measure": [frame, present, signed(MICS, bins), signed(bins), signed(bins)],
        "steer": [frame, abs(frame) ** 2 + 0.1, spectra(CLASSES, MICS, LANES), turns, signed(CLASSES, min(bins, 464))],
        "guess": [heard, positive(bins), positive(bins), past, signed(bins), share, signed(*by_class)],
        "describe": [*fit, *view, signed(OPINIONS, CLASSES), signed(BIN_CUES + OPINIONS, *by_class), signed(*by_class)],
        "perceive": [signed(12, 9), signed(12, 12), signed(4, 12), signed(4, 9), signed(9, bins), signed(4, bins)],
    }[name]


@pytest.mark.parametrize("bins", [16, 192, 736])
@pytest.mark.parametrize("name", ["measure", "steer", "guess", "describe", "perceive"])
def test_native_loop_matches_its_twin(name: str, bins: int) -> None:
    native, twin = arguments(name, bins), arguments(name, bins)
    getattr(_cues, name)(*native)
    getattr(cues_twin, name)(*twin)
    for got, expected in zip(native, twin, strict=True):
        np.testing.assert_allclose(got, expected, rtol=1e-4, atol=1e-4)


@pytest.mark.parametrize("outputs", [np.zeros((4, 16)), np.zeros((16, 4), "f4").T, np.zeros((4, 15), "f4")])
def test_an_array_of_the_wrong_type_order_or_size_is_refused(outputs: Any) -> None:
    given = [*arguments("perceive", 16)[:-1], outputs]
    with pytest.raises(ValueError, match="contiguous arrays"):
        _cues.perceive(*given)
