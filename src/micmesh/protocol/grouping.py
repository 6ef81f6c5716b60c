"""Gives each talker a group of nodes and a head, changing as little as it can.

A filter takes many seconds of speech to learn, so a node keeps its place until another is clearly better, and a head
keeps its stream until its successor has learned the room. When a head dies, a neighbouring group's head stands in:
its filter already knows every talker. Where a pair of nodes runs all the filters, `pairing` appoints the heads.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from micmesh.protocol import fitness, pairing
from micmesh.protocol.plan import Group

SENDERS = 24

_REFERENCE_MARGIN_DB = 1.5
_MEMBER_MARGIN_DB = 3.0
_STREAMS_PER_HEAD = 3
_MOST_HEADS = 12  # standby heads included. Each models every talker, so in a crowd more would only repeat that work.
_UNRANKED_DB = -100.0
_UNSTEADY_DB = 10.0  # off the bid of a node whose clock still slews: no filter can use it, nor any frame be its signal
_RELIEVED_DB = 30.0  # likewise, while processors are short: only a sender can be a head, so others must get a seat
_WAITING_DB = 200.0  # off the bids of a waiting stream, which so takes one node that is nobody's reference


class Limits(NamedTuple):
    """Tightened while processors are short."""

    heads: int | None = None  # so many, 2 or 1, serve all the groups; None is one for each
    senders: int = SENDERS


@dataclass(frozen=True)
class Situation:
    scores_db: Mapping[int, Mapping[int, float]]  # by stream, then node: how well it hears that talker
    usable: Collection[int]  # nodes that are alive and sound
    ready: Collection[tuple[int, int]] = field(default=())  # (stream, standby head) that have learned enough
    unsteady: Collection[int] = ()
    limits: Limits = field(default_factory=Limits)
    relieved: Collection[int] = ()  # they still send, but head a group only if no other node can
    empty_seats: int = 0  # that count among the senders
    handicaps: Mapping[int, int] = field(default_factory=dict)  # see `fitness`. A node without one is not yet known
    lenders: Collection[int] = ()  # not usable, but they may be of a pair

    @cached_property
    def fast(self) -> set[int]:
        """The nodes that could filter."""
        nodes = {*self.usable, *self.lenders}
        if not self.handicaps:
            return nodes
        return {node for node in nodes & self.handicaps.keys() if fitness.can_filter(self.handicaps[node])}


def mend(groups: Sequence[Group], situation: Situation) -> tuple[Group, ...]:
    """Only what cannot wait: a reference and a head for every talker."""
    heads: set[int | None] = {*situation.usable, *situation.lenders}
    if situation.limits.heads and not situation.fast:
        heads = {None}
    broken = any(not it.nodes or it.reference not in situation.usable or it.head not in heads for it in groups)
    return improve(groups, situation) if broken else tuple(groups)


def follow(groups: Sequence[Group], situation: Situation) -> tuple[Group, ...]:
    """Regroups at once if a talker has a clearly better reference. Its head stays, since the talker may move on."""
    if _references(groups, situation).nodes == [[*group.nodes[:1]] for group in groups]:
        return tuple(groups)
    studying = {(group.stream, group.standby) for group in groups}
    return tuple(
        replace(group, standby=None)
        if group.head in group.nodes and (group.stream, group.standby) not in studying
        else group
        for group in improve(groups, situation)
    )


def is_best(node: int, group: Group, scores_db: Mapping[int, float], others: Iterable[int]) -> bool:
    """Whether it is that group's reference, or would oust any of the others."""
    beaten_db = scores_db.get(node, _UNRANKED_DB) - _REFERENCE_MARGIN_DB
    ousts = beaten_db > _UNRANKED_DB and all(scores_db.get(other, _UNRANKED_DB) < beaten_db for other in others)
    return ousts or node in group.nodes[:1]


def count_near(scores_db: Mapping[int, float]) -> int:
    """How many nodes hear a talker nearly as well as the best does."""
    least_db = max(scores_db.values(), default=0) - _MEMBER_MARGIN_DB
    return sum(score_db > least_db for score_db in scores_db.values())


def without_desk(groups: Iterable[Group]) -> tuple[Group, ...]:
    """Nodes and heads are chosen without the desk, so a microphone that changes hands disturbs no filter."""
    return tuple(replace(it, nodes=it.nodes[1:], has_desk=False) if it.has_desk else it for it in groups)


def with_desk(groups: Iterable[Group], desk: int | None, holder: int | None) -> tuple[Group, ...]:
    """Puts the desk first in the group of the track `holder`, unless it is still an ordinary node of some group."""
    groups = tuple(groups)
    if desk is None or any(desk in it.nodes for it in groups):
        return groups
    return tuple(
        replace(it, nodes=(desk, *it.nodes), has_desk=True) if it.track == holder and it.nodes else it for it in groups
    )


def _references(groups: Sequence[Group], situation: Situation) -> "_Seating":
    seats = _Seating(groups, situation)
    seats.fill(1, _REFERENCE_MARGIN_DB, [group.nodes[:1] for group in groups])
    return seats


def improve(groups: Sequence[Group], situation: Situation) -> tuple[Group, ...]:
    """Shares all the senders evenly among the talkers, however few they are: every head filters with all of them."""
    seats = _references(groups, situation)
    if pair := _choose_pair(groups, situation, [node for nodes in seats.nodes for node in nodes]):
        seats.seat_the_pair(pair.nodes)
    else:
        seats.keep_heads()
    senders = 0 if pair and not pair.nodes else situation.limits.senders  # with no head, only references are of use
    for size in range(2, math.ceil(senders / max(sum(not it.is_waiting for it in groups), 1)) + 1):
        seats.fill(size, _MEMBER_MARGIN_DB, [group.nodes[:size] for group in groups])
    staffed = [replace(group, nodes=tuple(nodes)) for group, nodes in zip(groups, seats.nodes, strict=True)]
    filtered = [it for it in staffed if not it.is_waiting]
    headed = pairing.share(filtered, pair, situation.ready) if pair else _appoint_heads(filtered, situation)
    led = {it.stream: it for it in headed}
    # A waiting stream goes to the head that knows best when its place sounds.
    heads = {it.track: it.head for it in led.values()}
    return tuple(led.get(it.stream) or replace(it, head=heads.get(it.place) if it.nodes else None) for it in staffed)


