"""Gradient descent on the weights of `dsp.tracking.nets`, for both of its nets.

Processes that were joined by `torch.distributed` each learn from their own rooms, and average their weights
every few steps (local SGD; Stich 2019).
"""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
import torch
from torch import distributed
from torch.nn.utils import parameters_to_vector, vector_to_parameters
from tqdm import trange

from micmesh.dsp.primitives.units import Floats

Tensors = dict[str, torch.Tensor]

_STEPS_ALONE = 12


def fresh_weights(layers: Mapping[str, tuple[Sequence[int], int]]) -> Tensors:
    """`layers` gives the size of each of a layer's inputs, and of its output."""
    weights = {}
    for name, (inputs, outputs) in layers.items():
        weights[f"{name}.bias"] = torch.zeros(outputs)
        for index, size in enumerate(inputs):
            weights[f"{name}.{index}"] = torch.randn(size, outputs) / sum(inputs) ** 0.5
    return weights


def descend(weights: Tensors, losses: Callable[[], Tensors], steps: int, rate: float) -> None:
    """Minimises the sum of `losses`, which draws a new batch at each call."""
    optimiser = torch.optim.AdamW([each.requires_grad_() for each in weights.values()], rate, weight_decay=0.03)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimiser, rate, total_steps=steps, pct_start=0.1)
    means: dict[str, float] = {}
    for step in (progress := trange(steps, mininterval=10)):
        optimiser.zero_grad()
        parts = losses()
        torch.autograd.backward(torch.stack(list(parts.values())).sum())
        torch.nn.utils.clip_grad_norm_(weights.values(), 2)
        optimiser.step()
        schedule.step()
        if (steps - step) % _STEPS_ALONE == 1:
            _average(weights)
        for name, part in parts.items():
            means[name] = means.get(name, 0) + (part.item() - means.get(name, 0)) / min(step + 1, 200)
        progress.set_postfix(means, refresh=False)


@torch.no_grad()
def _average(weights: Tensors) -> None:
    if distributed.is_initialized():
        mean = parameters_to_vector(weights.values()) / distributed.get_world_size()
        distributed.all_reduce(mean)
        vector_to_parameters(mean, weights.values())


def everyones(names: set[str]) -> list[str]:
    """The names that any of the processes has, in order."""
    gathered = [names] * (distributed.get_world_size() if distributed.is_initialized() else 1)
    if distributed.is_initialized():
        distributed.all_gather_object(gathered, names)
    return sorted(set().union(*gathered))


def as_arrays(weights: Tensors) -> dict[str, Floats]:
    return {name: each.detach().numpy().astype(np.float32) for name, each in weights.items()}
