"""Where a source was the last few times that it was heard, and so whether it is at rest or under way."""

import math
from collections import deque
from itertools import pairwise

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.tdoa import TdoaVector

_HEARINGS = 4
_SWAY_M = 0.1
_SWAY_M_PER_S = 0.16
_MOST_AT_REST_M = 0.2
_SHORTEST_LOOK_S = 0.25  # the two halves of one syllable show no movement
_LEAVING_M = 0.25
_WALKED_M = 0.35


class PositionHistory:
    def __init__(self) -> None:
        self.places = deque[TdoaVector](maxlen=_HEARINGS)
        self._slots = deque[float](maxlen=_HEARINGS)
        self._strayed_m = 0.0
        self.is_walking = False  # it stays so, however long the silence, until it is heard at rest
        self.stirred_slot = -math.inf  # when it was last heard stirring

    def add(self, place: TdoaVector, slot: float) -> None:
        self.places.append(place)
        self._slots.append(slot)
        self._strayed_m = max((place.distance_m(earlier) for earlier in list(self.places)[:-1]), default=0.0)
        if self.is_stirring:
            self.stirred_slot = slot
        if self.has_settled:
            self.is_walking = False
        elif self._strayed_m > _WALKED_M:  # one jump is not a walk: it may have been a mistake
            self.is_walking |= sum(a.distance_m(b) > 0.8 * _SWAY_M for a, b in pairwise(self.places)) > 1

    @property
    def is_stirring(self) -> bool:
        return self._strayed_m > _SWAY_M

    @property
    def is_leaving(self) -> bool:
        return self._strayed_m > _LEAVING_M

    @property
    def is_still(self) -> bool:
        span_s = SLOT_S * (self._slots[-1] - self._slots[0]) if self._slots else 0
        return span_s > _SHORTEST_LOOK_S and self._strayed_m < min(_SWAY_M_PER_S * span_s, _MOST_AT_REST_M)

    @property
    def has_settled(self) -> bool:
        return len(self.places) > 2 and self.is_still
