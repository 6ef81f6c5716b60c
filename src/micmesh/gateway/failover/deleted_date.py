"""Keeps on a gateway's disk how far the room's deletions reach, for a start at which the archive is away.

A tombstone names sound by its date. A gateway that boots with an old date would put new sound under one.
"""

import struct
from collections.abc import Iterable, Mapping

from micmesh.gateway.failover.calendar import deleted_until
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Erase, ErasedSpan
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append
from micmesh.tombstones import Tombstone

_FILE = "deleted-until"
_DATE = struct.Struct(">d")
_NO_TOKEN = -1


class DeletedDate:
    def __init__(self, link: Link, files: Mapping[str, bytes]) -> None:
        self.until: float = max((it for (it,) in _DATE.iter_unpack(files.get(_FILE, b""))), default=0.0)
        self._link = link

    def note(self, tombstones: Iterable[Tombstone | ErasedSpan]) -> None:
        if (until := deleted_until(tombstones)) > self.until:
            self.until = until
            self._link.emit(Append(_FILE, _DATE.pack(until), _NO_TOKEN))

    def receive(self, heard: Heard) -> None:
        """A standby does not look at the archive, but hears the leader's orders."""
        if isinstance(heard.message, Erase) and heard.sender == GATEWAY_ID:
            self.note(heard.message.tombstones)
