"""What a plan asks of one head: which streams it filters, and from which nodes."""

from dataclasses import dataclass

from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.send_schedule import by_rank

_NODES = 24  # 16 would cost the filter a sixth less time, and 0.7 dB
_LIGHT_NODES = 10  # about half the cost


@dataclass(frozen=True)
class Assignment:
    emits: tuple[Group, ...] = ()
    standby_for: tuple[Group, ...] = ()
    nodes: tuple[int, ...] = ()  # whose signals it needs, most needed first

    @property
    def groups(self) -> tuple[Group, ...]:
        return self.emits + self.standby_for


def assignment_of(me: int, plan: Plan, light: bool = False) -> Assignment:
    staffed = [group for group in plan.groups if group.nodes]
    emits = tuple(group for group in staffed if group.head == me)
    standby_for = tuple(group for group in staffed if group.standby == me)
    if not emits and not standby_for:
        return Assignment()
    # Every talker's reference, then this node's own group, then the other groups a rank at a time.
    references = [group.reference for group in (*emits, *standby_for, *staffed)]
    own = [node for group in staffed if me in group.nodes for node in group.nodes]
    own += [node for group in emits for node in group.nodes[1:2]]
    wanted = list(dict.fromkeys([me, *references, *own, *by_rank(plan)]))
    return Assignment(emits, standby_for, tuple(wanted[1 : max(_LIGHT_NODES if light else _NODES, 1 + len(staffed))]))
