"""Whose signals each head filters. Members work that out from the plan too, so that they send only what is of use."""

from collections.abc import Sequence, Set
from functools import lru_cache

from micmesh.protocol.plan import Plan
from micmesh.protocol.send_schedule import by_rank

WIDE_SENDERS = 12  # that a filter uses above 1.6 kHz


def by_need(plan: Plan, head: int, are_filtered: bool = True) -> Sequence[int]:
    """Returns the head, every talker's reference, the head's own group, and then the other groups a rank at a time.

    Where signals `are_filtered`, both heads of a pair take the members by rank alone, so that fewer need a high band.
    """
    staffed = [group for group in plan.groups if group.nodes]
    emits = [group for group in staffed if group.head == head]
    standby_for = [group for group in staffed if head in (group.standby, plan.partner_of(group.head))]
    references = [group.reference for group in (*emits, *standby_for, *staffed)]
    references += [group.room_reference for group in staffed if group.has_desk]
    own = [node for group in staffed if head in group.nodes for node in group.nodes]
    own += [node for group in emits for node in group.nodes[1:2]]
    return list(
        dict.fromkeys([head, *references, *plan.pair, *([] if plan.pair and are_filtered else own), *by_rank(plan)])
    )


@lru_cache(maxsize=64)
def wide_users(plan: Plan, node: int) -> Set[int]:
    """Returns the heads whose streams use a node's high band, in their own filter or in one that stands by for it."""
    filters = {head for head in (*plan.filterers, *plan.pair) if node in _wide_senders(plan, head)}
    return {
        group.head
        for group in plan.groups
        if group.head is not None and not filters.isdisjoint((group.head, group.standby, plan.partner_of(group.head)))
    }


@lru_cache(maxsize=32)
def _wide_senders(plan: Plan, head: int) -> Sequence[int]:
    """A mixing desk goes round the filter."""
    return [node for node in by_need(plan, head) if node in plan.senders and node != plan.feed[0]][:WIDE_SENDERS]
