"""Keeps a late sound card's delay on the node's disk, for the rest of the meeting.

Streams go on across a power cut, so a node that came back without its delay would make their sound jump. No stream
outlasts its meeting, and after that the delay is not recalled: the survey may have been wrong, or the card changed.
"""

from collections.abc import Mapping

from micmesh.node.sender.capture_buffer import CaptureBuffer
from micmesh.protocol.link import Link
from micmesh.protocol.station import Append, Remove

_FILE = "card-delay"  # a signed byte of milliseconds, and then the meeting's id
_NO_TOKEN = -1


class CardDelayFile:
    def __init__(self, link: Link, capture: CaptureBuffer, files: Mapping[str, bytes]) -> None:
        self._link = link
        self._capture = capture
        self._stored = files.get(_FILE, b"")

    def before_recording(self, meeting: str | None) -> None:
        """Recalls this meeting's delay if none is known, and stores one that is new."""
        delay_ms, name = self._capture.delay_ms, (meeting or "").encode()
        if delay_ms is None and self._stored and self._stored[1:] == name:
            self._capture.allow_for(int.from_bytes(self._stored[:1], signed=True))
        elif delay_ms and (record := delay_ms.to_bytes(signed=True) + name) != self._stored:
            if self._stored:
                self._link.emit(Remove(_FILE))
            self._link.emit(Append(_FILE, record, _NO_TOKEN))
            self._stored = record
