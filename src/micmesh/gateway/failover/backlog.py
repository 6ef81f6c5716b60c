"""What a gateway that leads without the archive owes it: the frames that predecessors published but never saved.

Once the log is claimed, they are fetched from the keepers with the air that live streams leave.
"""

import math

from micmesh.gateway.failover.claim import Claim
from micmesh.gateway.failover.log_recovery import LogRecovery, newest, unarchived
from micmesh.gateway.replication.checkpoint import Checkpoint

GIVE_UP_ON_KEEPERS_S = 20.0


class Backlog:
    def __init__(self, claim: Claim, recovery: LogRecovery) -> None:
        self.claim = claim
        self.recovery = recovery
        self._began_s = math.inf

    def step(self, now_s: float) -> float:
        if self.claim.head is None:
            return math.inf
        if self._began_s == math.inf:
            self._began_s, checkpoint = now_s, Checkpoint.at(self.claim.head)
            self.recovery.replica_set = newest(self.recovery.replica_set, checkpoint.replica_set)
            self.recovery.begin(unarchived(self.claim.term, checkpoint))
        return self.recovery.step(now_s)

    def is_recovered(self, now_s: float) -> bool:
        if self._began_s == math.inf:
            return False
        return self.recovery.has_quorum or self.recovery.has_waited(GIVE_UP_ON_KEEPERS_S, now_s)
