"""A meeting expires by time that has been seen to pass, and never by a date, since a machine may boot with any."""

import math
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from micmesh.proxy.files import read_file, write_through

_SAVE_EVERY_S = 60.0


class Closing(Struct, frozen=True):
    """What each clock said when a meeting closed. A clock is only ever compared with itself."""

    uptime_s: float
    by_proxy: float
    by_servers: float | None = None  # None until servers with clocks of their own have agreed


class Age(NamedTuple):
    sure_s: float  # the proxy has run for so long since the close, or two machines' clocks agree on it
    least_s: float  # by the dates
    most_s: float


class Uptime:
    """For how long proxies have run with this folder. It counts too little after a crash, and never too much."""

    def __init__(self, path: Path, at_least_s: float) -> None:
        self._path = path
        self._offset_s = max(read_file(path, float) if path.exists() else 0.0, at_least_s) - time.monotonic()
        self._saved_s = -math.inf

    def now_s(self) -> float:
        return time.monotonic() + self._offset_s

    def closing(self) -> Closing:
        return Closing(self.now_s(), time.time())

    def age(self, closing: Closing, by_servers: float | None) -> Age:
        seen_s, dated_s = self.now_s() - closing.uptime_s, time.time() - closing.by_proxy
        if by_servers is None or closing.by_servers is None:
            return Age(seen_s, dated_s, dated_s)
        least_s, most_s = sorted((dated_s, by_servers - closing.by_servers))
        return Age(max(seen_s, least_s), least_s, most_s)

    async def save_if_due(self) -> None:
        """Raises OSError."""
        if self.now_s() > self._saved_s + _SAVE_EVERY_S:
            self._saved_s = self.now_s()
            await write_through(self._path, msgspec.json.encode(self._saved_s))
