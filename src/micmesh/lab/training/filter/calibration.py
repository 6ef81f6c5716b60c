"""Trains the risk head alone on what real heads recorded, so that its chances are those of the whole mesh."""

import multiprocessing
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path

import numpy as np
import torch
from numpy.random import Generator
from torch import Tensor, distributed

from micmesh.dsp.mwf.estimate import Outlook
from micmesh.dsp.mwf.network import PASSTHROUGH
from micmesh.lab.training.filter.dataset import Sounds
from micmesh.lab.training.filter.loss import Outcome, risk_loss
from micmesh.lab.training.filter.recipe import Calibration
from micmesh.lab.training.filter.recording import record_seed
from micmesh.lab.training.filter.scoring import Recorded, load_room
from micmesh.lab.training.filter.trainable import TrainableNetwork
from micmesh.lab.training.filter.training import Machines

_SPAN_FRAMES, _SETTLING_FRAMES = 48, 12  # the first of a span only fill the head's memory
_SPANS_A_STEP = 256
_RESTING_SHARE = 0.15  # how often a frame at rest begins a span, against one in which the talker seems to speak


def record_rooms(folder: Path, sounds: Sounds, recipe: Calibration, machines: Machines) -> list[list[Recorded]]:
    """Each machine records its share. Machine 0 gets every room, and the others get none."""
    seeds = range(recipe.first_seed, recipe.first_seed + recipe.rooms)[machines.number :: machines.total]
    with multiprocessing.get_context("fork").Pool(machines.workers, maxtasksperchild=1) as pool:
        mine = [load_room(file) for file in pool.map(partial(record_seed, folder, sounds, recipe), seeds, 1) if file]
    shares: list[list[list[Recorded]]] = [[] for _ in range(machines.total)]
    distributed.gather_object(mine, shares if machines.number == 0 else None)
    return [room for share in shares for room in share]


def calibrate(
    weights: Mapping[str, Tensor], streams: Sequence[Recorded], recipe: Calibration, random: Generator
) -> None:
    """Changes the risk head's weights in place."""
    head = {name: tensor.requires_grad_() for name, tensor in weights.items() if name.startswith("risks.")}
    optimiser = torch.optim.AdamW(head.values(), recipe.learning_rate, weight_decay=recipe.weight_decay)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimiser, recipe.learning_rate, recipe.steps, pct_start=0.1)
    frames = Recorded(-1, 0, *map(np.concatenate, [*zip(*streams, strict=True)][2:]))
    left = np.concatenate([np.arange(len(stream.slots))[::-1] for stream in streams])
    # A span is drawn by its first frame. Drawn by a later one, it would teach that every rest is about to end.
    chances = np.cumsum(np.maximum(frames.active, _RESTING_SHARE), dtype=float)
    ahead = np.arange(_SPAN_FRAMES)[:, None]
    for _ in range(recipe.steps):
        firsts = np.searchsorted(chances, random.uniform(0, chances[-1], _SPANS_A_STEP))
        rows = firsts + np.minimum(ahead, left[firsts])  # (frame, span)
        counts = frames.is_filtered[rows] & (ahead <= left[firsts]) & (ahead >= _SETTLING_FRAMES)
        network = TrainableNetwork(head)
        network.rearrange([None] * _SPANS_A_STEP)
        evidence = torch.as_tensor(frames.evidence[rows]).float()
        evidence += recipe.noise * torch.as_tensor(random.standard_normal(evidence.shape[1:], np.float32))
        outputs = torch.stack([network.judge(each) for each in evidence])[counts]
        rows = rows[counts]
        truth = frames.errors[rows], frames.margins_db[rows, :PASSTHROUGH], frames.heard[rows]
        outcome = Outcome(*(torch.as_tensor(each, dtype=torch.float) for each in truth))
        optimiser.zero_grad()
        risk_loss(Outlook.read(outputs), outcome, torch.as_tensor(frames.is_checked[rows])).mean().backward()
        torch.nn.utils.clip_grad_norm_(head.values(), 1.0)
        optimiser.step()
        schedule.step()
