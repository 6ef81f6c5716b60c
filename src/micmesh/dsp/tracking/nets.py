"""The tracker's two nets. Both treat the nodes as a set (Deep Sets, Zaheer et al. 2017), so any room fits them.

They use only operators that numpy and PyTorch share: `micmesh train-tracker` runs these same functions on tensors.
Leading axes are a batch.
"""

import math
from collections.abc import Mapping
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import numpy as np

Array: TypeAlias = Any
Weights: TypeAlias = Mapping[str, Array]

WEIGHTS_FILE = Path(__file__).with_name("weights.npz")
VOICE_SIZE = 24


class Judgement(NamedTuple):
    # (3): that it is the clearest detection of some speech; that if so it is at the mouth, and not an echo or a
    # loudspeaker; and that it is the mouth whose speech its twin carries
    log_odds: Array
    scores_db: Array  # (node): its SNR for this talker, give or take a constant
    shortfalls_db: Array  # (node): how far below that it will be for the next second, as when it is being handled
    voice: Array  # (VOICE_SIZE): an embedding, which is longer the more of the voice was heard


@cache
def load_weights(path: Path = WEIGHTS_FILE) -> Weights:
    with np.load(path) as file:
        return {name: file[name].astype(np.float32) for name in file.files if name != "provenance"}


def judge(weights: Weights, nodes: Array, slots: Array, whole: Array) -> Judgement:
    """Of a detection, from its `Features`."""
    by_node = _layer(weights, "node2", _layer(weights, "node1", nodes))
    place = _layer(weights, "place", *_pooled(by_node, nodes[..., :1]), whole)
    ranks = _linear(weights, "rank2", _layer(weights, "rank1", by_node, nodes, place[..., None, :]))
    by_slot = _layer(weights, "slot2", _layer(weights, "slot1", slots[..., 1:, :], slots[..., :-1, :]))
    sound = _layer(weights, "sound", *_pooled(by_slot, slots[..., 1:, :1] ** 2 + 0.01))
    log_odds = _linear(weights, "speech2", _layer(weights, "speech1", place, sound))
    return Judgement(log_odds, 5 * ranks[..., 0], 5 * ranks[..., 1], _linear(weights, "voice", sound))


def same_talker(weights: Weights, nodes: Array, whole: Array) -> Array:
    """The log odds that two tracks are one talker's, by a motion model with eleven fitted numbers and no net.

    A mouth has either strayed, by a heavy-tailed distance that grows with its silence and its recent travel, or has
    been carried somewhere else unheard. Like voices raise the odds, and having been heard at once lowers them.
    """
    rest, drift, settling, pace, stay, tail, jump, reach, voice, bias, overlap = math.e ** weights["pair1.bias"]
    distance, silence_s, travel = (math.e ** (2 * whole[..., column]) - 1 for column in (0, 12, 16))
    scale = 2 * rest + 3 * drift * silence_s / (silence_s + settling) + 0.3 * pace * travel
    strayed = 3000 * stay / scale / (1 + (distance / scale) ** 2) ** (2 * tail)
    carried = 0.01 * jump * silence_s.clip(max=60) * whole[..., 28] / (1 + distance / (100 * reach))
    log_odds = 1e3 * ((strayed + carried + 1e-9) ** 1e-3 - 1)  # a logarithm, in operators that both libraries have
    return log_odds + 2 * voice * whole[..., 23] - 3 * bias - overlap * whole[..., 24]


def _linear(weights: Weights, name: str, *inputs: Array) -> Array:
    return sum((each @ weights[f"{name}.{index}"] for index, each in enumerate(inputs)), weights[f"{name}.bias"])


def _layer(weights: Weights, name: str, *inputs: Array) -> Array:
    return _linear(weights, name, *inputs).clip(min=0)


def _pooled(members: Array, counts: Array) -> tuple[Array, Array]:
    """A set's weighted mean, and a smooth stand-in for its maximum."""
    squares = members * members
    return (members * counts).sum(-2) / (counts.sum(-2) + 1e-3), ((squares * squares * counts).sum(-2) + 1e-3) ** 0.25
