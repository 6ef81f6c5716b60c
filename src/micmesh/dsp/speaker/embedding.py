"""The speaker embedding: CAM++ (Wang et al., Interspeech 2023), with its authors' weights. `NOTICE.txt` credits them.

Residual 2-D convolutions over a log-mel spectrogram feed three densely connected time-delay blocks. The mean and
deviation of their outputs give the embedding, and the log odds that the sound is speech. `lab/training/speaker`
converts the weights, and fits that last layer.

A second of sound costs 550 million multiplications, so the work comes in slices, between which a head can do what is
urgent. Activations are (step, band, channel), and then (step, channel).
"""

from collections.abc import Iterator, Mapping
from functools import cache
from importlib import resources
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray
from scipy.special import expit

from micmesh.dsp.primitives.units import Samples
from micmesh.dsp.speaker.features import log_mel

DIMENSIONS = 192
BLOCKS = [(12, 1), (24, 2), (16, 2)]  # the layers of each, and their dilation
_GROWTH = 32  # channels that each of those layers adds
_LAYERS_A_SLICE = 12


class Embedding(NamedTuple):
    vector: Samples  # of unit length; the cosine between two says how alike their voices are
    speech_log_odds: float
    statistics: Samples  # from which both were read


class SpeakerNet:
    def __init__(self, weights: Mapping[str, NDArray[np.generic]]) -> None:
        """A matrix `NAME.weight` is (input, output). It is kept as bytes, with a `NAME.step` for each output."""
        self._weights = {name: np.asarray(weights[name], np.float32) for name in weights if "." in name}
        for name in [name.removesuffix(".step") for name in self._weights if name.endswith(".step")]:
            self._weights[f"{name}.weight"] *= self._weights.pop(f"{name}.step")

    def embed(self, sound: Samples) -> Embedding:
        """From a third of a second to two seconds of sound, at any level."""
        return next(filter(None, self.in_slices(sound)))

    def in_slices(self, sound: Samples) -> Iterator[Embedding | None]:
        """Yields None after every two milliseconds or so of work, and then the embedding."""
        hidden = _relu(self._convolve("front", log_mel(sound)[..., None]))
        for index, stride in enumerate([2, 1, 2, 1]):
            skipped = self._linear(f"residual{index}.skip", hidden[:, ::2]) if stride > 1 else hidden
            hidden = _relu(self._convolve(f"residual{index}.first", hidden, stride))
            hidden = _relu(skipped + self._convolve(f"residual{index}.second", hidden))
            yield None
        hidden = _relu(self._convolve("back", hidden, 2)).reshape(len(hidden), -1)
        windows = sliding_window_view(np.pad(hidden, ((2, 2), (0, 0))), (5, hidden.shape[1]))[::2, 0]
        hidden = _relu(self._linear("delay", windows.reshape(len(windows), -1)))
        for block, (layers, dilation) in enumerate(BLOCKS):
            first, hidden = hidden.shape[1], np.pad(hidden, ((0, 0), (0, layers * _GROWTH)))
            for layer, width in enumerate(range(first, hidden.shape[1], _GROWTH)):
                hidden[:, width : width + _GROWTH] = self._grow(f"block{block}.{layer}", hidden[:, :width], dilation)
                if (layers - layer) % _LAYERS_A_SLICE == 1:
                    yield None
            hidden = self._squeeze(f"transit{block}", hidden)
        hidden = _relu(hidden)
        statistics = np.concatenate([hidden.mean(axis=0), hidden.std(axis=0, ddof=1)])
        outputs = self._linear("output", statistics)
        yield Embedding(outputs[:-1] / np.linalg.norm(outputs[:-1]), float(outputs[-1]), statistics)

    def _linear(self, layer: str, inputs: Samples) -> Samples:
        outputs = inputs.reshape(-1, inputs.shape[-1]) @ self._weights[f"{layer}.weight"]
        outputs += self._weights[f"{layer}.bias"]
        return outputs.reshape(*inputs.shape[:-1], -1)

    def _convolve(self, layer: str, inputs: Samples, band_stride: int = 1) -> Samples:
        """Three by three. Each step's three neighbouring bands are multiplied by all three steps' weights at once."""
        padded = np.pad(inputs, ((0, 0), (1, 1), (0, 0)))
        patches = sliding_window_view(padded, (3, inputs.shape[2]), (1, 2))[:, ::band_stride, 0]
        return _sum_of_taps(self._linear(layer, patches.reshape(*patches.shape[:2], -1)), 1)

    def _squeeze(self, layer: str, inputs: Samples) -> Samples:
        scaled = inputs * self._weights[f"{layer}.gain"]
        scaled += self._weights[f"{layer}.offset"]
        return self._linear(layer, _relu(scaled))

    def _grow(self, layer: str, inputs: Samples, dilation: int) -> Samples:
        """A convolution in time, gated by the mean over the whole sound."""
        hidden = _relu(self._squeeze(layer, inputs))
        gate = self._linear(f"{layer}.gate", _relu(self._linear(f"{layer}.context", hidden.mean(axis=0))))
        return np.asarray(_sum_of_taps(self._linear(f"{layer}.local", hidden), dilation) * expit(gate))


def _relu(values: Samples) -> Samples:
    """In place."""
    return np.maximum(values, 0, out=values)


def _sum_of_taps(taps: Samples, dilation: int) -> Samples:
    """The thirds of the last axis are what each step gives to a later one, to itself, and to an earlier one."""
    size = taps.shape[-1] // 3
    total = taps[..., size : 2 * size].copy()
    total[dilation:] += taps[:-dilation, ..., :size]
    total[:-dilation] += taps[dilation:, ..., 2 * size :]
    return total


@cache
def trained_net() -> SpeakerNet:
    with resources.files(__package__).joinpath("weights.npz").open("rb") as file:
        return SpeakerNet(np.load(file))
