"""Where talkers were while no gateway heard the plans, so that old sound is fetched from the nodes then near them."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

from micmesh.protocol.messages import Lifetime
from micmesh.protocol.plan import EARLIEST_SLOT

_MOST_STAYS = 1024  # from each keeper


class Stays:
    def __init__(self) -> None:
        self._accounts = defaultdict[int, dict[tuple[int, int], Lifetime]](dict)  # by keeper, stream and first slot

    def note(self, keeper: int, stays: Iterable[Lifetime]) -> None:
        account = self._accounts[keeper]
        for stay in stays:
            account[stay.stream, stay.born_slot] = stay
            if len(account) > _MOST_STAYS:
                del account[next(iter(account))]

    def nodes_at(self, stream: int, slot: int) -> Sequence[int]:
        """The talker's best nodes in that slot, if two keepers agree. One alone may have missed plans, or may lie."""
        told = [nodes for account in self._accounts.values() if (nodes := _nodes_at(account.values(), stream, slot))]
        votes = Counter(nodes[0] for nodes in told)
        return max((it for it in told if votes[it[0]] > 1), key=lambda it: votes[it[0]], default=())

    def moved_at(self, stream: int, slot: int) -> int:
        """The slot of the talker's last move up to that one, or the earliest."""
        stays = (it for account in self._accounts.values() for it in account.values() if it.stream == stream)
        return max((it.ended_slot for it in stays if it.ended_slot <= slot), default=EARLIEST_SLOT)


def _nodes_at(stays: Iterable[Lifetime], stream: int, slot: int) -> Sequence[int]:
    return next((it.nodes for it in stays if it.stream == stream and it.born_slot <= slot < it.ended_slot), ())
