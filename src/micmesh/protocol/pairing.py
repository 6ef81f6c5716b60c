"""Two heads that cover for each other: which nodes they are, and which streams each of them emits.

Both filter and guard every stream. So a stream moves between them at no cost, once its new head has learned its talker,
and when one dies the other takes all its streams. A new partner has to learn the room, so neither is replaced idly.
"""

from collections import Counter
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from micmesh.protocol.plan import Group


def serving(groups: Sequence[Group]) -> list[int]:
    """The heads, those with most streams first, and then the standby heads."""
    heads = [head for head, _ in Counter(group.head for group in groups).most_common()]
    return [node for node in dict.fromkeys([*heads, *(group.standby for group in groups)]) if node is not None]


def choose_pair(groups: Sequence[Group], able: Collection[int]) -> list[int]:
    """Nodes that filter already come first, and then references, whose own signals need not cross the air."""
    references = [group.reference for group in groups if group.nodes]
    ranked = dict.fromkeys([*serving(groups), *references, *(node for group in groups for node in group.nodes)])
    return [node for node in ranked if node in able][:2] or references[:2]


def share(groups: Sequence[Group], pair: Sequence[int], ready: Collection[tuple[int, int]]) -> tuple[Group, ...]:
    """Gives each group a head from the pair. A stream that should move names the other as its standby head."""
    load = Counter(group.head for group in groups if group.nodes)
    warm = [node for node in pair if node in serving(groups)] or pair

    def with_a_head(group: Group) -> Group:
        if not group.nodes or group.head in pair:
            return group if group.nodes else replace(group, head=None)
        head = min(pair if group.head is None else warm, key=lambda node: (node != group.reference, load[node]))
        load[head] += 1
        return replace(group, head=head)

    def successor(group: Group) -> int | None:
        partner = next((node for node in pair if node != group.head), None)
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
