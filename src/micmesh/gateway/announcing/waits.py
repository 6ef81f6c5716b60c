"""Says what waits for an announcement to be heard, and so how much of a hurry the next one is in."""

import math

from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover.closed_streams import ClosedStreams
from micmesh.gateway.failover.lease import Lease
from micmesh.gateway.playout.streams import Streams
from micmesh.gateway.publisher import Publisher
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.protocol.messages import ReplicaSet
from micmesh.protocol.timing import LEASE_FRAMES

_SHARING_STREAMS = 3


class LeaseWaits:
    """`last` is always the leader's last announcement."""

    def __init__(
        self,
        context: GatewayContext,
        lease: Lease,
        streams: Streams,
        closed: ClosedStreams,
        writer: ArchiveWriter,
        publisher: Publisher,
    ) -> None:
        self._context = context
        self._lease = lease
        self._streams = streams
        self._closed = closed
        self._writer = writer
        self._publisher = publisher

    def is_waiting(self, now_s: float) -> bool:
        """Returns whether anything waits, or soon will, for an announcement to be heard."""
        ready = (playout for playout in self._streams.playouts if playout.chosen)
        return self._closed.has_news or any(self._lease.runs_short(it.stream, it.published.seq, now_s) for it in ready)

    def is_held_up_in_a_jam(self, now_s: float) -> bool:
        """A frame waits for the lease, and the archive would answer far sooner than keepers can through the queue.

        So does the next frame of a stream that has used up its window. If that is a head's, a short wait makes it
        overdue, and its fallback must then be fetched through the queue.
        """
        if not (self._context.budget.rtt.is_congested and self._lease.may_use_archive and self._writer.is_answering):
            return False
        playouts = (it for it in self._streams.playouts if (it.chosen or it.is_announced) and it.stop_slot is None)
        return any(not self._lease.permits(it.stream, it.published.seq, now_s) for it in playouts)

    def needs_keepers(self, last: ReplicaSet, now_s: float) -> bool:
        """Returns whether keepers must hear an announcement, though no frame waits for that."""
        lease = self._lease
        return lease.nears_the_archive(now_s) or (last.may_use_archive and not lease.may_use_archive)

    def can_move_a_full_window(self, last: ReplicaSet, now_s: float) -> bool:
        """A stream that is catching up goes as fast as its frontier is announced."""
        announced = {frontier.stream: frontier.seq for frontier in last.progress.frontiers}
        full = (
            it for it in self._streams.playouts if it.published.seq >= announced.get(it.stream, math.inf) + LEASE_FRAMES
        )
        return any(self._publisher.frontier(it, now_s).seq > announced[it.stream] + LEASE_FRAMES // 2 for it in full)

    def only_the_past_waits(self, now_s: float) -> bool:
        """And in so many streams that they use the spare air, though they share few announcements."""
        past = [playout for playout in self._streams.playouts if playout.is_far_from_its_end]
        if len(past) < _SHARING_STREAMS or self._closed.has_news:
            return False
        others = (playout for playout in self._streams.playouts if playout.chosen and playout not in past)
        return not any(self._lease.runs_short(it.stream, it.published.seq, now_s) for it in others)
