"""A twin's own stalls. While it has them it would do no better than a leader that has them too."""

import math

from micmesh.gateway.punctuality import FadingWorst

_HARMFUL_S = 0.03  # a takeover has no more than this to spare
_LONGEST_S = 0.4  # a longer stall counts as no more, so that one fault is no habit
_MEMORY_S = 5.0
_MOST_LOST_SHARE = 0.1
_FAILURE_S = 0.25  # so long a stall was a fault, and says nothing of the next
_PATIENCE = 4.0
_MOST_PATIENCE_S = 0.375


class OwnStalls:
    def __init__(self) -> None:
        self._worst = FadingWorst(_FAILURE_S)
        self._lost_s, self._noted_at_s = 0.0, -math.inf

    @property
    def keeps_up(self) -> bool:
        return self._lost_s < _MOST_LOST_SHARE * _MEMORY_S

    @property
    def patience_s(self) -> float:
        """How long a silence of the leader is no worse than what this gateway has lately done itself."""
        return min(_PATIENCE * self._worst.worst_s, _MOST_PATIENCE_S)

    def note(self, overslept_s: float, now_s: float) -> None:
        """Takes how late it was woken. Call it at each step."""
        is_harmful = overslept_s > _HARMFUL_S
        self._worst.note(overslept_s if is_harmful and overslept_s < _FAILURE_S else 0.0, now_s)
        self._lost_s *= math.exp(min(self._noted_at_s - now_s, 0) / _MEMORY_S)
        self._noted_at_s = now_s
        if is_harmful:
            self._lost_s += min(overslept_s, _LONGEST_S)
