"""Finds the holes in streams whose sound another stream of the same talker has.

Frames that no disk took leave such a hole if a later one survives. The next gateway fetches their sound again.
"""

from collections import defaultdict

from micmesh.archive.summary import FRAME_S
from micmesh.events import Frame, Gap, plan_id_of
from micmesh.orders.spans import Moment, Moments

_JITTER_S = FRAME_S / 2


class Refetched:
    """Give it each stream's frames in order."""

    def __init__(self) -> None:
        self._sounded = defaultdict[str, list[Moment]](list)  # by stream
        self._last: dict[str, Frame] = {}  # likewise
        self._holes: dict[tuple[str, int, int], Moment] = {}  # by stream, first and last seq

    def note(self, frame: Frame) -> None:
        before, self._last[frame.stream] = self._last.get(frame.stream), frame
        if before and frame.seq > before.seq + 1:
            self._holes[frame.stream, before.seq + 1, frame.seq - 1] = before.captured_at + FRAME_S, frame.captured_at
        if frame.lost:
            return
        spans, start = self._sounded[frame.stream], frame.captured_at
        if spans and abs(start - spans[-1][1]) < _JITTER_S:
            start, _ = spans.pop()
        spans.append((start, frame.captured_at + FRAME_S))

    def has(self, gap: Gap) -> bool:
        """Returns False unless the gap lies between two frames, since nothing else dates it surely."""
        if (hole := self._holes.get((gap.stream, gap.first, gap.last))) is None:
            return False
        own = (spans for stream, spans in self._sounded.items() if plan_id_of(stream) == plan_id_of(gap.stream))
        start, stop = hole
        inner = Moments([(start + _JITTER_S / 2, stop - _JITTER_S / 2)])
        return bool(inner) and not inner - Moments((span for spans in own for span in spans), _JITTER_S)