def _choose_pair(groups: Sequence[Group], situation: Situation, references: Sequence[int]) -> pairing.Pair | None:
    """None where each group has a head. A reference is a good choice, since its own signal need not cross the air."""
    if not situation.limits.heads:
        return None
    able = situation.fast.difference(situation.relieved) or situation.fast
    scores = [situation.scores_db.get(group.stream, {}) for group in groups]
    nearest = sorted(able, key=lambda node: (-max((it.get(node, _UNRANKED_DB) for it in scores), default=0), node))
    preferred = [*sorted(situation.lenders), *references, *nearest]
    return pairing.choose_pair(groups, fitness.tiers(situation.handicaps, able), preferred, situation.limits.heads)


class _Seating:
    def __init__(self, groups: Sequence[Group], situation: Situation) -> None:
        self._groups = groups
        self._situation = situation
        self._free = set(situation.usable)
        self.nodes: list[list[int]] = [[] for _ in groups]

    def fill(self, size: int, margin_db: float, incumbents: Sequence[Collection[int]]) -> None:
        """Brings every group up to `size`, best bid first. A bid is relative, so a quiet talker is not outbid."""
        bids, are_seats_few = [], size > 1 and self._situation.limits.senders < SENDERS
        unsteady, relieved = self._situation.unsteady, self._situation.relieved
        for index, group in enumerate(self._groups):
            if group.is_waiting and size > 1:
                continue
            scores_db = self._situation.scores_db.get(group.stream, {})
            best_db = max(scores_db.values(), default=0) + _WAITING_DB * group.is_waiting
            bonuses_db = {
                node: margin_db * (node in incumbents[index])
                + margin_db / 2 * (size > 1 and node in group.nodes)
                - _UNSTEADY_DB * (node in unsteady)
                - _RELIEVED_DB * (are_seats_few and node in relieved)
                for node in (*incumbents[index], *group.nodes, *unsteady, *relieved)
            }
            bids += [
                (best_db - scores_db.get(it, _UNRANKED_DB) - bonuses_db.get(it, 0), index, it) for it in self._free
            ]
        most_seated = self._situation.limits.senders - self._situation.empty_seats
        for _, index, node in sorted(bids):
            if len(self.nodes[index]) < size and node in self._free:
                if size > 1 and len(self._situation.usable) - len(self._free) >= most_seated:
                    return
                self._seat(index, node)

    def keep_heads(self) -> None:
        """A head that is no longer the reference stays in its group until it is relieved."""
        for index, group in enumerate(self._groups):
            relieved = self.nodes[index] and (group.stream, self.nodes[index][0]) in self._situation.ready
            if group.head in self._free and group.head in group.nodes and not relieved:
                self._seat(index, group.head)

    def seat_the_pair(self, pair: Iterable[int]) -> None:
        """Each that can is a sender, however badly it hears: its signal tells its partner that it lives."""
        groups = {index: it for index, it in enumerate(self._groups) if self.nodes[index] and not it.is_waiting}
        for node in pair:
            if groups and node in self._free:
                bids = (
                    (node in it.nodes, self._situation.scores_db.get(it.stream, {}).get(node, _UNRANKED_DB), index)
                    for index, it in groups.items()
                )
                self._seat(max(bids)[-1], node)

    def _seat(self, index: int, node: int) -> None:
        self.nodes[index].append(node)
        self._free.remove(node)


def _appoint_heads(groups: Sequence[Group], situation: Situation) -> tuple[Group, ...]:
    seated = {node for group in groups for node in group.nodes if node not in situation.relieved}
    seated = seated & situation.fast or seated
    serving = Counter(group.head for group in groups if group.head is not None and group.head in seated)
    load = Counter(dict(serving.most_common(_MOST_HEADS)))
    most_streams = max(_STREAMS_PER_HEAD, math.ceil(len(groups) / _MOST_HEADS))
    heads: list[int | None] = []
    for group in groups:
        own = next((node for node in group.nodes if node in seated), None)  # its reference, unless that is relieved
        is_due = group.head is None or (group.stream, own) in situation.ready
        if not group.nodes:
            head = None
        elif len(load) < _MOST_HEADS and is_due and own is not None:
            head = own
            load[head] += 1
        elif group.head in load:
            head = group.head
        else:
            scores_db = situation.scores_db.get(group.stream, {})
            able = [(load[node], -scores_db.get(node, _UNRANKED_DB), node) for node in load]
            idle = sorted(seated - {*load}, key=lambda node: (-scores_db.get(node, _UNRANKED_DB), node))
            last_resort = 0, 0, next(iter(idle), group.reference) if own is None else own
            head = min((bid for bid in able if bid[0] < most_streams), default=last_resort)[-1]
            load[head] += 1
        heads.append(head)
    filterers = {*heads} - {None}
    appointed = []
    for group, head in zip(groups, heads, strict=True):
        studies = group.nodes and group.reference in seated - {head}
        studies = studies and len(filterers | {group.reference}) <= _MOST_HEADS
        appointed.append(replace(group, head=head, standby=group.reference if studies else None))
        filterers |= {group.reference} if studies else set()
    return tuple(appointed)
