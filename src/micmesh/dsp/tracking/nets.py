"""The tracker's two nets. Both treat the nodes as a set (Deep Sets, Zaheer et al. 2017), so any room fits them.

They use only operators that numpy and PyTorch share: `micmesh train tracker` runs these same functions on tensors.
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
    """The first axis is the detection."""

    # (3): that it is the clearest sound of a mouth, or of loudspeakers; that it is a mouth's, and not the
    # loudspeakers'; and that the loudspeakers carry its voice as the window ends
    log_odds: Array
    scores_db: Array  # (node): its SNR for this talker, give or take a constant
    shortfalls_db: Array  # (node): how far below that it will be for the next second, as when it is being handled
    desk_odds: Array  # (node): the log odds that it is plugged into the mixing desk, if the voice is amplified
    voice: Array  # (VOICE_SIZE): an embedding, which is longer the more of the voice was heard


@cache
def load_weights(path: Path = WEIGHTS_FILE) -> Weights:
    with np.load(path) as file:
        return {name: file[name].astype(np.float32) for name in file.files if name != "provenance"}


def judge(weights: Weights, nodes: Array, slots: Array, whole: Array, twins: Array, links: Array) -> Judgement:
    """Of some detections, from their `Features`. Each is looked at alone, and then beside its twins.

    Several sets of `links` may be stacked, which gives as many sets of log odds.
    """
    by_node = _layer(weights, "node2", _layer(weights, "node1", nodes))
    outline = _layer(weights, "outline", *_pooled(by_node, nodes[..., :1]), whole)
    by_node = _layer(weights, "node3", by_node, nodes, outline[:, None])
    by_slot = _layer(weights, "slot2", _layer(weights, "slot1", slots[:, 1:], slots[:, :-1]))
    by_slot = by_slot[:, 1:] + _layer(weights, "slot3", by_slot[:, 1:], by_slot[:, :-1])
    sound = _layer(weights, "sound", *_pooled(by_slot, (slots[:, 2:, :1] + slots[:, 1:-1, :1]) ** 2 / 4 + 0.01))
    alone = _layer(weights, "alone", outline, *_pooled(by_node, nodes[..., :1]), sound)
    beside = _layer(weights, "twin2", _layer(weights, "twin1", alone[twins], alone[:, None], links))
    together = _layer(weights, "speech1", alone, (beside * links[..., :1]).sum(-2))
    ranks = 5 * _linear(weights, "rank", by_node)
    log_odds, voice = 2 * _linear(weights, "speech2", together), _linear(weights, "voice", sound)
    return Judgement(log_odds, ranks[..., 0], ranks[..., 1], ranks[..., 2], voice)


def same_talker(weights: Weights, nodes: Array, whole: Array) -> Array:
    """The log odds that two tracks are one talker's, from their `pair_features`."""
    by_node = _layer(weights, "pair2", _layer(weights, "pair1", nodes))
    place = _layer(weights, "pair3", *_pooled(by_node, nodes[..., :1]), whole)
    return _linear(weights, "pair5", _layer(weights, "pair4", place, whole), whole)[..., 0]


def _linear(weights: Weights, name: str, *inputs: Array) -> Array:
    total = weights[name + ".bias"]
    for each, suffix in zip(inputs, (".0", ".1", ".2", ".3"), strict=False):
        total = total + (each.reshape(-1, each.shape[-1]) @ weights[name + suffix]).reshape(*each.shape[:-1], -1)
    return total


def _layer(weights: Weights, name: str, *inputs: Array) -> Array:
    """With a rectifier. This takes numpy a fraction of the time of `clip`."""
    total = _linear(weights, name, *inputs)
    return (abs(total) + total) * 0.5


def _pooled(members: Array, counts: Array) -> tuple[Array, Array]:
    """A set's weighted mean, and a smooth stand-in for its maximum."""
    squares = members * members
    return (members * counts).sum(-2) / (counts.sum(-2) + 1e-3), ((squares * squares * counts).sum(-2) + 1e-3) ** 0.25
