"""Tells the nodes what has been deleted. It repeats the tombstones for ever, so a node that was off hears them too."""

import math

from micmesh.protocol.link import Link
from micmesh.protocol.messages import Erase, ErasedSpan, Topic
from micmesh.protocol.wal import WriteAheadLog
from micmesh.tombstones import Tombstone

_REPEAT_S = 2.0
_A_DATAGRAM = 24


class ErasureBroadcast:
    def __init__(self, link: Link, journal: WriteAheadLog) -> None:
        self._link = link
        self._journal = journal
        self._tombstones: tuple[Tombstone, ...] = ()
        self._queue: list[Tombstone] = []
        self._due_at_s = -math.inf

    def update(self, tombstones: tuple[Tombstone, ...]) -> None:
        if tombstones == self._tombstones:
            return
        known, self._tombstones = set(self._tombstones), tombstones
        self._journal.erase(map(_span, tombstones))
        if new := [it for it in tombstones if it.why == "deleted" and it not in known]:
            self._queue, self._due_at_s = self._queue + new, -math.inf

    def step(self, now_s: float) -> None:
        """The latest go first, since those are what a node may still hold."""
        if now_s >= self._due_at_s and self._tombstones:
            self._queue = self._queue or list(self._tombstones)
            spans = tuple(map(_span, self._queue[-_A_DATAGRAM:]))
            self._link.send(Topic.HEARTBEATS, Erase(spans, now_s))
            self._queue, self._due_at_s = self._queue[:-_A_DATAGRAM], now_s + _REPEAT_S


def _span(tombstone: Tombstone) -> ErasedSpan:
    return ErasedSpan(tombstone.start, tombstone.stop, tombstone.stream)
