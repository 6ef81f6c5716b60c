"""Sends track snapshots: fresh ones to the heads, and all in turn to every node, for whoever coordinates next.

A successor inherits the streams from the last plan, and each is *orphaned* until it has that stream's snapshot.
If no node has one, nothing says whose stream it was, so it is ended.
"""

from collections.abc import Iterable

from micmesh.dsp.tracking.talker_tracker import TalkerTracker
from micmesh.node.coordinator.membership import Membership
from micmesh.protocol.link import Link
from micmesh.protocol.messages import SnapshotRequest, Topic, TrackSnapshot, inbox_topic

_ORPHANED_S = 3.0
_ASKED_AT_ONCE = 3  # any node may have restarted too, and all answering would jam the channel
_BROADCAST_EVERY_S = 0.25


class Handover:
    def __init__(self, link: Link, tracker: TalkerTracker, snapshots: dict[int, bytes], now_s: float) -> None:
        """`snapshots` is the node's own store of them, by stream."""
        self.orphaned_since_s: dict[int, float] = {}  # by stream
        self._link = link
        self._tracker = tracker
        self._snapshots = snapshots
        self._asked = 0
        self._queue: list[int] = []
        self._broadcast_at_s = now_s

    def adopt(self, slot: int, has_room_time: bool, now_s: float) -> None:
        for stream, since_s in list(self.orphaned_since_s.items()):
            if stream in self._snapshots and has_room_time:
                self._tracker.adopt(stream, self._snapshots[stream], slot)
            elif stream in self._snapshots or now_s - since_s < _ORPHANED_S:
                continue
            del self.orphaned_since_s[stream]

    def ask(self, members: Membership, now_s: float) -> None:
        """A few nodes at each heartbeat, in turn."""
        wanted = tuple(self.orphaned_since_s.keys() - self._snapshots.keys())
        if wanted and (nodes := sorted(members.alive(now_s) - {self._link.me})):
            for _ in nodes[:_ASKED_AT_ONCE]:
                self._asked += 1
                self._link.send(inbox_topic(nodes[self._asked % len(nodes)]), SnapshotRequest(wanted))

    def follow(self, begun: Iterable[int], ended: Iterable[int]) -> None:
        """Takes note of a new plan's streams. A node that is about to be a head needs theirs at once."""
        for stream in ended:
            self._snapshots.pop(stream, None)
        for stream in begun:
            self._send(Topic.SNAPSHOTS, stream)

    def tell_heads(self, streams: Iterable[int]) -> None:
        for stream in streams:
            self._send(Topic.PATHS, stream)

    def broadcast(self, streams: Iterable[int], now_s: float) -> None:
        """The next of them, if it is time."""
        if now_s >= self._broadcast_at_s and (queue := self._queue or list(streams)):
            self._broadcast_at_s, self._queue = now_s + _BROADCAST_EVERY_S, queue[1:]
            self._send(Topic.SNAPSHOTS, queue[0])

    def _send(self, topic: Topic, stream: int) -> None:
        if stream in self._tracker.talkers:
            self._snapshots[stream] = self._tracker.snapshot(stream)  # this node may be a head too
            self._link.send(topic, TrackSnapshot(stream, self._snapshots[stream]))
