"""Fits the guard's nets to the cases of some rooms."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from micmesh.dsp.guard import net
from micmesh.dsp.guard.choice import CHANCES, IN_TURN, MISS_IF_FILTERED, MISS_IF_SILENT
from micmesh.dsp.guard.features import Inputs
from micmesh.dsp.guard.view import Field
from micmesh.dsp.primitives.units import Floats
from micmesh.lab.training.guard.cases import Case

_LOSS_WEIGHTS = 2.0, 2.0, 0.3  # by chance. Misses are rare, and matter most.
_FIRST_LOGITS = {"at_rival": -7.0, "at_none": -8.0}
_SURPRISE_DRAWS = 12  # more, of a miss that the filter did not foresee
_UNSURE_DRAWS = 3  # and of a frame with no safe way
_SAFE_LOGIT = -5.8


class Recipe(NamedTuple):
    nets: int = 6
    width: int = 48
    steps: int = 1500
    batch: int = 512
    learning_rate: float = 3e-3
    weight_decay: float = 0.1
    noise: float = 0.4  # on the features, so that a net cannot tell the rooms apart
    trust: float = 0.15  # the share of each label of a miss that is the filter's own chance of it


REFINING = Recipe(steps=500, learning_rate=5e-4)  # of nets that are trained already


class Examples(NamedTuple):
    """Rows are frames of streams."""

    own: Tensor
    rivals: Tensor
    priors: Tensor
    labels: Tensor
    counts: Tensor  # whether each label does

    @classmethod
    def of(cls, cases: Sequence[Case]) -> "Examples":
        columns = []
        for case in cases:
            counts = np.repeat(case.is_live[case.made, None], len(CHANCES), axis=1)
            counts[:, MISS_IF_FILTERED] &= case.told.sounds[:, Field.IS_JUDGED] > 0
            columns.append((case.told.own, case.told.rivals, case.told.priors, case.labels(), counts))
        return cls(*(torch.from_numpy(np.concatenate(column)) for column in zip(*columns, strict=True)))


def fit(examples: Examples, recipe: Recipe, seed: int, start: Mapping[str, Floats] | None = None) -> dict[str, Floats]:
    """Returns the weights of one net. If the weights of some nets are given, it starts from the one of that seed."""
    torch.manual_seed(seed)
    weights = _first_weights(examples, recipe.width)
    if start:
        weights = {name: torch.tensor(each[seed : seed + 1], requires_grad=True) for name, each in start.items()}
    optimiser = torch.optim.AdamW(weights.values(), recipe.learning_rate, weight_decay=recipe.weight_decay)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimiser, recipe.learning_rate, recipe.steps, pct_start=0.1)
    draws = _draws(examples)
    for rows in torch.multinomial(draws, recipe.steps * recipe.batch, replacement=True).split(recipe.batch):
        own, rivals, priors, labels, counts = (column[rows].float() for column in examples)
        own += recipe.noise * torch.randn_like(own)
        rivals[..., 1:] += recipe.noise * torch.randn_like(rivals[..., 1:])
        # The filter has no chances for a frame that it did not judge.
        trust = recipe.trust * counts[:, [MISS_IF_FILTERED]]
        labels[:, :IN_TURN] += trust * (priors.sigmoid() - labels[:, :IN_TURN])
        (logits,) = net.logits(weights, own[None], rivals[None], priors[None], torch)
        losses = functional.binary_cross_entropy_with_logits(logits, labels, reduction="none")
        optimiser.zero_grad()
        torch.autograd.backward((losses * counts * torch.tensor(_LOSS_WEIGHTS) / draws[rows, None]).mean())
        torch.nn.utils.clip_grad_norm_(weights.values(), 1.0)
        optimiser.step()
        schedule.step()
    return {name: tensor.detach().numpy() for name, tensor in weights.items()}


def joined(nets: Sequence[Mapping[str, Floats]]) -> dict[str, Floats]:
    """Returns the weights of those nets together."""
    return {name: np.concatenate([weights[name] for weights in nets]) for name in nets[0]}


def chances_of(case: Case, weights: Mapping[str, Floats]) -> Floats:
    """Returns (made frame, chance)."""
    told = case.told
    own, rivals = told.own.astype(np.float32), told.rivals.astype(np.float32)
    return net.chances(Inputs(case.made, own, rivals, told.priors, told.levels), weights)


def _draws(examples: Examples) -> Tensor:
    """Returns how often each example is drawn, against the mean. Its loss is divided by that, so chances stay true."""
    was_expected = examples.priors[:, MISS_IF_SILENT] > 0
    is_surprise = examples.labels[:, MISS_IF_FILTERED] | (examples.labels[:, MISS_IF_SILENT] & ~was_expected)
    draws = 1.0 + _SURPRISE_DRAWS * is_surprise + _UNSURE_DRAWS * (examples.priors.amin(1) > _SAFE_LOGIT)
    return torch.as_tensor(draws / draws.mean())


def _first_weights(examples: Examples, width: int) -> dict[str, Tensor]:
    layers = {  # inputs and outputs
        "own": (examples.own.shape[-1], width),
        "rival": (examples.rivals.shape[-1], width),
        "tell": (2 * width, width),
        "weigh_rival": (width, width),
        "weigh_own": (2 * width, width),
        **dict.fromkeys(("at_home", "at_rival", "at_none"), (width, len(CHANCES))),
    }
    weights = {}
    for name, (inputs, outputs) in layers.items():
        spread = inputs**-0.5 * (0.1 if outputs == len(CHANCES) else 1)
        weights[name] = torch.empty(1, inputs, outputs).uniform_(-spread, spread)
        weights[f"{name}.bias"] = torch.full((1, 1, outputs), _FIRST_LOGITS.get(name, 0.0))
    return {name: tensor.requires_grad_() for name, tensor in weights.items()}
