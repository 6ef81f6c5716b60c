"""What the oracle must be told if a room has two proxies, and so can have two meetings at once."""

import math
from collections import defaultdict
from collections.abc import Callable

from tests.life.ledger import Ledger, Sound


class LedgerOfRivals(Ledger):
    """One proxy may still hold a meeting after another has opened the next, and no message may have told it.

    What nodes record for the first meanwhile is that meeting's to one operator, and the next one's to the other. So an
    order about either may destroy it, and neither need. A mute or a close is judged as ever.
    """

    def __init__(self, now_s: Callable[[], float]) -> None:
        super().__init__(now_s)
        self.held_until_s = defaultdict[str, float](lambda: -math.inf)  # by meeting: some proxy had it not yet closed

    def _is_of_two(self, sound: Sound) -> bool:
        return sound.heard_for != self.meeting_of(sound) and sound.at_s < self.held_until_s[sound.heard_for]

    def _may_be_of(self, meeting: str, sound: Sound) -> bool:
        return super()._may_be_of(meeting, sound) or (meeting == sound.heard_for and self._is_of_two(sound))

    def _held_so_far(self, meeting: str) -> Callable[[Sound], bool]:
        is_held = super()._held_so_far(meeting)
        return lambda it: is_held(it) and not self._is_of_two(it)
