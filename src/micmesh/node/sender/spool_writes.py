"""Which of the audio spool's frames the disk has yet to confirm, and which it has refused."""

from collections.abc import Iterable

from micmesh.protocol.station import Synced

_FIRST_TOKEN = 2**50  # between those of the frames' log and of the stop file

Segment = tuple[int, int]  # time base, and number


class SpoolWrites:
    def __init__(self) -> None:
        self.refused: dict[Segment, set[int]] = {}  # slots
        self._syncing: dict[int, tuple[Segment, set[int]]] = {}  # by token
        self._token = _FIRST_TOKEN

    @property
    def are_syncing(self) -> bool:
        return bool(self._syncing)

    def unconfirmed(self) -> set[tuple[int, int]]:
        """Returns the time base and the slot of each frame that is not known to be on the disk."""
        writes = [*self.refused.items(), *self._syncing.values()]
        return {(segment[0], slot) for segment, slots in writes for slot in slots}

    def begin(self, segment: Segment, slots: Iterable[int]) -> int:
        """Returns the token for an append of those frames."""
        self._token += 1
        self._syncing[self._token] = segment, set(slots)
        return self._token

    def synced(self, result: Synced) -> bool:
        """Returns whether the append was one of these."""
        if (write := self._syncing.pop(result.token, None)) and not result.ok:
            self.refused.setdefault(write[0], set()).update(write[1])
        return _FIRST_TOKEN < result.token <= self._token

    def forget(self, segment: Segment) -> None:
        self.refused.pop(segment, None)
        self._syncing = {token: write for token, write in self._syncing.items() if write[0] != segment}
