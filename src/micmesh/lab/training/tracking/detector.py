"""Trains the detection net: is it a mouth or loudspeakers, whose voice is it, and how well does each node hear it?"""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn import functional

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.features import LINK_FEATURES, NODE_FEATURES, SLOT_FEATURES, WHOLE_FEATURES, Features
from micmesh.dsp.tracking.nets import VOICE_SIZE, judge
from micmesh.lab.rooms.workers import job_limit
from micmesh.lab.training.tracking.descent import Tensors, as_arrays, descend, everyones, fresh_weights
from micmesh.lab.training.tracking.examples import Examples

_LAYERS = {
    "node1": ([NODE_FEATURES], 40),
    "node2": ([40], 40),
    "outline": ([40, 40, WHOLE_FEATURES], 64),
    "node3": ([40, NODE_FEATURES, 64], 40),
    "rank": ([40], 3),
    "slot1": ([SLOT_FEATURES, SLOT_FEATURES], 128),
    "slot2": ([128], 128),
    "slot3": ([128, 128], 128),
    "sound": ([128, 128], 128),
    "alone": ([64, 40, 40, 128], 96),
    "twin1": ([96, 96, LINK_FEATURES], 96),
    "twin2": ([96], 64),
    "speech1": ([96, 64], 96),
    "speech2": ([96], 3),
    "voice": ([128], VOICE_SIZE),
}
_NODES = 60  # every room is padded to this many
_WINDOWS = 80  # in a batch
_BY_NODE = "nodes", "scores_db", "shortfalls_db", "is_desk"
_FALSE_ALARM_COST = 1.5


def train(files: Sequence[Path], steps: int) -> dict[str, Floats]:
    torch.manual_seed(0)
    torch.set_num_threads(job_limit())
    data, edges = _load(files)
    names = everyones(set(np.unique(data["reader"]).tolist()))
    data["reader"] = np.searchsorted(names, data["reader"])
    weights, readers = fresh_weights(_LAYERS), torch.randn(len(names), VOICE_SIZE)
    random = np.random.default_rng(len(edges))
    descend(weights | {"readers": readers}, lambda: _losses(weights, readers, _batch(data, edges, random)), steps, 6e-3)
    return as_arrays(weights)


def _load(files: Sequence[Path]) -> tuple[dict[str, np.ndarray], NDArray[np.intp]]:
    """Every detection, and the rows at which each window's detections start and stop."""
    parts: dict[str, list[np.ndarray]] = {}
    for examples in map(Examples.load, files):
        for name in "slots", "whole", "twins", "links", "roles", "is_sure", "reader", *_BY_NODE:
            column = getattr(examples, name)
            more = [(0, (_NODES - size) * (axis == 1 and name in _BY_NODE)) for axis, size in enumerate(column.shape)]
            parts.setdefault(name, []).append(np.pad(column, more))
        parts.setdefault("is_first", []).append(np.diff(examples.slot, prepend=-1) > 0)
    data = {name: np.concatenate(parts.pop(name)) for name in list(parts)}
    return data, np.flatnonzero(np.append(data.pop("is_first"), True))


def _batch(data: dict[str, np.ndarray], edges: NDArray[np.intp], random: np.random.Generator) -> Tensors:
    """Whole windows, since a detection is judged beside its twins."""
    windows = random.integers(len(edges) - 1, size=_WINDOWS)
    sizes = edges[windows + 1] - edges[windows]
    firsts = np.repeat(sizes.cumsum() - sizes, sizes)
    rows = np.repeat(edges[windows], sizes) + np.arange(len(firsts)) - firsts
    batch = {name: torch.from_numpy(column[rows]).float() for name, column in data.items()}
    return batch | {"twins": batch["twins"].long() + torch.from_numpy(firsts)[:, None]}


def _losses(weights: Tensors, readers: torch.Tensor, batch: Tensors) -> Tensors:
    judgement = judge(weights, *(batch[name] for name in Features._fields))
    roles, is_talker = batch["roles"], batch["roles"][:, 0] > 0
    costs = batch["is_sure"] * torch.where(is_talker, 1, 0.25)[:, None]
    costs[:, 0] = batch["is_sure"][:, 0] * torch.where(is_talker, 1, _FALSE_ALARM_COST)
    errors = 9 * functional.binary_cross_entropy_with_logits(judgement.log_odds, roles, costs, reduction="none").mean(0)
    present, is_desk = batch["nodes"][..., 0] > 0, batch["is_desk"]
    in_room = (present & (is_desk == 0))[is_talker]
    shortfalls = (judgement.shortfalls_db - batch["shortfalls_db"])[is_talker] * in_room
    amplified = (present * (roles[:, :1] * roles[:, 2:])).float()
    # The logits are linear in the embedding, so a sum of embeddings is a sum of evidence.
    logits = judgement.voice[is_talker] @ functional.normalize(readers).T
    return {
        "speech": errors[0] / 2,
        "mouth": errors[1] / 2,
        "amplified": errors[2] / 2,
        "desk": 200 * functional.binary_cross_entropy_with_logits(judgement.desk_odds, is_desk, amplified),
        "ranking": 0.3 * _ranking_loss(judgement.scores_db[is_talker], batch["scores_db"][is_talker], in_room),
        "shortfall": 0.3 * shortfalls.square().mean(),
        "voice": 0.2 * functional.cross_entropy(logits, batch["reader"][is_talker].long()),
    }


def _ranking_loss(scores_db: torch.Tensor, true_db: torch.Tensor, present: torch.Tensor) -> torch.Tensor:
    """The error in dB less its mean, mostly at the nodes that are best or are taken to be."""
    counts = sum(torch.softmax(each.detach() / 3 - 99 * ~present, dim=1) for each in (scores_db, true_db)) / 2
    errors = scores_db - true_db
    errors = errors - (errors * counts).sum(dim=1, keepdim=True)
    return (functional.smooth_l1_loss(errors, torch.zeros_like(errors), reduction="none") * counts).sum(dim=1).mean()
