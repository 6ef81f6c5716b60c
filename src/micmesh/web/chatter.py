"""How much a client may say after its request: pings, pongs and a close."""

import time

_AT_ONCE_BYTES = 1024
_BYTES_PER_S = 128


class Chatter:
    """A token bucket."""

    def __init__(self) -> None:
        self._left_bytes, self._heard_at_s = float(_AT_ONCE_BYTES), time.monotonic()

    def allows(self, count: int) -> bool:
        earned = ((now_s := time.monotonic()) - self._heard_at_s) * _BYTES_PER_S
        self._left_bytes, self._heard_at_s = min(self._left_bytes + earned, _AT_ONCE_BYTES) - count, now_s
        return self._left_bytes >= 0
