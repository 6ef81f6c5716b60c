"""Trains the detection net: is it a talker, whose voice is it, and how well does each node hear them?"""

from collections.abc import Iterable
from pathlib import Path

import numpy as np
import torch
from torch.nn import functional

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.features import NODE_FEATURES, SLOT_FEATURES, WHOLE_FEATURES
from micmesh.dsp.tracking.nets import VOICE_SIZE, judge
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.training.tracking.descent import Tensors, as_arrays, descend, fresh_weights
from micmesh.lab.training.tracking.examples import Examples

_LAYERS = {
    "node1": ([NODE_FEATURES], 32),
    "node2": ([32], 32),
    "place": ([32, 32, WHOLE_FEATURES], 64),
    "rank1": ([32, NODE_FEATURES, 64], 32),
    "rank2": ([32], 2),
    "slot1": ([SLOT_FEATURES, SLOT_FEATURES], 128),
    "slot2": ([128], 128),
    "sound": ([128, 128], 128),
    "speech1": ([64, 128], 64),
    "speech2": ([64], 3),
    "voice": ([128], VOICE_SIZE),
}
_NODES = 60  # every room is padded to this many
_BATCH = 512
_FALSE_ALARM_COST = 2.0


def train(files: Iterable[Path], steps: int) -> dict[str, Floats]:
    torch.manual_seed(0)
    torch.set_num_threads(job_limit())
    data = _load(files)
    weights = fresh_weights(_LAYERS)
    readers = torch.randn(int(data["reader"].max()) + 1, VOICE_SIZE)

    def losses() -> Tensors:
        rows = torch.randint(len(data["reader"]), (_BATCH,))
        return _losses(weights, readers, {name: each[rows].float() for name, each in data.items()})

    descend(weights | {"readers": readers}, losses, steps, rate=6e-3)
    return as_arrays(weights)


def _load(files: Iterable[Path]) -> Tensors:
    parts: dict[str, list[np.ndarray]] = {}
    for file in files:
        examples = Examples.load(file)
        columns = {name: getattr(examples, name) for name in ("slots", "whole", "talker", "roles", "reader")}
        for name in "nodes", "scores_db", "shortfalls_db":
            column = getattr(examples, name)
            columns[name] = np.pad(
                column, [(0, (_NODES - size) * (axis == 1)) for axis, size in enumerate(column.shape)]
            )
        for name, column in columns.items():
            parts.setdefault(name, []).append(column[examples.is_sure])
    data = {name: np.concatenate(parts.pop(name)) for name in list(parts)}
    data["reader"] = np.unique(data["reader"], return_inverse=True)[1]
    return {name: torch.from_numpy(column) for name, column in data.items()}


def _losses(weights: Tensors, readers: torch.Tensor, batch: Tensors) -> Tensors:
    judgement = judge(weights, batch["nodes"], batch["slots"], batch["whole"])
    is_talker = batch["roles"][:, 0] > 0
    costs = torch.tensor([1, 0.4, 0.2]).repeat(_BATCH, 1)
    costs[:, 0] *= torch.where(is_talker, 1, _FALSE_ALARM_COST)
    costs[:, 1] *= batch["talker"] >= 0
    present = batch["nodes"][is_talker, :, 0] > 0
    shortfalls = (judgement.shortfalls_db - batch["shortfalls_db"])[is_talker] * present
    # The logits are linear in the embedding, so a sum of embeddings is a sum of evidence.
    logits = judgement.voice[is_talker] @ functional.normalize(readers).T
    return {
        "speech": 9 * functional.binary_cross_entropy_with_logits(judgement.log_odds, batch["roles"], costs),
        "ranking": 0.3 * _ranking_loss(judgement.scores_db[is_talker], batch["scores_db"][is_talker], present),
        "shortfall": 0.3 * shortfalls.square().mean(),
        "voice": 0.3 * functional.cross_entropy(logits, batch["reader"][is_talker].long()),
    }


def _ranking_loss(scores_db: torch.Tensor, true_db: torch.Tensor, present: torch.Tensor) -> torch.Tensor:
    """The error in dB less its mean, mostly at the nodes that are best or are taken to be."""
    counts = sum(torch.softmax(each.detach() / 3 - 99 * ~present, dim=1) for each in (scores_db, true_db)) / 2
    errors = scores_db - true_db
    errors = errors - (errors * counts).sum(dim=1, keepdim=True)
    return (functional.smooth_l1_loss(errors, torch.zeros_like(errors), reduction="none") * counts).sum(dim=1).mean()
