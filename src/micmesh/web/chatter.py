"""How much a client may say after its request: pings, pongs and a close."""

import time

_AT_ONCE_BYTES = 1024
_BYTES_PER_S = 128


class Chatter:
    """A token bucket."""

    def __init__(self, at_once_bytes: float = _AT_ONCE_BYTES, bytes_per_s: int = _BYTES_PER_S) -> None:
        self._at_once_bytes, self._bytes_per_s = at_once_bytes, bytes_per_s
        self._left_bytes, self._heard_at_s = float(at_once_bytes), time.monotonic()

    def allows(self, count: int) -> bool:
        earned = ((now_s := time.monotonic()) - self._heard_at_s) * self._bytes_per_s
        self._left_bytes, self._heard_at_s = min(self._left_bytes + earned, self._at_once_bytes) - count, now_s
        return self._left_bytes >= 0
