"""Whether a room's gateways can account for a time in which the proxy did not hear from them.

Any proxy's order passes through one of them. If one has forgotten its orders, or is away, then another proxy may have
held a meeting in that time, and nothing need show it.
"""

import math
from typing import NamedTuple

from micmesh.web.status import ListeningReport

_PRESENT_S = 3.0  # after its last answer


class _Witness(NamedTuple):
    report: ListeningReport
    answered_at_s: float
    remembers_from_s: float  # it has reported every order that it has met since


class Witnesses:
    """Of one room. Its times are on the monotonic clock."""

    def __init__(self) -> None:
        self.signed_at_s = math.inf  # the last answer of a gateway that had heard the nodes
        self._last: dict[int, _Witness] = {}  # by the gateway's place

    def note(self, place: int, report: ListeningReport, now_s: float) -> None:
        last = self._last.get(place)
        if last and (report.boot == last.report.boot or {*last.report.overheard[-1:]} <= {*report.recalled}):
            self._last[place] = _Witness(report, now_s, last.remembers_from_s)
        else:
            self._last[place] = _Witness(report, now_s, now_s)

    def remember_the_silence(self, gateways: int, now_s: float) -> bool:
        """Whether every one of the room's gateways answers, and remembers all its orders since the last sign."""
        present = (it for it in self._last.values() if now_s < it.answered_at_s + _PRESENT_S)
        return sum(it.remembers_from_s <= self.signed_at_s for it in present) == gateways
