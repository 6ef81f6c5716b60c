"""Withholds each frame that was made with a device which may not have been in the room.

The frames are saved like any others, and a person decides. A doubt may come before its frames or after them.
"""

from collections import deque
from collections.abc import Iterable

from micmesh.orders.facts import Withhold
from micmesh.orders.ledger import Ledger
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import take_of
from micmesh.orders.verdict import FRAME_S, TOUCH_S, Verdicts
from micmesh.protocol.timing import SPOOL_S

_REMEMBERED_FRAMES = 8192  # that have sound: a minute of eight talkers
_AHEAD_S = 5.0  # a bridge judges whole segments, and the last may not have ended
_FACT_S = 1.0  # one fact withholds so much of a stream, so that the facts stay few


class UnprovedSound:
    def __init__(self, ledger: Ledger, verdicts: Verdicts) -> None:
        self._ledger = ledger
        self._verdicts = verdicts
        self._doubts: dict[int, Moments] = {}  # by node, on the gateway's clock
        self._withheld: dict[str, Moments] = {}  # by stream
        self._recent = deque[tuple[str, float, tuple[int, ...]]](maxlen=_REMEMBERED_FRAMES)

    def note_doubts(self, node: int, spans: Iterable[Moment], now_s: float) -> None:
        """Takes all the times at which that node's device may have been elsewhere. A node repeats them."""
        known = self._doubts.get(node, Moments())
        kept = [(now_s - SPOOL_S, now_s + _AHEAD_S)]
        news = (Moments(spans) & kept) - known
        if all(stop - start < FRAME_S for start, stop in news):  # room time wanders against this clock
            return
        self._doubts[node] = (known | news) & kept
        self._withheld = {stream: its for stream, its in self._withheld.items() if its & kept}
        for stream, captured_at, nodes in self._recent:
            if node in nodes and news.overlap(captured_at, captured_at + FRAME_S):
                self._judge(stream, captured_at, nodes)

    def note_frame(self, stream: str, captured_at: float, nodes: tuple[int, ...]) -> None:
        """Takes each frame that has sound, with all the nodes that it was made from, before it is served."""
        self._recent.append((stream, captured_at, nodes))
        self._judge(stream, captured_at, nodes)

    def _judge(self, stream: str, captured_at: float, nodes: tuple[int, ...]) -> None:
        if not self._doubts:
            return
        doubts = Moments(span for node in nodes for span in self._doubts.get(node, ()))
        if not doubts.overlap(captured_at + TOUCH_S, captured_at + FRAME_S - TOUCH_S):
            return
        withheld = self._withheld.get(stream, Moments())
        if withheld.overlap(captured_at + TOUCH_S, captured_at + FRAME_S - TOUCH_S):
            return
        spans = doubts & [(captured_at, captured_at + _FACT_S)]
        self._withheld[stream] = withheld | spans
        meeting = self._verdicts.meeting_of(stream, captured_at)
        self._ledger.add(Withhold(meeting, take_of(stream), tuple(spans), "place", only=stream))
