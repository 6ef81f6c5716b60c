"""A bridged node tells its bridge whether it is listening, so that its device obeys the very orders that it does."""

import math
import os
import struct
from contextlib import suppress

from micmesh.devices.bridged_sound import host_s

NEWS = struct.Struct("<d?")  # when, by `host_s`, and whether its gate was open then
NEWS_LASTS_S = 3.0
_REPEAT_EVERY_S = 0.5


class GateNews:
    def __init__(self, fileno: int) -> None:
        os.set_blocking(fileno, False)
        self._fileno = fileno
        self._told_at_s, self._was_open = -math.inf, False

    def tell(self, is_open: bool) -> None:
        if (now_s := host_s()) > self._told_at_s + _REPEAT_EVERY_S or is_open != self._was_open:
            with suppress(BlockingIOError, BrokenPipeError):
                os.write(self._fileno, NEWS.pack(now_s, is_open))
                self._told_at_s, self._was_open = now_s, is_open
