"""The lab's clock, which all processes of a run share, and the stations' own clocks that are made from it."""

import math
import mmap
import time
from pathlib import Path

from micmesh.lab.emulation.equipment import ClockModel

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
        self._latest_s = -math.inf

    def now_s(self) -> float:
        if (now_s := time.monotonic() + self.lab.offset_s[0] - self.started_at) > self._latest_s:
            self._latest_s = now_s
        return self._latest_s


class Tangent:
    """A piecewise linear copy of a clock model. It errs by nanoseconds over a second, and costs far less."""

    def __init__(self, clock_model: ClockModel) -> None:
        self._clock_model = clock_model
        self._touch(0.0)

    def local_s(self, true_s: float) -> float:
        if not -1 < true_s - self._true_s < 1:
            self._touch(true_s)
        return self._local_s + self._rate * (true_s - self._true_s)

    def true_s(self, local_s: float) -> float:
        return self._true_s + (local_s - self._local_s) / self._rate

    def _touch(self, true_s: float) -> None:
        self._true_s, self._local_s = true_s, self._clock_model.local_s(true_s)
        self._rate = self._clock_model.local_s(true_s + 1) - self._local_s


class StationClock:
    def __init__(self, run_time: RunTime, clock_model: ClockModel) -> None:
        self._run_time = run_time
        self._clock_model = clock_model

    def now_s(self) -> float:
        return self._clock_model.local_s(self._run_time.now_s())
