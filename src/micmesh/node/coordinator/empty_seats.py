"""A sender that the coordinator misses may only be cut off, and still be on the air. Its seat stays empty a while."""

from collections.abc import Collection, Sequence

from micmesh.protocol.plan import Group

_EMPTY_FOR_S = 2.0  # by then, nodes that have lost the gateway send only their references
_MANY = 4  # fewer seats can wait for the next regrouping


class EmptySeats:
    def __init__(self) -> None:
        self._missed_at_s: dict[int, float] = {}  # by node
        self._most = 0  # since none was empty

    def __len__(self) -> int:
        return len(self._missed_at_s)

    def update(self, groups: Sequence[Group], alive: Collection[int], now_s: float) -> bool:
        """Returns whether many seats have just become free again."""
        missed_at_s = {node: now_s for group in groups for node in group.nodes} | self._missed_at_s
        seated = {node for group in groups for node in group.nodes}
        self._missed_at_s = {
            node: at_s
            for node, at_s in missed_at_s.items()
            if node not in alive and (node in seated or now_s < at_s + _EMPTY_FOR_S)
        }
        most, self._most = self._most, max(self._most, len(self)) if self._missed_at_s else 0
        return most >= _MANY and not self._missed_at_s
