"""The frames whose `saved` may still be on its way to a client, and which keepers have them now.

A `saved` can wait for seconds: behind a hole, a takeover's link or a slow reader. So its keepers are counted again as
it leaves, and a frame that has lost some meanwhile is copied again first.
"""

from collections import OrderedDict
from collections.abc import Callable, Iterator, Mapping, Set

from micmesh.gateway.versions import COPIES, Unsaved
from micmesh.protocol.timing import REPORT_EVERY_S

_KEPT_S = 75.0  # a little longer than the live API waits for a hole to be filled, or for a slow reader
_VOUCHED_S = 2 * REPORT_EVERY_S


def last_to_vouch(holders: Set[int], reported_at_s: Mapping[int, float]) -> tuple[tuple[int, ...], float]:
    """The two holders that have vouched for their disks last, and when both had."""
    last = sorted(holders, key=lambda it: (-reported_at_s.get(it, 0), it))[:COPIES]
    return tuple(sorted(last)), min((reported_at_s.get(it, 0.0) for it in last), default=0.0)


class LatelySaved:
    def __init__(self, reported_at_s: Mapping[int, float], is_erased: Callable[[Unsaved], bool]) -> None:
        self._reported_at_s = reported_at_s
        self._is_erased = is_erased
        self._frames = OrderedDict[tuple[str, int], tuple[Unsaved, float]]()  # with when each was saved
        self._copying: dict[Unsaved, None] = {}

    def add(self, frame: Unsaved, now_s: float) -> None:
        frame.is_stored = True
        self._frames.setdefault(frame.record.key, (frame, now_s))

    def forget_the_old(self, now_s: float) -> None:
        while self._frames and next(iter(self._frames.values()))[1] < now_s - _KEPT_S:
            self._frames.popitem(last=False)[1][0].is_needless = True
        self._copying = dict.fromkeys(self.copying())

    def lose_copies(self, keepers: Set[int]) -> None:
        """They vouch no more. Their copies are made again only for a client that is yet to be told of them."""
        self._copying = dict.fromkeys(self.copying())
        for frame, _ in self._frames.values():
            frame.synced_by -= keepers
            frame.is_needless = frame not in self._copying

    def copying(self) -> Iterator[Unsaved]:
        return (it for it in self._copying if it.needs_copies)

    def keepers_of(
        self, key: tuple[str, int], copy: Callable[[Unsaved], None], came_at_s: float, now_s: float
    ) -> tuple[int, ...] | None:
        """See `recent.Saving`."""
        if key not in self._frames:
            return None
        frame, saved_at_s = self._frames[key]
        keepers, vouched_at_s = last_to_vouch(frame.synced_by, self._reported_at_s)
        if len(keepers) == COPIES and now_s - vouched_at_s < _VOUCHED_S:
            return keepers
        if saved_at_s < came_at_s or self._is_erased(frame):
            return None
        if len(keepers) < COPIES and frame not in self._copying:
            self._copying[frame], frame.is_needless, frame.overheard = None, False, False
            copy(frame)
        return ()
