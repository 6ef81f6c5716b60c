"""The moments after a takeover, which belong to the clients that resume. See journal/twin-cost.md.

A resume takes a dozen turns of the gateway's event loop, and a new leader would do a whole step in each. So once its
first frames are out it does nothing, and asks the archive nothing, until the next frames need it.
"""

import math
from collections.abc import Mapping

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.twin.words import Place
from micmesh.protocol.station import Input

_LONGEST_S = 0.05  # from the takeover
_NEEDED_AGE_S = 0.185  # a frame that has not come by then must be asked for


class HeadStart:
    def __init__(self, now_s: float) -> None:
        self.inputs: list[Input] = []  # that wait for the next step
        self._ends_by_s = now_s + _LONGEST_S

    def end(self) -> None:
        self._ends_by_s = -math.inf

    def ends_at_s(self, places: Mapping[str, Place]) -> float:
        """Returns when the gateway must step again, given how far its streams have been published."""
        captured_at = min((place.position.reached_at + SLOT_S for place in places.values()), default=math.inf)
        return min(self._ends_by_s, captured_at + _NEEDED_AGE_S)
