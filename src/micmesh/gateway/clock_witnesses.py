"""The room's Unix time as other clocks have kept it. Room time alone proves nothing: any node can be its master.

Each node counts on from the last leader's announcement by its own crystal, which no other node can set.
"""

from micmesh.protocol.dating import Dating
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import ReplicaSet, TakeoverReply
from micmesh.protocol.plan import GATEWAY_ID

_CONFIRMING = 2  # nodes at the least, since one may lie
_ALIKE_S = 0.3


class ClockWitnesses:
    def __init__(self, link: Link) -> None:
        self._dating = Dating(link)
        self._least_behind_s: dict[int, float] = {}  # by node that has rebooted: as the dates on its disk show
        self._behind_s: dict[int, float] = {}  # by node: how far it finds this gateway's clock behind
        self._overheard_s: float | None = None  # the same by the last announcement that was no recording

    @property
    def has_overheard(self) -> bool:
        return self._overheard_s is not None

    def are_enough(self, nodes: int) -> bool:
        """Most of a room of so many nodes agree, so that no further answer could outvote them."""
        agreeing = max((self._near(it, _ALIKE_S) for it in self._behind_s.values()), default=0)
        return agreeing >= _CONFIRMING and 2 * agreeing > nodes

    @property
    def least_behind_s(self) -> float:
        """How far this gateway's clock must be behind, as most of the nodes that answer show."""
        told = sorted(((dict.fromkeys(self._behind_s, 0.0)) | self._least_behind_s).values())
        return told[(len(told) - 1) // 2] if len(told) >= _CONFIRMING else 0.0

    def forget(self) -> None:
        """The gateway's clock may have changed since they spoke."""
        self._behind_s, self._least_behind_s, self._overheard_s = {}, {}, None

    def receive(self, heard: Heard) -> None:
        self._dating.receive(heard)
        match heard.message:
            case TakeoverReply(unix_s=float() as unix_s):
                self._behind_s[heard.sender] = unix_s - heard.at_s
            case TakeoverReply(earliest_s=earliest_s):
                self._least_behind_s[heard.sender] = max((earliest_s or 0) - heard.at_s, 0)
            case ReplicaSet() as announcement if heard.sender == GATEWAY_ID:
                if self._dating.is_fresh(announcement, heard.at_s):
                    self._overheard_s = announcement.progress.at - heard.at_s

    def confirm(self, behind_s: float, within_s: float) -> bool:
        """Most of the nodes that tell a time must. A standby that has asked none goes by the leader's own word."""
        if len(self._behind_s) < _CONFIRMING and self._overheard_s is not None:
            return abs(self._overheard_s - behind_s) < within_s
        agreeing = self._near(behind_s, within_s)
        return agreeing >= _CONFIRMING and 2 * agreeing > len(self._behind_s)

    def _near(self, behind_s: float, within_s: float) -> int:
        return sum(abs(it - behind_s) < within_s for it in self._behind_s.values())
