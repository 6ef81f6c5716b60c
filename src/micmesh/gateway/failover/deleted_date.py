"""Keeps on a gateway's disk how far the room's deletions reach, for a start at which the archive is away.

A tombstone names sound by its date. A gateway that boots with an old date would put new sound under one.
"""

import math
import struct
from collections.abc import Iterable, Mapping

from micmesh.gateway.failover.calendar import deleted_until
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Erase, ErasedSpan
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append, Synced
from micmesh.tombstones import Tombstone

_FILE = "deleted-until"
_DATE = struct.Struct(">d")
_TOKEN = 0  # which the journal does not use
_RETRY_AFTER_S = 5.0


class DeletedDate:
    def __init__(self, link: Link, files: Mapping[str, bytes]) -> None:
        self.until: float = max((it for (it,) in _DATE.iter_unpack(files.get(_FILE, b""))), default=0.0)
        self._link = link
        self._write_at_s = math.inf

    def note(self, tombstones: Iterable[Tombstone | ErasedSpan]) -> None:
        if (until := deleted_until(tombstones)) > self.until:
            self.until = until
            self._write()

    def synced(self, result: Synced, now_s: float) -> None:
        if result.token == _TOKEN and not result.ok:
            self._write_at_s = now_s + _RETRY_AFTER_S

    def step(self, now_s: float) -> float:
        if now_s >= self._write_at_s:
            self._write()
        return self._write_at_s

    def receive(self, heard: Heard) -> None:
        """A standby does not look at the archive, but hears the leader's orders."""
        if isinstance(heard.message, Erase) and heard.sender == GATEWAY_ID:
            self.note(heard.message.tombstones)

    def _write(self) -> None:
        self._write_at_s = math.inf
        self._link.emit(Append(_FILE, _DATE.pack(self.until), _TOKEN))
