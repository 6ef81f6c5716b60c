"""Unix time that ignores steps of the host's clock, as the lab's and the gateways' do."""

import time

_offset_s = 0.0


def set_clock() -> None:
    """Call it as the lab starts, and before the clients are forked."""
    global _offset_s
    _offset_s = time.time() - time.monotonic()


def now() -> float:
    return time.monotonic() + _offset_s
