"""What the oracle must be told if a room has two proxies. `Ledger` knows of only one meeting at a time."""

import math
from collections import defaultdict
from collections.abc import Callable

from tests.life.ledger import Ledger, Order, Sound


class LedgerOfRivals(Ledger):
    """One proxy may still hold a meeting that the other has closed, and no message may have told it.

    What nodes record for it after the next has opened is that meeting's to one operator, and the next one's to the
    other. So an order about either may destroy it, and neither need. A mute or a close is judged as ever.
    """

    def __init__(self, now_s: Callable[[], float]) -> None:
        super().__init__(now_s)
        self.unclosed: set[str] = set()  # no proxy has had these meetings closed
        self._held_until_s = defaultdict[str, float](lambda: -math.inf)  # by meeting: some proxy had it open or muted

    def open(self, meeting: str, at_s: float, retention_s: float, for_s: float) -> Order:
        self.unclosed.add(meeting)
        return super().open(meeting, at_s, retention_s, for_s)

    def see_held(self, meeting: str) -> None:
        self._held_until_s[meeting] = self.now_s()

    def see_closed(self, meeting: str, since_s: float) -> None:
        """Its retention runs from the first close, though the other proxy may go on showing it as open."""
        self.unclosed.remove(meeting)
        expires_s = since_s + self.terms[meeting].retention_s
        self.orders.append(
            Order("its retention", since_s, lambda it: self.now_s() > expires_s and self._may_be_of(meeting, it))
        )

    def _is_of_two(self, sound: Sound) -> bool:
        return sound.heard_for != self.meeting_of(sound) and sound.at_s < self._held_until_s[sound.heard_for]

    def _may_be_of(self, meeting: str, sound: Sound) -> bool:
        return super()._may_be_of(meeting, sound) or (meeting == sound.heard_for and self._is_of_two(sound))

    def _held_so_far(self, meeting: str) -> Callable[[Sound], bool]:
        is_held = super()._held_so_far(meeting)
        return lambda it: is_held(it) and not self._is_of_two(it)
