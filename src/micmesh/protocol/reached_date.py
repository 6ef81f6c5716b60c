"""Keeps on a station's disk how far the room's meetings and deletions reach, for a start with the archive away.

A tombstone names sound by its date. A gateway that boots with an old date would put new sound under one.
"""

import math
import struct
from collections.abc import Iterable, Mapping

from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Erase, Listening, ListeningState
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append, Synced

LAST_DATE = 2**32  # in the year 2106
_FILE = "deleted-until"
_DATE = struct.Struct(">d")
_TOKEN = 0  # which no other file uses
_RETRY_AFTER_S = 5.0
_MISSED_FOR_S = 300.0  # a clock that is first seen further beyond a stop may be wrong, and must still be mendable


class ReachedDate:
    def __init__(self, link: Link, files: Mapping[str, bytes]) -> None:
        self.until: float = max((it for (it,) in _DATE.iter_unpack(files.get(_FILE, b""))), default=0.0)
        self._link = link
        self._write_at_s = math.inf
        self._listens_since = self._ahead_s = math.inf  # by the room's clock, and that less the station's own

    def note(self, dates: Iterable[float]) -> None:
        if (until := max((it for it in dates if it < LAST_DATE), default=0.0)) > self.until:
            self.until = until
            self._write()

    def note_order(self, state: ListeningState, unix_s: float, local_s: float) -> None:
        """The pause or the meeting before it may be erased. A room that has not listened may yet mend its date."""
        if abs(unix_s - local_s - self._ahead_s) > _MISSED_FOR_S:
            self._listens_since, self._ahead_s = math.inf, unix_s - local_s
        if state.stop is None and state.start <= unix_s:  # a later start is the proxy's guess
            self._listens_since = min(self._listens_since, unix_s) if state.revision else math.inf
            self.note([state.start])
        elif state.stop is not None and state.start < state.stop and not state.is_guessed:
            since, self._listens_since = min(self._listens_since, unix_s), math.inf
            is_news = self.until < state.stop < unix_s and since < state.stop + _MISSED_FOR_S
            self.note([unix_s if is_news else state.stop])  # what was missed of it is erased up to now

    def synced(self, result: Synced, now_s: float) -> None:
        if result.token == _TOKEN and not result.ok:
            self._write_at_s = now_s + _RETRY_AFTER_S

    def step(self, now_s: float) -> float:
        if now_s >= self._write_at_s:
            self._write()
        return self._write_at_s

    def receive(self, heard: Heard) -> None:
        """Nodes and a standby do not look at the archive, but hear the leader's orders."""
        match heard.message:
            case Erase(tombstones) if heard.sender == GATEWAY_ID:
                self.note(it.stop for it in tombstones if it.stream is None)
            case Listening(state, sent_at) if heard.sender == GATEWAY_ID:
                self.note_order(state, sent_at, heard.at_s)

    def _write(self) -> None:
        self._write_at_s = math.inf
        self._link.emit(Append(_FILE, _DATE.pack(self.until), _TOKEN))
