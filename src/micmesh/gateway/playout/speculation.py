"""Speculative replication: the gateway has the keepers acknowledge a version before it knows that it will choose it.

A gateway in a burst of loss hears neither a head's frame nor an ack, and a burst can outlast the frame's deadline.

- The *reserve* is the reference's own signal, which is on the air some 35 ms before the head's frame. With that
  acknowledged, a gateway that then goes deaf can still publish on time.
- Without one, it names an overdue frame that it has not received. That has usually been lost at the gateway alone, and
  the keepers have it. Requesting it and then replicating it would take two round trips; this overlaps them.

The version with the highest LSN stands, so only the last one sent for a frame may be published on its acks.
"""

from micmesh.gateway.replication.replicator import Replicator
from micmesh.gateway.versions import QUORUM, Entry
from micmesh.protocol.messages import FrameVersion


class SpeculativeVersion:
    """Of a stream's next frame."""

    def __init__(self, replicator: Replicator) -> None:
        self._replicator = replicator
        self._entry: Entry | None = None

    @property
    def is_pending(self) -> bool:
        """Whether a head's frame is named, and the keepers have not said that they lack it too."""
        entry = self._entry
        return entry is not None and not entry.version.degraded and len(entry.missed_by - entry.acked_by) < QUORUM

    @property
    def is_sent(self) -> bool:
        return self._entry is not None

    @property
    def reserve(self) -> FrameVersion | None:
        """A fallback that needs no more acks."""
        entry = self._entry
        return entry.version if entry and entry.version.degraded and entry.has_quorum else None

    def send(self, version: FrameVersion, now_s: float) -> None:
        """A reserve, or a blank with no digest. Stream, slot and epoch name one frame, since a stream has one head."""
        if self._entry is None or (self._entry.version.degraded and not self.reserve):
            self.settle(None)
            self._entry = Entry(version, overheard=version.degraded, speculative=True)
            self._replicator.replicate(self._entry, now_s)

    def settle(self, chosen: Entry | None) -> None:
        """If the version that it named is now chosen, its acks count for that, and so do those yet to come."""
        entry, self._entry = self._entry, None
        if entry is not None:
            self._replicator.withdraw(entry)
            if chosen is not None and _names(entry.version, chosen.version):
                chosen.acked_by = entry.acked_by


def _names(speculative: FrameVersion, chosen: FrameVersion) -> bool:
    return chosen == speculative if speculative.degraded else not chosen.degraded and chosen.epoch == speculative.epoch
