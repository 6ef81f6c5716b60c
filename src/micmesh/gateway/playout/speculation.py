"""Speculative replication: the gateway replicates a head's frame that it has not received, while it is resent.

An overdue frame has usually been lost at the gateway alone, and the keepers have it. Requesting it and then replicating
it would take two round trips, for which there is seldom time. Speculation overlaps the two.
"""

from micmesh.gateway.replication.replicator import Replicator
from micmesh.gateway.versions import QUORUM, Entry
from micmesh.protocol.messages import FrameVersion


class SpeculativeVersion:
    def __init__(self, replicator: Replicator) -> None:
        self._replicator = replicator
        self._entry: Entry | None = None

    @property
    def is_pending(self) -> bool:
        """Whether it is out, and the keepers have not said that they lack the frame too."""
        return self._entry is not None and len(self._entry.missed_by - self._entry.acked_by) < QUORUM

    def send(self, blank: FrameVersion, now_s: float) -> None:
        """`blank` has no digest. Stream, slot and epoch name one frame, since a plan gives a stream one head."""
        if self._entry is None:
            self._entry = Entry(blank)
            self._replicator.replicate(self._entry, now_s)

    def settle(self, chosen: Entry | None) -> None:
        """If the frame that it named is now chosen, its echoes count for that, and so do those yet to come."""
        entry, self._entry = self._entry, None
        if entry is not None:
            self._replicator.withdraw(entry)
            if chosen is not None and not chosen.version.degraded and chosen.version.epoch == entry.version.epoch:
                chosen.acked_by = entry.acked_by
