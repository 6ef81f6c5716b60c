"""The work of the leading gateway during its term: play out, replicate, publish once acknowledged, and archive."""

from random import Random

from micmesh.archive.log import AppendRequest, LogHead
from micmesh.events import Event
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.streams import Streams
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.replication.replica_set import ReplicaSetManager
from micmesh.gateway.replication.replicator import Replicator
from micmesh.gateway.versions import Entry, Position, frame_event
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import DurableAck, MemoryAck


class Term:
    def __init__(self, room: str, context: GatewayContext, random: Random, log_head: LogHead) -> None:
        self._room = room
        self._context = context
        self.writer = ArchiveWriter(room, log_head)
        self.number = self.writer.checkpoint.term
        self._replicator = Replicator(context.link, context.received, context.budget, self.number)
        self._keepers = ReplicaSetManager(context, random, self.number, self._replicator.relied_on)
        self._streams = Streams(context, self._replicator, self.writer)

    @property
    def idle(self) -> bool:
        return not self._streams.playouts and self.writer.idle

    def adopt(self, adoptions: dict[int, tuple[Position, list[Entry]]], keepers: list[int], now_s: float) -> None:
        for keeper in keepers:
            self._keepers.enlist(keeper, now_s)
        for stream, (position, entries) in adoptions.items():
            self._streams.open(stream, position, entries, now_s)

    def receive(self, heard: Heard) -> None:
        message = heard.message
        if (
            isinstance(message, MemoryAck | DurableAck)
            and message.term == self.number
            and heard.sender in self._keepers
        ):
            if isinstance(message, MemoryAck):
                self._replicator.on_memory_ack(heard.sender, message, heard.at_s)
            else:
                self._replicator.on_durable_ack(heard.sender, message, heard.at_s)
                self._keepers.reported(heard.sender, message, heard.at_s)

    def publish(self, now_s: float) -> list[Event]:
        entries = [entry for playout in self._streams.playouts.values() for entry in playout.publishable(now_s)]
        for entry in entries:
            self.writer.add(entry)
        frames = [frame_event(self._room, entry.version) for entry in entries]
        self._context.voices.published(frames, now_s)
        return [*frames]

    def step(self, now_s: float, sound_ends_s: float) -> float:
        if now_s >= self._keepers.review_at_s:
            if gone := self._keepers.review(now_s, self.writer.unsaved_since(now_s)):
                self._replicator.lose_copies(gone, self.writer.unsaved())
            self._keepers.broadcast(now_s, self.writer.release_before)
        # Live announcements go before fetches can take the air, and fresh versions go in this same step.
        self._replicator.step(now_s)
        wake_at_s = self._streams.step(now_s, sound_ends_s)
        wake_at_s = min(wake_at_s, self._replicator.step(now_s), self._context.voices.step(now_s))
        for stream, earlier in self._context.voices.take_links():
            self.writer.link(stream, earlier)
        return min(wake_at_s, self._keepers.review_at_s)

    def request(self, now_s: float) -> AppendRequest:
        return self.writer.request(now_s, self._keepers.replica_set, tuple(self._context.received.heard_at_s))
