"""What a plan asks of one head: which streams it filters, and from which nodes."""

from dataclasses import dataclass

from micmesh.protocol.head_inputs import by_need
from micmesh.protocol.messages import group_source
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.send_schedule import group_offsets_s

_NODES = 24  # 16 would cost the filter a sixth less time, and 0.7 dB
_LIGHT_NODES = 10  # about half the cost


@dataclass(frozen=True)
class Assignment:
    emits: tuple[Group, ...] = ()
    standby_for: tuple[Group, ...] = ()  # it filters and guards these too: to take them over, or to cover its partner
    nodes: tuple[int, ...] = ()  # whose signals it needs, most needed first; `group_source` for a fused one

    @property
    def groups(self) -> tuple[Group, ...]:
        return self.emits + self.standby_for


# `danse` saves CPU, and is off since it gains less. `NodeSettings.danse` has the figures, and says when to turn it on.
# See journal/danse-between-groups.md.
def assignment_of(
    me: int, plan: Plan, light: bool = False, danse: bool = False, are_filtered: bool = False
) -> Assignment:
    staffed = [group for group in plan.groups if group.nodes]
    emits = tuple(group for group in staffed if group.head == me)
    standby_for = tuple(group for group in staffed if me in (group.standby, plan.partner_of(group.head)))
    if not emits and not standby_for:
        return Assignment()
    references = {*(group.reference for group in staffed), *(group.room_reference for group in staffed), *plan.pair}
    wanted = by_need(plan, me, are_filtered)
    if danse:
        members = {me, *(node for group in (*emits, *standby_for) for node in group.nodes)}
        wanted = [node for node in wanted if node in members or node in references]
        wanted = [group_source(it) if it in group_offsets_s(plan).keys() - members else it for it in wanted]
    return Assignment(
        emits, standby_for, tuple(wanted[1 : max(_LIGHT_NODES if light else _NODES, 1 + len(references))])
    )
