"""The time by which a room's gateway dates its sound. The proxy keeps a meeting's times by it, and not by its own."""

import time

_LATER_S = 0.001  # than the last known time, so that no guess is taken for that


def is_credible(room_s: float) -> bool:
    """A room's time never goes back, so a stolen gateway's date must leave its successors some to go on with.

    The bound grows faster than a clock that has been set to it.
    """
    return room_s < 2**32 + 2 * time.time()


class RoomClock:
    """It runs on the monotonic clock, so a step of this machine's own time does not move it."""

    def __init__(self, not_before: float = 0.0) -> None:
        self.is_guessed = True  # until a gateway has answered, it tells this machine's time
        self.followed_at = 0.0  # later times are only reckoned, and the gateway's clock may have stepped
        self._offset_s = max(time.time(), not_before + _LATER_S) - time.monotonic()

    def now(self) -> float:
        return time.monotonic() + self._offset_s

    @property
    def ahead_s(self) -> float:
        """Of this machine's time."""
        return self.now() - time.time()

    def follow(self, told: float, asked_at_s: float) -> float:
        """A gateway read its clock since that monotonic time. Returns the least step that agrees with this."""
        least_s, most_s = told - time.monotonic(), told - asked_at_s
        step_s = min(max(self._offset_s, least_s), most_s) - self._offset_s
        self._offset_s, self.is_guessed = self._offset_s + step_s, False
        self.followed_at = self.now()
        return step_s
