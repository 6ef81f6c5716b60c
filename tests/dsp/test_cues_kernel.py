"""The native loops between one fit and the next compute what their numpy twin does."""

from typing import Any

import numpy as np
import pytest

from micmesh.dsp.mwf import _cues, features_reference
from micmesh.dsp.mwf._spatial import LANES
from micmesh.dsp.mwf.features import BIN_FEATURES
from micmesh.dsp.mwf.vad import LOGITS

MICS, CLASSES, HIDDEN, CUES = 7, 5, 12, BIN_FEATURES + LOGITS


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
    view = spectra(*by_class), heard, share, past, signed(*by_class), positive(5, bins), 1 + abs(signed(4, CLASSES))
    net = [signed(*shape) / 4 for shape in [(HIDDEN, CUES), (HIDDEN, HIDDEN), (3, HIDDEN), (3, CUES)]]
    return {
        "measure": [frame, present, signed(MICS, bins), signed(bins), signed(bins)],
        "steer": [frame, abs(frame) ** 2 + 0.1, spectra(CLASSES, MICS, LANES), turns, signed(CLASSES, min(bins, 464))],
        "guess": [heard, positive(bins), positive(bins), past, signed(bins), share, signed(*by_class)],
        "refine": [*fit, *view, signed(LOGITS, CLASSES), *net, signed(3, *by_class), signed(*by_class)],
    }[name]


@pytest.mark.parametrize("bins", [16, 192, 736])
@pytest.mark.parametrize("name", ["measure", "steer", "guess", "refine"])
def test_native_loop_matches_its_twin(name: str, bins: int) -> None:
    native, twin = arguments(name, bins), arguments(name, bins)
    getattr(_cues, name)(*native)
    getattr(features_reference, name)(*twin)
    for got, expected in zip(native, twin, strict=True):
        np.testing.assert_allclose(got, expected, rtol=1e-4, atol=1e-4)


@pytest.mark.parametrize("layer", [np.zeros((3, CUES)), np.zeros((CUES, 3), "f4").T, np.zeros((3, CUES - 1), "f4")])
def test_an_array_of_the_wrong_type_order_or_size_is_refused(layer: Any) -> None:
    given = arguments("refine", 16)
    given[-3] = layer
    with pytest.raises(ValueError, match="contiguous arrays"):
        _cues.refine(*given)
