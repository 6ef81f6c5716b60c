"""The guard's net: from a stream's features, the chance of a miss if its frame is filtered or silent, and of a turn.

The person may be speaking at their own place, at a rival's, or at none that is known. Each of those gets its own odds,
and the odds are added. At their own place the net only corrects the filter's. Rivals share their weights.
Several small nets are trained apart, and their chances are averaged: the cases that matter are rare, and one net is too
sure of those that it has not met.

`logits` runs on PyTorch in training, and on numpy as the twin of a node's kernel, so they cannot drift apart.
"""

from collections.abc import Mapping
from functools import cache
from pathlib import Path
from types import ModuleType

import numpy as np

from micmesh.dsp.guard.features import Inputs
from micmesh.dsp.mwf.network import Tensor, load_weights
from micmesh.dsp.native import kernel
from micmesh.dsp.primitives.scipy_kernels import expit
from micmesh.dsp.primitives.units import Floats

WEIGHTS_FILE = Path(__file__).with_name("weights.npz")
_LARGEST_LOGIT = 30.0
_LAYERS = "own", "rival", "tell", "weigh_rival", "weigh_own", "at_home", "at_rival", "at_none"
_ARRAYS = [name for layer in _LAYERS for name in (layer, f"{layer}.bias")]


def logits(weights: Mapping[str, Tensor], own: Tensor, rivals: Tensor, priors: Tensor, library: ModuleType) -> Tensor:
    """Returns (net, stream, chance). The inputs are as in `Inputs`, after an axis for the nets, which may be of 1."""

    def layer(name: str, values: Tensor) -> Tensor:
        flat = values.reshape(len(values), -1, values.shape[-1]) @ weights[name] + weights[f"{name}.bias"]
        return flat.reshape(len(flat), *values.shape[1:-1], -1)

    def odds(values: Tensor) -> Tensor:
        return library.exp(values.clip(-_LARGEST_LOGIT, _LARGEST_LOGIT))

    is_there, each_rival = rivals[..., :1], layer("rival", rivals)
    any_rival = library.amax(each_rival.clip(0) * is_there, -2)
    whole = library.concatenate([layer("own", own).clip(0), any_rival], -1)
    each_rival = (each_rival + layer("tell", whole)[:, :, None]).clip(0)
    at_rivals = odds(layer("at_rival", layer("weigh_rival", each_rival).clip(0))) * is_there
    whole = layer("weigh_own", whole).clip(0)
    at_home = odds(layer("at_home", whole) + library.concatenate([priors, 0 * priors[..., :1]], -1))
    return library.log(at_home + at_rivals.sum(-2) + odds(layer("at_none", whole)))


def chances(inputs: Inputs, weights: Mapping[str, Floats] | None = None) -> Floats:
    """Returns (stream, chance), by those weights or else the trained ones."""
    weights = weights or trained_guard_weights()
    return _foretell(tuple(weights[name] for name in _ARRAYS), inputs.own, inputs.rivals, inputs.priors)


@kernel("_guard")
def _foretell(arrays: tuple[Floats, ...], own: Floats, rivals: Floats, priors: Floats) -> Floats:
    each = logits(dict(zip(_ARRAYS, arrays, strict=True)), own[None], rivals[None], priors[None], np)
    return np.asarray(expit(each).mean(axis=0), np.float32)


@cache
def trained_guard_weights() -> Mapping[str, Floats]:
    return load_weights(WEIGHTS_FILE)
