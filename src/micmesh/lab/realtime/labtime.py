"""The lab's clock, which all processes of a run share, and the stations' own clocks that are made from it."""

import mmap
import time
from pathlib import Path

from micmesh.lab.realtime._devices import TrueClock

_READINGS = 5


class LabTime:
    """Unix time as the run's first machine has it: this host's monotonic clock plus an offset kept in shared memory."""

    def __init__(self, path: Path) -> None:
        self._path = path
        with path.open("r+b") as file:
            self.offset_s = memoryview(mmap.mmap(file.fileno(), 8)).cast("d")

    @staticmethod
    def create(path: Path) -> "LabTime":
        path.write_bytes(bytes(8))
        lab_time = LabTime(path)
        lab_time.adjust(lab_time.host_ahead_s())
        return lab_time

    def unix_s(self) -> float:
        return time.monotonic() + self.offset_s[0]

    def host_ahead_s(self) -> float:
        """By the quickest of several readings, since a busy host may stop this process between its two clocks."""
        readings = [(self.unix_s(), time.time(), self.unix_s()) for _ in range(_READINGS)]
        return min((after_s - before_s, host_s - after_s) for before_s, host_s, after_s in readings)[1]

    def adjust(self, by_s: float) -> None:
        self.offset_s[0] += by_s

    def __reduce__(self) -> tuple[type["LabTime"], tuple[Path]]:
        return LabTime, (self._path,)


class RunTime:
    """True time: seconds from the rooms' sample 0. It never runs backwards, even when the lab's clock is adjusted."""

    def __init__(self, lab: LabTime, started_at: float) -> None:
        self.lab = lab
        self.started_at = started_at
        self.now_s = TrueClock(time.monotonic, lab.offset_s, started_at).now_s

    def __reduce__(self) -> tuple[type["RunTime"], tuple[LabTime, float]]:
        return RunTime, (self.lab, self.started_at)
