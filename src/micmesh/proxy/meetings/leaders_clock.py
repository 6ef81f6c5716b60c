"""How far the leading gateway's clock can have come, by the last time that this proxy heard it.

A stop's age loses the time for which its proxy is off. Its ceiling on that clock does not, and so can still show that
a meeting was opened after it.
"""

import time
from typing import NamedTuple

from micmesh.orders.facts import Ceiling, Stop, bounded
from micmesh.orders.ledger import DRIFT, IN_STEP_S

_MOST_SLEW = 100e-6  # of a gateway's clock, beyond its crystal's drift


class LeadersClock(NamedTuple):
    term: int
    at: float  # what it told
    asked_at_s: float  # before it told that, on this machine's steady clock
    asked_on: float  # the same by this machine's date

    @staticmethod
    def told(term: int, at: float, asked_at_s: float) -> "LeadersClock":
        return LeadersClock(term, at, asked_at_s, time.time() - (time.monotonic() - asked_at_s))

    def ceiling_of(self, stop: Stop) -> Ceiling:
        """For a stop that has just been given. The date may raise it, since a steady clock halts in a suspension."""
        passed_s = max(time.monotonic() - self.asked_at_s, time.time() - self.asked_on)
        at = self.at + passed_s * (1 + DRIFT + _MOST_SLEW) + IN_STEP_S
        return Ceiling(stop.meeting, stop.id, self.term, bounded(at))
