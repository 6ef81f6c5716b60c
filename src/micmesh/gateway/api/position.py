"""Exactly what one client is owed. Every query is translated into this, and the feed knows nothing else of it."""

import math
from collections.abc import Mapping, Set
from dataclasses import dataclass

from micmesh.archive.summary import FRAME_S, Extent
from micmesh.events import End, SameTalker
from micmesh.gateway.api.recent import Recent
from micmesh.protocol.timing import DEADLINE_S
from micmesh.terms import term_of


@dataclass(frozen=True, kw_only=True)
class Start:
    """Which streams a client is owed, of those that it does not name."""

    later_terms: range = range(0)  # of the gateways that came after its start: it is owed all their streams
    at: float  # of other gateways, it is owed the streams that went on after this
    ended_at: float  # the same for a stream that has ended; never earlier than `at`
    whole_from: float  # a stream that began after this comes from its first frame, and an older one from `at`
    # History lacks a stream's start until that is rescued, so the client's later frames do not show that it has it.
    rescued_from: float = math.inf  # it is owed a stream that was rescued after this,
    joined_at: float = -math.inf  # unless that was over by then

    def first_owed(self, stream: str, extent: Extent, recent: Recent) -> int | None:
        """Returns the first seq of that stream which the client is owed, or None if it is owed none."""
        published_from = recent.published_from(stream)
        began_at = max(extent.began_at, published_from)
        if term_of(stream) in self.later_terms or self._was_rescued(stream, extent, began_at):
            return 0
        owed_from = self.ended_at if extent.ended else self.at
        if stream not in recent.live and not went_on_after(owed_from, extent, published_from):
            return None
        if began_at > self.whole_from:
            return 0
        return max(round((self.at - extent.began_at) / FRAME_S), 0)

    def _was_rescued(self, stream: str, extent: Extent, began_at: float) -> bool:
        if extent.rescued_at <= self.rescued_from:
            return False
        return max(extent.reached_at, began_at) >= self.joined_at


@dataclass(frozen=True, kw_only=True)
class Position:
    frames: Mapping[str, int]  # by stream, the next seq that the client is owed
    saves: Mapping[str, int]  # by each of those streams, the next `saved`
    epoch: int = -1  # it is owed no plan up to this one
    start: Start
    unsaved_from: float = math.inf  # of other streams, it is owed the `saved` of frames from then on
    told: Set[End | SameTalker] = frozenset()  # it has these, unless they were published after it left
    left_at: float
    read_from: float  # every plan, link and end that it lacks was published after this
    is_final: bool = True  # if not, the archive has yet to be asked, and may show that the client is owed more

    def first_unsaved(self, extent: Extent) -> int | None:
        """Returns the first frame of an unnamed stream whose `saved` the client may lack, or None."""
        if extent.reached_at + FRAME_S < self.unsaved_from:
            return None
        seq = max(math.floor((self.unsaved_from - extent.time_of(0)) / FRAME_S), 0)
        return max(seq - math.ceil(extent.doubt_s(seq) / FRAME_S), 0)


def went_on_after(at: float, extent: Extent, published_from: float) -> bool:
    """Returns whether any of a stream was captured after that time, or may have been published after it."""
    return max(extent.reached_at, published_from + DEADLINE_S) >= at + FRAME_S / 2
