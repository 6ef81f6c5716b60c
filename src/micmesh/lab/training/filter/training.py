"""Synchronous data-parallel training on the cores of one machine or of several.

Each machine forks its workers, and adds up their gradients in shared memory. Machine 0 takes the step. That exchange
overlaps with the workers' next step, so the workers are given the weights as they will probably be a step later.
No result depends on timing.
"""

import logging
import math
import multiprocessing
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from datetime import timedelta
from functools import partial
from multiprocessing.synchronize import Barrier
from typing import NamedTuple

import torch
import torch.distributed as distributed
from torch import Tensor
from torch.nn.utils import clip_grad_norm_

from micmesh.common import InputError
from micmesh.lab.scenario import random_for
from micmesh.lab.training.filter.dataset import Dataset
from micmesh.lab.training.filter.recipe import Stage
from micmesh.lab.training.filter.worker import steps

_TALLIED = ("frames", "turns", "checked", "misses", "filtered_error", "plain_error")
_TERMS = ("error", "promise", "margin", "spectrum", "powers", "activity", "risk")
_WARM_UP_STEPS, _REPORT_EVERY_STEPS = 40, 50
_PATIENCE = timedelta(hours=2)  # a slower machine may still be making its rooms

_log = logging.getLogger(__name__)


class Machines(NamedTuple):
    first: str  # HOST:PORT of machine 0
    total: int
    number: int  # of this one
    workers: int  # on each

    def join(self) -> None:
        distributed.init_process_group("gloo", f"tcp://{self.first}", _PATIENCE, self.total, self.number)


def train(
    weights: dict[str, Tensor], stage: Stage, dataset: Dataset, machines: Machines, seed: int, save: Callable[[], None]
) -> None:
    """Changes `weights` in place. `save` is called now and then on machine 0."""
    share = stage.rooms // machines.total
    context = multiprocessing.get_context("fork")
    # A process for each room, since rendering keeps gigabytes. Unlike a `Pool`, this fails if one of them is killed.
    with ProcessPoolExecutor(machines.workers, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        seeds = range(stage.first_seed + machines.number * share, stage.first_seed + (machines.number + 1) * share)
        built = [each for each, is_built in zip(seeds, pool.map(dataset.build, seeds), strict=True) if is_built]
    if not built:
        raise InputError("no training room could be built: check --speech, --noises and the recipe's rooms")
    shared = _flat(weights).share_memory_()
    reports = torch.zeros(machines.workers, len(shared) + len(_TALLIED + _TERMS)).share_memory_()
    barrier = context.Barrier(machines.workers + 1)
    for worker, report in enumerate(reports):
        identity = seed, stage.first_seed, stage.steps, machines.number, worker
        work = partial(_work, weights, stage, dataset, built, identity, shared, report, barrier)
        context.Process(target=work, daemon=True).start()
    optimiser, tally = _Optimiser(weights, stage), torch.zeros(len(_TALLIED + _TERMS))
    for step in range(stage.stop_after or stage.steps):
        barrier.wait()  # the workers now leave their gradients, and take the weights
        barrier.wait()
        summed = reports.sum(0)
        distributed.reduce(summed, 0)
        if machines.number == 0:
            before = _flat(weights)
            optimiser.step(summed[: len(shared)], step)
            after = _flat(weights)
            shared.copy_(after if step + 1 == stage.steps else 2 * after - before)
            tally += summed[len(shared) :]
            if (step + 1) % _REPORT_EVERY_STEPS == 0 or step + 1 == stage.steps:
                _report(step + 1, dict(zip(_TALLIED + _TERMS, tally.tolist(), strict=True)))
                tally.zero_()
                save()
        distributed.broadcast(shared, 0)
    _fill(weights, shared)


def _work(
    weights: dict[str, Tensor],
    stage: Stage,
    dataset: Dataset,
    seeds: list[int],
    identity: tuple[int, ...],
    shared: Tensor,
    report: Tensor,
    barrier: Barrier,
) -> None:
    torch.set_flush_denormal(True)
    weights = {name: tensor.detach().clone().requires_grad_() for name, tensor in weights.items()}
    try:
        tallies = steps(weights, [*map(dataset.example, seeds)], stage, random_for(*identity))
        for _, tally in zip(range(stage.stop_after or stage.steps), tallies, strict=False):
            gradient = _flat({name: torch.zeros_like(w) if w.grad is None else w.grad for name, w in weights.items()})
            for tensor in weights.values():
                tensor.grad = None
            barrier.wait()
            report.copy_(torch.cat([gradient.nan_to_num(0, 0, 0), torch.tensor([tally[n] for n in _TALLIED + _TERMS])]))
            _fill(weights, shared)
            barrier.wait()
    except BaseException:
        barrier.abort()
        raise


class _Optimiser:
    """Muon for the hidden matrices, since large batches leave time for few steps; AdamW for the rest."""

    def __init__(self, weights: dict[str, Tensor], stage: Stage) -> None:
        self._weights, self._stage, self._usual_norm = weights, stage, math.inf
        hidden = [name for name in weights if name.endswith(".weight") and not name.endswith(".out.weight")]
        self._muon = torch.optim.Muon(
            [weights[name] for name in hidden], weight_decay=0.03, momentum=0.9, adjust_lr_fn="match_rms_adamw"
        )
        self._adam = torch.optim.AdamW(
            [w for n, w in weights.items() if n not in hidden], betas=(0.85, 0.98), weight_decay=0
        )

    def step(self, gradient: Tensor, step: int) -> None:
        for tensor, part in zip(self._weights.values(), _split(gradient, self._weights), strict=True):
            tensor.grad = part
        norm = min(float(clip_grad_norm_(self._weights.values(), 2 * self._usual_norm)), 2 * self._usual_norm)
        self._usual_norm = norm if step == 0 else 0.9 * self._usual_norm + 0.1 * norm
        rate = self._stage.learning_rate * min((step + 1) / _WARM_UP_STEPS, 1, 1.3 * (1 - step / self._stage.steps))
        for optimiser, share in (self._muon, 1), (self._adam, 0.4):
            optimiser.param_groups[0]["lr"] = share * rate
            optimiser.step()


def _report(step: int, tally: dict[str, float]) -> None:
    figures = {name: round(tally[name] / (tally["turns"] + 1), 4) for name in _TERMS}
    gain = (tally["plain_error"] + 1) / (tally["filtered_error"] + 1)
    figures["gain_over_reference_db"] = round(10 * math.log10(gain), 2)
    figures["unguarded_miss_share"] = round(tally["misses"] / (tally["checked"] + 1), 4)
    _log.info("trained", extra={"step": step, "frames": int(tally["frames"]), **figures})


def _flat(tensors: dict[str, Tensor]) -> Tensor:
    return torch.cat([tensor.detach().flatten() for tensor in tensors.values()])


def _split(flat: Tensor, like: dict[str, Tensor]) -> list[Tensor]:
    parts = flat.split([tensor.numel() for tensor in like.values()])
    return [part.view_as(tensor) for part, tensor in zip(parts, like.values(), strict=True)]


def _fill(weights: dict[str, Tensor], flat: Tensor) -> None:
    for tensor, part in zip(weights.values(), _split(flat, weights), strict=True):
        tensor.data.copy_(part)
