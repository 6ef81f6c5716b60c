"""Replays the filter alone in a stored room, and keeps what the guard would be told."""

from collections import Counter, defaultdict
from collections.abc import Mapping

import numpy as np
import torch

from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import Floats
from micmesh.lab.training.filter.episode import CHECKED, WARM_UP_FRAMES, Conditions, play
from micmesh.lab.training.filter.example import Example
from micmesh.lab.training.filter.loss import EpisodeLoss
from micmesh.lab.training.filter.recipe import LossWeights
from micmesh.lab.training.filter.scoring import Recorded
from micmesh.lab.training.filter.trainable import TrainableNetwork


def replay(example: Example, weights: Mapping[str, Floats], conditions: Conditions) -> list[Recorded]:
    network = TrainableNetwork({name: torch.tensor(array) for name, array in weights.items()})
    separator, streams = Separator(network), defaultdict(list)
    loss = EpisodeLoss(separator, network, LossWeights(0, 0, 0, 0, 0), Counter())
    frames = play(example, separator, conditions, range(2, example.slots - 1), np.random.default_rng(0))
    for slot, (estimates, labels) in enumerate(frames):
        if not (found := loss.of(estimates, labels)):
            continue
        errors, margins_db, heard = (each.numpy() for each in found[1])
        is_checked = labels.in_turn & (labels.energy > CHECKED * labels.usual)
        for row, (track, each) in enumerate(zip(labels.tracks, estimates.values(), strict=True)):
            if track.talker is not None and each.reference is not None and each.outlook:
                energy = float(each.reference @ each.reference) / each.usual_energy
                told = slot, True, each.outlook.evidence.astype(np.float16), each.active, energy, False, heard[row]
                truth = errors[row], np.append(margins_db[row], 0), labels.in_turn[row], labels.is_scored[row]
                streams[track.stream, track.talker].append((*told, *truth, is_checked[row]))
    image, noise, in_turn = example.energies.image, example.energies.noise, example.energies.in_turn
    scored = (in_turn & (np.cumsum(in_turn, 1) > WARM_UP_FRAMES))[:, None]
    best_snr = ((image * scored).sum(2) / ((noise * scored).sum(2) + 1e-12)).max(1)
    return [
        Recorded(talker, float(best_snr[talker]), *map(np.array, zip(*rows, strict=True)))
        for (_, talker), rows in streams.items()
    ]
