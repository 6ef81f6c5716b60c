"""A disk in memory, as treacherous as a real one: it is slow, tears unsynced writes, rots and fills up."""

import math
from collections import deque
from collections.abc import Callable
from random import Random

from micmesh.lab.emulation.faults import OLD_DISK_S, DiskFate
from micmesh.lab.emulation.timeline import Timeline
from micmesh.orders.ledger import Document
from micmesh.protocol.station import Append, Remove

_Files = dict[str, bytearray]


class VirtualDisk:
    def __init__(self, timeline: Timeline, random: Random, on_finished: Callable[[Append, bool], None]) -> None:
        self.files: _Files = {}  # only what has been synced
        self.orders: list[Document] = []  # a gateway's ledger. An old disk has none.
        self.capacity_bytes = math.inf
        self.mean_sync_s = 0.002
        self._timeline = timeline
        self._random = random
        self._on_finished = on_finished
        self._unsynced: deque[tuple[float, Append | Remove]] = deque()
        self._old_files: _Files = {}
        self._since_old: deque[tuple[float, Append | Remove]] = deque()

    def submit(self, job: Append | Remove) -> None:
        """Jobs finish in order, and those that wait behind a slow sync finish with it."""
        done_s = self._timeline.now_s + self._random.expovariate(1 / self.mean_sync_s)
        if self._unsynced:
            done_s = max(done_s, self._unsynced[-1][0])
        self._unsynced.append((done_s, job))
        self._timeline.at(done_s, self._finish_due)

    def lose_power(self, fate: DiskFate) -> None:
        """Of the write in progress any first part may survive. All behind it is lost."""
        if self._unsynced and isinstance(job := self._unsynced[0][1], Append):
            self._commit(Append(job.file, job.data[: self._random.randint(0, len(job.data))], job.token))
        self._unsynced.clear()
        if fate == "kept":
            return
        self.orders = []
        self._age()
        self._since_old.clear()
        if fate == "empty":
            self._old_files = {}
        self.files = {name: data.copy() for name, data in self._old_files.items()}

    def flip_bit(self) -> None:
        """Flips one stored bit, if there is any."""
        if files := [data for data in self.files.values() if data]:
            (data,) = self._random.choices(files, weights=[len(data) for data in files])
            data[self._random.randrange(len(data))] ^= 1 << self._random.randrange(8)

    def _finish_due(self) -> None:
        while self._unsynced and self._unsynced[0][0] <= self._timeline.now_s:
            _, job = self._unsynced.popleft()
            if isinstance(job, Remove):
                self._commit(job)
                continue
            free_bytes = max(0, self.capacity_bytes - sum(map(len, self.files.values())))
            fits = len(job.data) <= free_bytes
            self._commit(job if fits else Append(job.file, job.data[: int(free_bytes)], job.token))
            self._on_finished(job, fits)

    def _commit(self, job: Append | Remove) -> None:
        _apply(self.files, job)
        self._since_old.append((self._timeline.now_s, job))
        self._age()

    def _age(self) -> None:
        while self._since_old and self._since_old[0][0] <= self._timeline.now_s - OLD_DISK_S:
            _apply(self._old_files, self._since_old.popleft()[1])


def _apply(files: _Files, job: Append | Remove) -> None:
    if isinstance(job, Remove):
        files.pop(job.file, None)
    else:
        files.setdefault(job.file, bytearray()).extend(job.data)
