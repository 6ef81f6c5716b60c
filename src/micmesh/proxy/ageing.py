"""A meeting is destroyed by time that has been seen to pass. Dates only withhold it, since all of them may be wrong."""

import math
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from micmesh.proxy.files import read_file, write_through

_SAVE_EVERY_S = 60.0


class Closing(Struct, frozen=True):
    """What each clock said when a meeting closed. A clock is only ever compared with itself."""

    by_proxy: float
    by_servers: float | None = None  # None until servers with clocks of their own have agreed

    @staticmethod
    def at(date: float) -> "Closing":
        """Only the room's clock saw it. If that is ahead, the dates count from now."""
        return Closing(date, date) if date <= time.time() else Closing(time.time())

    @staticmethod
    def noted(dates: tuple[float, float], closed_at: float) -> "Closing":
        """As the register has it. Today's date has no say, since it may be wrong."""
        by_proxy, by_servers = (min(it or closed_at, closed_at) for it in dates)
        return Closing(by_proxy, by_servers) if any(dates) else Closing.at(closed_at)

    @property
    def dates(self) -> tuple[float, float]:
        return max(self.by_proxy, 0.0), max(self.by_servers or 0.0, 0.0)


class Age(NamedTuple):
    sure_s: float  # a proxy has run for so long since the close
    least_s: float  # by the dates
    most_s: float


class Uptime:
    """For how long proxies have run since each meeting closed. A file of any age counts too little, never too much."""

    def __init__(self, path: Path) -> None:
        self._path = path
        seen_s = read_file(path, dict[str, float]) if path.exists() else {}
        self._since_s = {meeting: time.monotonic() - seconds for meeting, seconds in seen_s.items()}
        self._saved_at_s = -math.inf

    def start(self, meeting: str) -> Closing:
        self._since_s[meeting] = time.monotonic()
        return Closing(time.time())

    def seen_s(self, meeting: str) -> float:
        since_s = self._since_s.setdefault(meeting, time.monotonic())
        return time.monotonic() - since_s

    def age(self, meeting: str, closing: Closing, by_servers: float | None) -> Age:
        seen_s, dated_s = self.seen_s(meeting), time.time() - closing.by_proxy
        if by_servers is None or closing.by_servers is None:
            return Age(seen_s, dated_s, dated_s)
        return Age(seen_s, *sorted((dated_s, by_servers - closing.by_servers)))

    async def save_if_due(self, closed: Iterable[str]) -> None:
        """Raises OSError."""
        if time.monotonic() > self._saved_at_s + _SAVE_EVERY_S:
            self._saved_at_s = time.monotonic()
            self._since_s = {meeting: self._since_s.get(meeting, self._saved_at_s) for meeting in closed}
            await write_through(self._path, msgspec.json.encode({it: int(self.seen_s(it)) for it in self._since_s}))
