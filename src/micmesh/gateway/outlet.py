"""Where frames leave the gateway. While only the archive renews the lease, each frame is stored before it leaves.

The archive's last answer says nothing of the next, so its lease alone would let out frames that get no second copy.
A frame's content is fixed before it is stored, and the archive may take any time. So those frames are all degraded.
"""

from collections import defaultdict, deque

from micmesh.events import Event
from micmesh.gateway.versions import Unsaved


class Outlet:
    def __init__(self) -> None:
        self._waiting = defaultdict[str, deque[tuple[Unsaved, list[Event]]]](deque)  # by stream, in order

    def put(self, frame: Unsaved, events: list[Event]) -> None:
        """With the frame's own event, and any link that goes before it."""
        self._waiting[frame.record.stream].append((frame, events))

    def count(self, stream: str) -> int:
        return len(self._waiting.get(stream, ()))

    def take(self, is_kept: bool) -> list[Event]:
        """All if the keepers' lease holds, and otherwise those frames that have other copies."""
        events: list[Event] = []
        for stream, waiting in list(self._waiting.items()):
            while waiting and (is_kept or _has_copies(waiting[0][0])):
                events += waiting.popleft()[1]
            if not waiting:
                del self._waiting[stream]
        return events


def _has_copies(frame: Unsaved) -> bool:
    return frame.is_stored or not frame.needs_copies
