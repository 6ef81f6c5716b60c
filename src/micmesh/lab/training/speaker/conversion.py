"""From CAM++'s checkpoint to the arrays of `dsp/speaker/embedding.py`, with batch normalisations folded in."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from micmesh.common import Samples
from micmesh.dsp.speaker.embedding import BLOCKS

Arrays = dict[str, NDArray[np.generic]]
_LEAST_PACKED = 10_000  # weights in a matrix that is worth keeping as bytes


class _Checkpoint:
    def __init__(self, state: Mapping[str, Samples]) -> None:
        self._state = state

    def norm(self, name: str | None) -> tuple[Samples, Samples]:
        """A batch normalisation's gain and offset."""
        if name is None:
            return np.ones(1, np.float32), np.zeros(1, np.float32)
        state = self._state
        gain = state.get(f"{name}.weight", 1) / np.sqrt(state[f"{name}.running_var"] + 1e-5)
        return gain, state.get(f"{name}.bias", 0) - gain * state[f"{name}.running_mean"]

    def layer(self, name: str, norm: str | None = None) -> tuple[Samples, Samples]:
        """A convolution's weights, as (input, ..., output), and its bias."""
        weight, (gain, offset) = np.moveaxis(self._state[f"{name}.weight"], 0, -1), self.norm(norm)
        return weight * gain, self._state.get(f"{name}.bias", np.zeros(weight.shape[-1], np.float32)) * gain + offset


def converted(state: Mapping[str, Samples]) -> Arrays:
    """The last layer gives the net's own embedding, and nothing yet of speech."""
    source, layers = _Checkpoint(state), dict[str, tuple[Samples, Samples]]()
    layers["front"] = _by_taps(*source.layer("head.conv1", "head.bn1"))
    layers["back"] = _by_taps(*source.layer("head.conv2", "head.bn2"))
    for index in range(4):
        name, theirs = f"residual{index}", f"head.layer{index // 2 + 1}.{index % 2}"
        layers[f"{name}.first"] = _by_taps(*source.layer(f"{theirs}.conv1", f"{theirs}.bn1"))
        layers[f"{name}.second"] = _by_taps(*source.layer(f"{theirs}.conv2", f"{theirs}.bn2"))
        if index % 2 == 0:
            layers[f"{name}.skip"] = source.layer(f"{theirs}.shortcut.0", f"{theirs}.shortcut.1")
    weight, bias = source.layer("xvector.tdnn.linear", "xvector.tdnn.nonlinear.batchnorm")
    layers["delay"] = weight.reshape(32, -1, *weight.shape[1:]).transpose(2, 1, 0, 3), bias  # (step, band, channel)

    norms = {}
    for block, (count, _) in enumerate(BLOCKS):
        for layer in range(count):
            name, theirs = f"block{block}.{layer}", f"xvector.block{block + 1}.tdnnd{layer + 1}"
            norms[name] = source.norm(f"{theirs}.nonlinear1.batchnorm")
            layers[name] = source.layer(f"{theirs}.linear1", f"{theirs}.nonlinear2.batchnorm")
            layers[f"{name}.local"] = _by_taps(*source.layer(f"{theirs}.cam_layer.linear_local"))
            weight, bias = source.layer(f"{theirs}.cam_layer.linear1")
            layers[f"{name}.context"] = 2 * weight, bias  # under two seconds, its two means are the same
            layers[f"{name}.gate"] = source.layer(f"{theirs}.cam_layer.linear2")
        name, theirs = f"transit{block}", f"xvector.transit{block + 1}"
        norms[name] = source.norm(f"{theirs}.nonlinear.batchnorm")
        is_last = block == len(BLOCKS) - 1
        layers[name] = source.layer(f"{theirs}.linear", "xvector.out_nonlinear.batchnorm" if is_last else None)
    weight, bias = source.layer("xvector.dense.linear", "xvector.dense.nonlinear.batchnorm")

    arrays: Arrays = {"output.weight": np.pad(weight[:, 0], ((0, 0), (0, 1))), "output.bias": np.pad(bias, (0, 1))}
    for name, (gain, offset) in norms.items():
        arrays |= {f"{name}.gain": gain, f"{name}.offset": offset}
    for name, (weight, bias) in layers.items():
        arrays |= packed(name, weight.reshape(-1, len(bias)), bias)
    return arrays


def packed(name: str, weight: Samples, bias: Samples) -> Arrays:
    if weight.size < _LEAST_PACKED:
        return {f"{name}.weight": weight.astype(np.float16), f"{name}.bias": bias}
    step = np.abs(weight).max(axis=0) / 127 + np.float32(1e-20)
    return {f"{name}.weight": np.round(weight / step).astype(np.int8), f"{name}.step": step, f"{name}.bias": bias}


def _by_taps(weight: Samples, bias: Samples) -> tuple[Samples, Samples]:
    """Makes the three steps of a kernel into outputs, and its bands, if it has any, into the slower input axis."""
    return weight.swapaxes(0, -3), np.pad(bias, len(bias))
