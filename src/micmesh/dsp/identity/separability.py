"""Whether the room's people can be told apart at all.

With all nodes in one spot, every microphone hears everyone alike. A track then stands for no one person, and the guard
trusts no filter, so each stream would be the whole room under another name.
"""

_KEPT = 0.98  # at each segment: about the last 25 s of speech count
_LOST, _REGAINED = 0.15, 0.05  # shares of the segments that do not sound like their track's holder


class Separability:
    """It takes both signs. People change seats in any room, and a few nodes on a desk can serve those round it."""

    def __init__(self) -> None:
        self.is_lost = False
        self._unlike_share = 0.0

    def hear(self, is_unlike_the_holder: bool) -> None:
        self._unlike_share = _KEPT * self._unlike_share + (1 - _KEPT) * is_unlike_the_holder

    def update(self, are_nodes_together: bool) -> bool:
        """Returns whether `is_lost` has changed."""
        was_lost = self.is_lost
        self.is_lost = are_nodes_together and self._unlike_share > (_REGAINED if was_lost else _LOST)
        return self.is_lost != was_lost

    def assume_lost(self) -> None:
        self.is_lost, self._unlike_share = True, 2 * _LOST
