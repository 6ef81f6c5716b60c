"""The last stream of each talker, to which their next one is linked unless a meeting has ended between them."""

import math
from collections.abc import Sequence

from micmesh.dsp.purse import Purse
from micmesh.events import plan_id_of
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.stream import StreamPlayout

_FRESH_S = 1.0
_LAST_REMEMBERED = 256


class PastTalkers:
    """All is by plan id."""

    def __init__(self, context: GatewayContext, playouts: Sequence[StreamPlayout]) -> None:
        self.last: dict[int, str] = {}  # the last stream that has ended
        self.covered_until: dict[int, float] = {}  # the Unix time up to which the streams that have ended reach
        self.saved_until: dict[int, tuple[float, str]] = {}  # likewise of predecessors' streams, with the last of them
        self.purses: dict[int, Purse] = {}  # of those last streams, as they ended
        self.of_the_last_meeting: set[int] = set()
        self._context = context
        self._playouts = playouts
        self._opened_at = -math.inf  # the latest meeting, as it last knew
        context.listening.meeting_ended.append(self._forget_talkers)
        context.listening.revised.append(self._forget_earlier_talkers)

    def note_ended(self, playout: StreamPlayout) -> None:
        """One that awaited its talker in vain has no frames, and yet its time is owed to nobody."""
        purse = playout.published.purse
        if not playout.is_unknown:
            last = playout.stream
        elif purse.is_shut and isinstance(playout.earlier, str):
            last = playout.earlier
        else:
            return
        if playout.covers_until >= self.covered_until.get(playout.plan_id, -math.inf):
            self.purses[playout.plan_id] = purse
        self.note_end(last, playout.covers_until)

    def note_end(self, stream: str, at: float) -> None:
        """If the plans name that talker again, the new stream is linked to this one, and the sound since is owed."""
        self.last.pop(plan_id := plan_id_of(stream), None)
        self.last[plan_id] = stream
        self.covered_until[plan_id] = max(self.covered_until.get(plan_id, at), at)
        if len(self.last) > _LAST_REMEMBERED:
            del self.last[oldest := next(iter(self.last))], self.covered_until[oldest]
            self.purses.pop(oldest, None)

    def note_saved(self, stream: str, until: float) -> None:
        """A predecessor ended that stream at a mute. Its talker's next is linked to it, and does not repeat it."""
        self.saved_until[plan_id_of(stream)] = max((until, stream), self.saved_until.get(plan_id_of(stream), (0, "")))

    def forget_talker(self, stream: str) -> None:
        """That stream is of an earlier meeting, so none is linked to it."""
        self.of_the_last_meeting.add(plan_id_of(stream))

    def _forget_talkers(self) -> None:
        """No stream is linked to one of an earlier meeting."""
        self.of_the_last_meeting = {*self.last, *(it.plan_id for it in self._playouts)}
        self.saved_until.clear()
        self.purses.clear()

    def _forget_earlier_talkers(self) -> None:
        """It may have come by their streams after it heard of the close, or never have heard of that."""
        until = self.covered_until | {plan_id: at for plan_id, (at, _) in self.saved_until.items()}
        until |= {it.plan_id: it.published.reached_at for it in self._playouts if not it.is_unknown}
        self.of_the_last_meeting |= {it for it in until if until[it] < self._context.listening.state.opened_at}

    def recall_this_meetings(self) -> None:
        """A gateway that knows only the last unmute takes that for the opening, until it learns the earlier orders."""
        opened_at, before = self._context.listening.state.opened_at, self._opened_at
        if opened_at < before - _FRESH_S:
            self.of_the_last_meeting -= {it for it, until in self.covered_until.items() if until >= opened_at}
        self._opened_at = opened_at
