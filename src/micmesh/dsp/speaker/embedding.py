"""A small x-vector speaker embedding (Snyder et al. 2018) with attentive statistics pooling (Okabe et al. 2018).

Three 2-D convolutions over a log-mel spectrogram feed a residual time-delay network. The weighted mean and deviation
of its outputs give the embedding, and the log odds that the sound is speech. `lab/training/speaker` makes the weights.

Activations are (band, step, channel). A second of sound costs about 30 million multiplications.
"""

from collections.abc import Mapping
from functools import cache
from importlib import resources
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import Samples
from micmesh.dsp.speaker.features import log_mel

DIMENSIONS = 192
FRONT_STRIDES = [(1, 1), (2, 2), (2, 1)]  # over bands and steps


class Embedding(NamedTuple):
    vector: Samples  # of unit length; the cosine between two says how alike their voices are
    speech_log_odds: float


class SpeakerNet:
    def __init__(self, weights: Mapping[str, NDArray[np.generic]]) -> None:
        self._dilations: list[int] = weights["dilations"].tolist()
        self._weights = {name: np.asarray(weights[name], np.float32) for name in weights if "." in name}

    def embed(self, sound: Samples) -> Embedding:
        """From half a second or more of sound, at any level."""
        hidden = log_mel(sound)[..., None]
        for index, stride in enumerate(FRONT_STRIDES):
            hidden = self._convolve(f"front.{index}", hidden, stride)
        hidden = self._convolve("project", hidden.swapaxes(0, 1).reshape(1, hidden.shape[1], -1))
        for index, dilation in enumerate(self._dilations):
            hidden += self._convolve(f"blocks.{index}", hidden, dilation=dilation)
        hidden = self._convolve("expand", hidden)[0]

        scores = self._linear("attention", hidden)[:, 0]
        attention = np.exp(scores - scores.max())
        attention /= attention.sum()
        mean = attention @ hidden
        deviation = np.sqrt(np.maximum(attention @ hidden**2 - mean**2, 1e-4))
        outputs = self._linear("output", np.concatenate([mean, deviation]))
        return Embedding(outputs[:-1] / np.linalg.norm(outputs[:-1]), float(outputs[-1]))

    def _linear(self, layer: str, inputs: Samples) -> Samples:
        weight = self._weights[f"{layer}.weight"]
        return inputs @ weight.reshape(len(weight), -1).T + self._weights[f"{layer}.bias"]

    def _convolve(self, layer: str, inputs: Samples, stride: tuple[int, int] = (1, 1), dilation: int = 1) -> Samples:
        """With zero padding, and then a ReLU."""
        bands, steps = self._weights[f"{layer}.weight"].shape[2:]
        reach = steps // 2 * dilation
        padded = np.pad(inputs, ((bands // 2,) * 2, (reach,) * 2, (0, 0)))
        patches = sliding_window_view(padded, (bands, 2 * reach + 1), (0, 1))
        patches = patches[:: stride[0], :: stride[1], ..., ::dilation]
        outputs = self._linear(layer, patches.reshape(patches.shape[0] * patches.shape[1], -1))
        return np.maximum(outputs, 0).reshape(*patches.shape[:2], -1)


@cache
def trained_net() -> SpeakerNet:
    with resources.files(__package__).joinpath("weights.npz").open("rb") as file:
        return SpeakerNet(np.load(file))
