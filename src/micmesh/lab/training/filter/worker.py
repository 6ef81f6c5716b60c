"""One core's part in training: it lives through episode after episode, and adds up gradients as it goes."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from numpy.random import Generator
from torch import Tensor

from micmesh.dsp.mwf.separator import Separator
from micmesh.lab.training.filter.episode import Conditions, Labels, play
from micmesh.lab.training.filter.example import Example
from micmesh.lab.training.filter.loss import EpisodeLoss, Outcome
from micmesh.lab.training.filter.recipe import Stage
from micmesh.lab.training.filter.trainable import TrainableNetwork

_SHORTEST_SLOTS = 200


def steps(
    weights: Mapping[str, Tensor], examples: Sequence[Example], stage: Stage, random: Generator
) -> Iterator[Counter[str]]:
    """Yields a tally whenever a step's gradients are in `weights`. Steps cost about the same, so nobody waits long."""
    total: Tensor | float = 0.0
    spent, tally = 0.0, Counter[str]()
    while True:
        example, network = examples[int(random.integers(len(examples)))], TrainableNetwork(weights)
        separator = Separator(network)
        loss, first = EpisodeLoss(separator, network, stage.loss, tally), random.integers(-200, example.slots // 2)
        slots = range(max(first, 2), min(first + random.integers(2 * _SHORTEST_SLOTS, 2000), example.slots - 1))
        conditions = Conditions.draw(random)._replace(danse=stage.danse)
        for estimates, labels in play(example, separator, conditions, slots, random):
            if not (found := loss.of(estimates, labels)) or not found[0].isfinite():
                continue
            assert separator.filter.trace
            total += found[0]
            spent += 0.3 + 0.04 * len(labels.tracks) + 0.13 * len(separator.filter.trace.rows)
            _count_gain(tally, found[1], labels)
            if spent >= stage.frames_per_step:
                assert isinstance(total, Tensor)
                total.backward()
                loss.detach()
                yield tally
                total, spent = 0.0, 0.0
                tally.clear()


def _count_gain(tally: Counter[str], outcome: Outcome, labels: Labels) -> None:
    errors = (outcome.errors.detach().numpy() / labels.usual[:, None])[labels.is_scored]
    filtered, plain = np.minimum(errors[:, [0, -1]], 3).sum(0).tolist()
    tally.update({"filtered_error": filtered, "plain_error": plain, "frames": 1})
