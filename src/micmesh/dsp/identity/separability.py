"""Whether the room's people can be told apart at all.

With all nodes in one spot, every microphone hears everyone alike. The tracks then stand for no one person, and the
guard trusts no filter, so each stream would be the whole room under another name.
"""

from micmesh.dsp.identity.segments import Segment

_KEPT = 0.975  # at each segment: about the last 20 s of speech count
_LOST, _REGAINED = 0.15, 0.05  # of the streams' energy, the share that is bare crosstalk


class Separability:
    """It takes both signs. A hard room has crosstalk too, and a few nodes on a desk can serve the people round it."""

    def __init__(self) -> None:
        self.is_lost = False
        self._crosstalk = 0.0

    def hear(self, segment: Segment) -> None:
        self._crosstalk = _KEPT * self._crosstalk + (1 - _KEPT) * segment.crosstalk

    def update(self, are_nodes_together: bool) -> bool:
        """Returns whether `is_lost` has changed."""
        was_lost, self.is_lost = (
            self.is_lost,
            are_nodes_together and self._crosstalk > (_REGAINED if self.is_lost else _LOST),
        )
        return self.is_lost != was_lost

    def assume_lost(self) -> None:
        self.is_lost, self._crosstalk = True, 2 * _LOST
