"""The room track as the file of an export."""

from pathlib import Path

from micmesh.archive.room_track import TrackReader
from micmesh.archive.segment import TrackFrame
from micmesh.archive.spans import Span
from micmesh.archive.tracks import Track
from micmesh.events import RATE_HZ


class RoomFile:
    """Lays the room track out in time, beside an export's streams."""

    def __init__(self, span: Span, path: Path) -> None:
        self.sound = Track(path)
        self.reader = TrackReader()
        self.microphones: list[tuple[int, int]] = []  # each sample from which it is another node's, with that node
        self._start, self._limit = span.start, round((span.stop - span.start) * RATE_HZ)

    def push(self, stored: TrackFrame) -> None:
        if (frame := self.reader.read(stored)) is None:
            return
        at = self.sound.add(frame, round((frame.captured_at - self._start) * RATE_HZ), self._limit)
        if at < self._limit and (not self.microphones or self.microphones[-1][1] != stored.node):
            self.microphones.append((max(at, 0), stored.node))
