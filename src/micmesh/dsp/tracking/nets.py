"""The tracker's two nets. Both treat the nodes as a set (Deep Sets, Zaheer et al. 2017), so any room fits them.

They use only operators that numpy and PyTorch share: `micmesh train tracker` runs these same functions on tensors.
Leading axes are a batch.
"""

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
    # (3): that it is the clearest detection of some speech; that its speech comes straight from the mouth, and not
    # from an echo or a loudspeaker; and that it is the same speech as its twin's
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
    """The log odds that two tracks are one talker's, from their `pair_features`."""
    by_node = _layer(weights, "pair2", _layer(weights, "pair1", nodes))
    place = _layer(weights, "pair3", *_pooled(by_node, nodes[..., :1]), whole)
    return _linear(weights, "pair5", _layer(weights, "pair4", place, whole), whole)[..., 0]


def _linear(weights: Weights, name: str, *inputs: Array) -> Array:
    return sum((each @ weights[f"{name}.{index}"] for index, each in enumerate(inputs)), weights[f"{name}.bias"])


def _layer(weights: Weights, name: str, *inputs: Array) -> Array:
    return _linear(weights, name, *inputs).clip(min=0)


def _pooled(members: Array, counts: Array) -> tuple[Array, Array]:
    """A set's weighted mean, and a smooth stand-in for its maximum."""
    squares = members * members
    return (members * counts).sum(-2) / (counts.sum(-2) + 1e-3), ((squares * squares * counts).sum(-2) + 1e-3) ** 0.25
