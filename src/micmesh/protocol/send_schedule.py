"""The send schedule: a loose TDMA that gives each node its own offset into a slot.

The channel is one queue. Signals sent all at once would fill it for a third of the slot, and the last slot's acks and
retransmissions, which have only milliseconds left, would wait behind them. Sent in turn, they take no longer and
leave the queue short. The sketches follow while the heads are filtering, and the rest of the slot is left to the
frames, their acks and the beacons.
"""

from collections.abc import Mapping, Sequence
from functools import lru_cache
from itertools import zip_longest

from micmesh.protocol.plan import Plan
from micmesh.protocol.timing import RTT_S

BATCH_SLOTS = 4  # a node sends its sketches once in this many slots
STARVED_BATCHES = 2  # go together in a starved room, since most of a spare node's work is waking up
USUAL_CODED_BYTES = 320
FALLBACK_NODES = (
    2  # of a group: its reference, and the likely successor. Their signals can always stand in for a frame.
)
_BYTES_A_SECOND = 500_000
_SIGNAL_BYTES = 400  # on the air, with one MAC
_MAC_BYTES = 4
_FULL_ROOM_GROUPS = 8
_SKETCHES_FROM_S, _SKETCHES_FOR_S = 0.023, 0.018
_GOLDEN_RATIO = 0.618034  # its multiples spread evenly, however many of them there are


@lru_cache(maxsize=8)
def by_rank(plan: Plan, depth: int | None = None) -> Sequence[int]:
    """Every group's reference, then every group's second node, and so on: those that most heads need come first.

    `depth` 1 is the references alone. A greater one is that many nodes a group in a full room, and as many in all in
    a room with fewer talkers.
    """
    groups = [group.nodes for group in plan.groups if group.nodes]
    nodes = [node for rank in zip_longest(*groups) for node in rank if node is not None]
    return nodes if depth is None else nodes[: depth * max(len(groups), _FULL_ROOM_GROUPS * (depth > 1))]


@lru_cache(maxsize=8)
def signal_offsets_s(plan: Plan) -> Mapping[int, float]:
    """How long after a slot's end each sender sends its block. A turn is as long as its signal takes at 4 Mbps."""
    turn_s = (_SIGNAL_BYTES + _MAC_BYTES * len(plan.filterers)) / _BYTES_A_SECOND
    return {node: turn * turn_s for turn, node in enumerate(by_rank(plan))}


@lru_cache(maxsize=8)
def group_offsets_s(plan: Plan) -> Mapping[int, float]:
    """With DANSE between groups: when each reference sends its group's fused signal, once its members' have come.

    A reference that filters nothing has no estimate to adapt to, so other heads use its own signal. A mixing desk
    goes round the filter, and fuses nothing either.
    """
    staffed = [group for group in plan.groups if group.nodes and not group.has_desk]
    fusing = [group.reference for group in staffed if group.reference in (group.head, group.standby)]
    first_s = max(signal_offsets_s(plan).values(), default=0) + RTT_S / 2
    turn_s = (_SIGNAL_BYTES + _MAC_BYTES * len(plan.filterers)) / _BYTES_A_SECOND
    return {node: first_s + turn * turn_s for turn, node in enumerate(fusing) if len(plan.filterers) > 1}


def overrun_s(coded: bytes) -> float:
    """By how much a signal outlasts its turn, as a fine one does."""
    return max(len(coded) - USUAL_CODED_BYTES, 0) / _BYTES_A_SECOND


def sketch_offset(node: int) -> tuple[int, float]:
    """In which slot of a batch a node sends its sketches, and how far into that slot."""
    turn, slot = divmod(node, BATCH_SLOTS)
    return slot, _SKETCHES_FROM_S + _SKETCHES_FOR_S * (turn * _GOLDEN_RATIO % 1)
