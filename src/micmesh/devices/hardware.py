"""What a node finds out about its own machine: its speed, its link and its power. `protocol.fitness` ranks by them."""

import logging
import os
import socket
import time
import zlib
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import asdict

from micmesh.devices.battery import is_on_battery
from micmesh.devices.multicast import FIRST_GROUP
from micmesh.devices.network import is_all_here, is_wifi, routed_interface
from micmesh.protocol.fitness import Hardware, Standing
from micmesh.protocol.messages.groups import MACHINES

# For nodes that share a machine with their gateway: a late head costs a degraded frame, but a late gateway a late one.
NODE_NICENESS = 4

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_TIMES = Path("/proc/stat")
_GROUPS, _OWN_GROUPS = Path("/sys/fs/cgroup"), Path("/proc/self/cgroup")
_IDLE, _WAITING_FOR_IO, _STOLEN = 4, 5, 8  # columns of `_TIMES`
_LOAD_EVERY_S = 1.5
_LEAST_LOAD = 0.01
_REFERENCE_S = 0.00045  # for `_sample_of_work`, on one core of an AMD EPYC of the Zen 5 generation
_TRIES = 5
_READINGS, _READ_EVERY_S = 6, 10.0
_CLEAR_CHANGE = 1.5
_log = logging.getLogger(__name__)


class ProcessorTimes(NamedTuple):
    """Means over some processors, since the machine booted."""

    at_s: float  # on the monotonic clock
    idle_s: float
    stolen_s: float  # by the host of a virtual machine


def measure_slowness() -> float:
    """In CPU time, and the best of several tries, so that other programs do not count."""
    spent_s = []
    for _ in range(_TRIES):
        began_s = time.thread_time()
        _sample_of_work()
        spent_s.append(time.thread_time() - began_s)
    return min(spent_s) / _REFERENCE_S


def _sample_of_work() -> None:
    """Like a head's slot, it is half interpreted and half products of small matrices."""
    counts: dict[int, int] = {}
    for number in range(2500):
        counts[number % 64] = counts.get(number % 61, 0) + 1
    matrix = np.ones((64, 64), np.float32)
    for _ in range(20):
        np.matmul(matrix, matrix)


def machine_number() -> int:
    """Containers on one machine have the same, and boards that were cloned from one image do not."""
    name = socket.gethostname()
    with suppress(OSError):
        name = _BOOT_ID.read_text()
    return 1 + zlib.crc32(name.encode()) % MACHINES


def watch_the_load(standing: Callable[[], Standing]) -> None:
    """Keeps `machine_load` up to date, for the processors that this program may use. It never returns."""
    times, throttles = read_times(), _count_throttles()
    while True:
        time.sleep(_LOAD_EVERY_S)
        times_then, times = times, read_times()
        throttles_then, throttles = throttles, _count_throttles()
        standing().machine_load = 1.0 if throttles > throttles_then else load_between(times_then, times)


def load_between(before: ProcessorTimes, after: ProcessorTimes) -> float:
    """Returns the share that programs used of the time that the machine's host left it. It is never 0, or unknown.

    A machine with no idle time is full, however much of the rest was stolen.
    """
    left_s = (after.at_s - before.at_s) - (after.stolen_s - before.stolen_s)
    if left_s <= 0:
        return 1.0
    return max(1 - (after.idle_s - before.idle_s) / left_s, _LEAST_LOAD)


def _count_throttles() -> int:
    """How often this program's control group has used up its quota. Its processors are then idle, and of no use."""
    count = 0
    with suppress(OSError):
        for _, controllers, group in (line.split(":", 2) for line in _OWN_GROUPS.read_text().splitlines()):
            if not controllers or "cpu" in controllers.split(","):
                folders = Path(group), *Path(group).parents
                count += sum(_throttles_of(_GROUPS / controllers / it.relative_to("/")) for it in folders)
    return count


def _throttles_of(group: Path) -> int:
    with suppress(OSError):
        return int(dict(map(str.split, (group / "cpu.stat").read_text().splitlines())).get("nr_throttled", 0))
    return 0


def read_times() -> ProcessorTimes:
    """Returns the kernel's counts for the processors that this program may use."""
    names = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, _TIMES.read_text().splitlines()) if row and row[0] in names]
    tick_s = 1 / os.sysconf("SC_CLK_TCK") / len(names)
    idle_ticks = sum(int(row[_IDLE]) + int(row[_WAITING_FOR_IO]) for row in rows)
    stolen_ticks = sum(int(row[_STOLEN]) for row in rows)
    return ProcessorTimes(time.monotonic(), idle_ticks * tick_s, stolen_ticks * tick_s)


class HardwareGauge:
    def __init__(self, interface: str | None, has_microphone: bool) -> None:
        self._interface = interface
        self._has_microphone = has_microphone
        self._machine = machine_number()
        self._readings = deque([measure_slowness()], maxlen=_READINGS)
        self._slowness = self._readings[0]
        self.hardware = self.read()
        self.standing = Standing()  # of the node that is running, which `watch` keeps up to date

    def watch(self) -> None:
        """A cable may be pulled, and a board that grows hot slows down. It never returns."""
        logged = None
        while True:
            if self.hardware != logged:
                _log.info("hardware", extra={**asdict(logged := self.hardware), "handicap": logged.handicap})
            time.sleep(_READ_EVERY_S)
            self.standing.hardware = self.hardware = self.read()

    def read(self) -> Hardware:
        self._readings.append(measure_slowness())
        if not self._slowness / _CLEAR_CHANGE < (best := min(self._readings)) < self._slowness * _CLEAR_CHANGE:
            self._slowness = best
        name = self._interface or routed_interface(FIRST_GROUP)
        on_wifi = name is not None and is_wifi(name) and not is_all_here()
        return Hardware(self._slowness, on_wifi, is_on_battery(), self._machine, self._has_microphone)
