"""A gateway's time as the one that leads: choose, announce, publish on the echoes, save."""

from random import Random

from micmesh.archive.log import AppendRequest, LogHead
from micmesh.events import Event
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.streams import Streams
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.replication.replica_set import ReplicaSetManager
from micmesh.gateway.replication.replicator import Replicator
from micmesh.gateway.versions import Entry, Position, Withheld, frame_event
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import DurableAck, MemoryAck


class Term:
    def __init__(self, room: str, senses: GatewayContext, random: Random, tip: LogHead) -> None:
        self._room = room
        self._senses = senses
        self.saver = ArchiveWriter(room, tip)
        self.number = self.saver.checkpoint.term
        self._announcer = Replicator(senses.link, senses.earshot, senses.air, self.number)
        self._roster = ReplicaSetManager(senses, random, self.number, self._announcer.relied_on)
        self._streams = Streams(senses, self._announcer, self.saver)

    @property
    def idle(self) -> bool:
        return not self._streams.tracks and self.saver.idle

    def adopt(self, adoptions: dict[int, tuple[Position, list[Entry]]], keepers: list[int], now_s: float) -> None:
        for keeper in keepers:
            self._roster.enlist(keeper, now_s)
        for stream, (position, entries) in adoptions.items():
            self._streams.open(stream, position, entries, now_s)

    def receive(self, heard: Heard) -> None:
        message = heard.message
        if isinstance(message, MemoryAck | DurableAck) and message.term == self.number and heard.sender in self._roster:
            if isinstance(message, MemoryAck):
                self._announcer.echoed(heard.sender, message, heard.at_s)
            else:
                self._announcer.kept(heard.sender, message, heard.at_s)
                self._roster.reported(heard.sender, message, heard.at_s)

    def publish(self, now_s: float) -> list[Event]:
        entries = [entry for track in self._streams.tracks.values() for entry in track.publishable(now_s)]
        for entry in entries:
            self.saver.add(entry)
        return [frame_event(self._room, entry.choice) for entry in entries]

    def withheld(self) -> Withheld:
        return Withheld(self.number, {stream: it.withheld_from_seq for stream, it in self._streams.tracks.items()})

    def step(self, now_s: float, sound_ends_s: float) -> float:
        if now_s >= self._roster.review_at_s:
            if gone := self._roster.review(now_s, self.saver.unsaved_since(now_s)):
                self._announcer.lose_copies(gone, self.saver.unsaved())
            self._roster.call(now_s, self.saver.release_before)
        # Live announcements go before fetches can take the air, and fresh choices go in this same step.
        self._announcer.step(now_s)
        wake_at_s = self._streams.step(now_s, sound_ends_s)
        return min(wake_at_s, self._announcer.step(now_s), self._roster.review_at_s)

    def offer(self, now_s: float) -> AppendRequest:
        return self.saver.offer(now_s, self._roster.muster, tuple(self._senses.earshot.heard_at_s))
