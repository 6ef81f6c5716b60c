"""Whether a leader that never falls silent has made frames late for seconds, and how late both gateways are woken.

A busy host takes its share in stalls that are too brief to miss a beat, or takes it from the event loop alone.
"""

import math

from micmesh.events import Frame
from micmesh.gateway.twin.words import Report
from micmesh.protocol.timing import EMIT_BY_S

_MEMORY_S = 3.0
_LONGEST_OVERSLEEP_S = 0.1  # a longer one counts as no more, so that a single fault soon fades
_OVER_S = 2.5  # after the last late frame
_BACKLOG_AGE_S = 1.5  # an older frame was fetched afterwards, and would be late at any gateway


class Lateness:
    """Moving averages over the last seconds."""

    def __init__(self) -> None:
        self.leaders_oversleep_s = self.own_oversleep_s = 0.0
        self._frames = self._late_frames = 0.0
        self._late_at = -math.inf
        self._at: float | None = None  # the leader's last report

    @property
    def late_share(self) -> float:
        """Returns the share of the leader's frames that were late, or 0 if that is over."""
        if self._at is None or self._at > self._late_at + _OVER_S:
            return 0.0
        return self._late_frames / max(self._frames, 1.0)

    def take(self, report: Report, own_oversleep_s: float) -> None:
        """Both oversleeps are the second longest of the last seconds, as `Starvation` has them."""
        kept = math.exp(min(self._at - report.at, 0.0) / _MEMORY_S) if self._at is not None else 1.0
        self._at = report.at
        self.leaders_oversleep_s = _moved(self.leaders_oversleep_s, report.oversleep_s, kept)
        self.own_oversleep_s = _moved(self.own_oversleep_s, own_oversleep_s, kept)
        ages_s = [event.emitted_at - event.captured_at for event in report.events if type(event) is Frame]
        self._frames = kept * self._frames + sum(age_s < _BACKLOG_AGE_S for age_s in ages_s)
        late = sum(EMIT_BY_S < age_s < _BACKLOG_AGE_S for age_s in ages_s)
        self._late_frames = kept * self._late_frames + late
        if late:
            self._late_at = report.at


def _moved(average_s: float, oversleep_s: float, kept: float) -> float:
    return kept * average_s + (1 - kept) * min(oversleep_s, _LONGEST_OVERSLEEP_S)
