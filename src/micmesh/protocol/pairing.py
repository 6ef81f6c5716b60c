"""Two heads that cover for each other: which nodes they are, and which streams each of them emits.

Both filter and guard every stream. So a stream moves between them at no cost, once its new head has learned its talker,
and when one dies the other takes all its streams. A new partner has to learn the room, so neither is replaced idly.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from micmesh.protocol.plan import Group


class Pair(NamedTuple):
    nodes: Sequence[int]  # fewer than two if no more can filter
    leaving: int | None = None  # one of them that only stays to hand its streams over


def serving(groups: Sequence[Group]) -> list[int]:
    """The heads, those with most streams first, and then the standby heads."""
    heads = [head for head, _ in Counter(group.head for group in groups).most_common()]
    return [node for node in dict.fromkeys([*heads, *(group.standby for group in groups)]) if node is not None]


def choose_pair(groups: Sequence[Group], tiers: Mapping[int, int], preferred: Iterable[int], count: int) -> Pair:
    """The fittest of the nodes that have `tiers`. Among equals, those that filter already, and then the `preferred`.

    Where that would replace every head, one stays until a new one has learned the room.
    """
    known = [node for node in dict.fromkeys([*serving(groups), *preferred]) if node in tiers]
    best = sorted(known, key=tiers.__getitem__)[:count]
    heads = [node for node in known if any(group.head == node for group in groups)]
    if count == 2 and heads and {*heads}.isdisjoint(best):
        return Pair([heads[0], best[0]], leaving=heads[0])
    return Pair(best)


def share(groups: Sequence[Group], chosen: Pair, ready: Collection[tuple[int, int]]) -> tuple[Group, ...]:
    """Gives each group a head from the pair. A stream that should move names the other as its standby head."""
    pair, leaving = chosen
    load = Counter(group.head for group in groups if group.nodes)
    warm = [node for node in pair if node in serving(groups)] or pair

    def with_a_head(group: Group) -> Group:
        if not (group.nodes and pair):
            return replace(group, head=None)
        if group.head in pair:
            return group
        head = min(
            pair if group.head is None and leaving is None else warm,
            key=lambda node: (node != group.reference, load[node]),
        )
        load[head] += 1
        return replace(group, head=head)

    def successor(group: Group) -> int | None:
        partner = next((node for node in pair if node != group.head), None)
        if leaving is not None and group.nodes:
            return partner if group.head == leaving else None
        if partner is None or not group.nodes or group.head == group.reference:
            return None
        return partner if partner == group.reference or load[group.head] > load[partner] + 1 else None

    def moved(group: Group) -> Group:
        if (group.stream, head := successor(group)) not in ready:
            return group
        load.update({group.head: -1, head: 1})
        return replace(group, head=head)

    headed = [with_a_head(group) for group in groups]
    settled = [moved(group) for group in headed]
    return tuple(replace(group, standby=successor(group)) for group in settled)
