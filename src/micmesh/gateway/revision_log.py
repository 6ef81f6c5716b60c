"""Keeps on a gateway's disk the revisions of the orders that it has met, since one may be another proxy's."""

import struct
from collections.abc import Mapping

from micmesh.protocol.link import Link
from micmesh.protocol.messages.listening import MOST_OVERHEARD
from micmesh.protocol.station import Append, Remove, Synced

_FILE = "revisions"
_REVISION = struct.Struct(">Q")
_TOKEN = 2**62  # which no other file reaches


class RevisionLog:
    def __init__(self, link: Link, files: Mapping[str, bytes]) -> None:
        found = {it for (it,) in _REVISION.iter_unpack(files.get(_FILE, b""))}
        self.recalled = self._written = tuple(sorted(found)[-MOST_OVERHEARD:])
        self._link = link

    def note(self, revisions: tuple[int, ...]) -> None:
        if revisions != self._written:
            news = (it for it in revisions if it not in self._written)
            self._link.emit(Append(_FILE, b"".join(map(_REVISION.pack, news)), _TOKEN))
            self._written = revisions

    def synced(self, result: Synced) -> None:
        """A file with a hole is removed, or the proxy would take it for the whole story."""
        if result.token == _TOKEN and not result.ok:
            self._link.emit(Remove(_FILE))
