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
from numpy.typing import NDArray

from micmesh.dsp.native import aligned_zeros, kernel, layers
from micmesh.dsp.native.layers import POINTWISE, Layer, Taps
from micmesh.dsp.primitives.units import Floats, Samples
from micmesh.dsp.speaker.features import log_mel

DIMENSIONS = 192
BLOCKS = [(12, 1), (24, 2), (16, 2)]  # the layers of each, and their dilation
_GROWTH = 32  # channels that each of those layers adds
_TAPS = {
    "front": Taps(3, 3),
    **{f"residual{index}.first": Taps(3, 3, stride=2 - index % 2) for index in range(4)},
    **{f"residual{index}.second": Taps(3, 3) for index in range(4)},
    **{f"residual{index}.skip": Taps(stride=2) for index in (0, 2)},
    "back": Taps(3, 3, stride=2),
    "delay": Taps(1, 5, stride=2),
    **{
        f"block{b}.{it}.local": Taps(1, 3, dilation=gap) for b, (count, gap) in enumerate(BLOCKS) for it in range(count)
    },
}


class Embedding(NamedTuple):
    vector: Samples  # of unit length; the cosine between two says how alike their voices are
    speech_log_odds: float
    statistics: Samples  # from which both were read


class _Squeeze(NamedTuple):
    """Normalises, rectifies and mixes the channels that a block has so far."""

    gain: Floats
    offset: Floats
    layer: Layer


class SpeakerNet:
    def __init__(self, weights: Mapping[str, NDArray[np.generic]]) -> None:
        """A matrix `NAME.weight` is (input, output). It is kept as bytes, with a `NAME.step` for each output."""
        names = (name.removesuffix(".weight") for name in weights if name.endswith(".weight"))
        self._layers = {name: _layer(weights, name) for name in names}
        self._squeezes = {
            name: _Squeeze(
                np.asarray(weights[f"{name}.gain"], "f4"), np.asarray(weights[f"{name}.offset"], "f4"), layer
            )
            for name, layer in self._layers.items()
            if f"{name}.gain" in weights
        }

    def embed(self, sound: Samples) -> Embedding:
        """From a third of a second to two seconds of sound, at any level."""
        return next(filter(None, self.in_slices(sound)))

    def in_slices(self, sound: Samples) -> Iterator[Embedding | None]:
        """Yields None after every millisecond or so of work, and then the embedding."""
        hidden = self._apply("front", log_mel(sound)[..., None])
        for index in range(4):
            skipped = hidden if index % 2 else self._apply(f"residual{index}.skip", hidden, relu=False)
            hidden = self._apply(f"residual{index}.second", self._apply(f"residual{index}.first", hidden), skipped)
        yield None
        hidden = self._apply("delay", self._apply("back", hidden).reshape(1, len(hidden), -1))[0]
        for block, (count, _) in enumerate(BLOCKS):
            steps, first = hidden.shape
            dense = aligned_zeros((steps, first + count * _GROWTH), np.float32)
            dense[:, :first] = hidden
            for name in (f"block{block}.{layer}" for layer in range(count)):
                context, gate, local = (self._layers[name + it] for it in (".context", ".gate", ".local"))
                _grow(dense, self._squeezes[name], context, gate, local)
            hidden = _squeeze(dense, self._squeezes[f"transit{block}"], block == len(BLOCKS) - 1)
            if block == 1:
                yield None
        statistics = np.concatenate([hidden.mean(axis=0), hidden.std(axis=0, ddof=1)])
        outputs = self._apply("output", statistics[None, None], relu=False)[0, 0]
        yield Embedding(outputs[:-1] / np.linalg.norm(outputs[:-1]), float(outputs[-1]), statistics)

    def _apply(self, layer: str, inputs: Floats, *plus: Floats, relu: bool = True) -> Floats:
        return layers.apply(self._layers[layer], [inputs], [*plus], relu)


def _layer(weights: Mapping[str, NDArray[np.generic]], name: str) -> Layer:
    weight, step, bias = (np.asarray(weights.get(f"{name}.{it}", 1), np.float32) for it in ("weight", "step", "bias"))
    weight = weight * step
    if (taps := _TAPS.get(name, POINTWISE)).columns == 3:  # the file has the three steps' taps side by side
        weight, bias = np.vstack(np.hsplit(weight, 3)), np.split(bias, 3)[1]
    return Layer.of(weight, bias, name not in ("front", "output"), taps)


@kernel("_blocks")
def _squeeze(dense: Floats, by: _Squeeze, relu: bool) -> Floats:
    # Rounded once, as a fused multiply-add is.
    rectified = np.maximum(dense[:, None, : len(by.gain)].astype(float) * by.gain + by.offset, 0).astype(np.float32)
    return layers.apply(by.layer, [rectified], [], relu)[:, 0]


@kernel("_blocks")
def _grow(dense: Floats, by: _Squeeze, context: Layer, gate: Layer, local: Layer) -> None:
    """Fills a block's next channels with a convolution in time, gated by the mean over the whole sound."""
    squeezed = _squeeze(dense, by, True)[None]
    logits = layers.apply(gate, [layers.apply(context, [squeezed.mean(1, keepdims=True)], [], True)], [], False)
    dense[:, len(by.gain) :][:, :_GROWTH] = layers.apply(local, [squeezed], [], False) / (1 + np.exp(-logits))


@cache
def trained_net() -> SpeakerNet:
    with resources.files(__package__).joinpath("weights.npz").open("rb") as file:
        return SpeakerNet(np.load(file))
