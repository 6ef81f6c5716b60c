"""The room's Unix time as other clocks have kept it. Room time alone proves nothing: any node can be its master.

Each node counts on from the last leader's announcement by its own crystal, which no other node can set.
"""

from micmesh.protocol.link import Heard
from micmesh.protocol.messages import ReplicaSet, TakeoverReply
from micmesh.protocol.plan import GATEWAY_ID

_CONFIRMING = 2  # nodes, since one may lie


class ClockWitnesses:
    def __init__(self) -> None:
        self._behind_s: dict[int, float] = {}  # by node: how far it finds this gateway's clock behind
        self._overheard: tuple[tuple[int, int], float] | None = None  # the same by a leader's newest announcement

    @property
    def are_enough(self) -> bool:
        """Enough nodes have answered to confirm the true time, even if one of them lies."""
        return len(self._behind_s) > _CONFIRMING

    def receive(self, heard: Heard) -> None:
        match heard.message:
            case TakeoverReply(unix_s=float() as unix_s):
                self._behind_s[heard.sender] = unix_s - heard.at_s
            case ReplicaSet() as announcement if heard.sender == GATEWAY_ID:
                if self._overheard is None or announcement.rank > self._overheard[0]:
                    self._overheard = announcement.rank, announcement.progress.at - heard.at_s

    def confirm(self, behind_s: float, within_s: float) -> bool:
        """A standby asks no node until it is needed. Till then it goes by what it has heard from the leader itself."""
        if len(self._behind_s) < _CONFIRMING and self._overheard:
            return abs(self._overheard[1] - behind_s) < within_s
        return sum(abs(it - behind_s) < within_s for it in self._behind_s.values()) >= _CONFIRMING
