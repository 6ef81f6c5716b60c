"""A folder as a station's disk. One thread writes and another syncs, since either can take longer than a slot."""

import os
import threading
from _thread import LockType
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue

from micmesh import durable, vital
from micmesh.protocol.station import Append, Remove, Synced

_Job = Append | Remove | LockType  # a lock is released when its turn comes
_MOST_UNSYNCED = 128  # appends, each with an open file
_RESERVE = "reserve"  # a file that holds room, so that even a full disk can be erased from
_RESERVE_BYTES = 1 << 20
_BLOCK_BYTES = 4096
_NEW_FILE_BYTES = 256 << 10  # XFS makes no file, not even an empty one, with less than about 170 kB free
_TRIES_WITH_THE_RESERVE = 1 + _RESERVE_BYTES // _NEW_FILE_BYTES


class FolderDisk:
    def __init__(self, folder: Path, on_synced: Callable[[bytes], None] | None = None) -> None:
        """`on_synced` is shown each append's bytes once they are safe, before the station hears of it."""
        folder.mkdir(parents=True, exist_ok=True)
        self._folder = folder
        self._on_synced = on_synced
        self._jobs: SimpleQueue[_Job] = SimpleQueue()
        self._written: SimpleQueue[tuple[Append, int | None] | LockType] = SimpleQueue()
        self._awaited = threading.Lock()  # held while the writes before it are not done
        self._results: deque[list[Synced]] = deque()
        self._wake_reader, self._wake_writer = os.pipe()
        os.set_blocking(self._wake_reader, False)
        self._unread_bytes = 0  # of that pipe, for results that have been taken
        self._writer: threading.Thread | None = None  # most nodes never write, and so never pay for a thread
        self._listed: set[str] = set()  # files whose entry in the folder is known to be synced

    def load(self) -> dict[str, bytes]:
        paths = (it for it in sorted(self._folder.iterdir()) if it.is_file() and it.name != _RESERVE)
        return {path.name: path.read_bytes() for path in paths}

    def append(self, append: Append) -> None:
        self._submit(append)

    def remove(self, file: str) -> None:
        self._submit(Remove(file))

    def remove_all(self) -> None:
        self.await_writes(threading.TIMEOUT_MAX)
        for file in self.load():
            self.remove(file)

    def await_writes(self, most_s: float) -> None:
        if self._awaited.acquire(blocking=False):
            self._submit(self._awaited)
            if self._awaited.acquire(timeout=most_s):
                self._awaited.release()

    def fileno(self) -> int:
        return self._wake_reader

    def finished(self) -> list[Synced]:
        finished: list[Synced] = []
        while self._results:
            finished += self._results.popleft()
            self._unread_bytes += 1
        if self._unread_bytes:
            with suppress(BlockingIOError):  # a result is queued before its byte is written
                self._unread_bytes -= len(os.read(self._wake_reader, self._unread_bytes))
        return finished

    def _submit(self, job: _Job) -> None:
        if self._writer is None:
            self._writer = vital.start_thread("disk", self._write_all)
            vital.start_thread("sync", self._sync_all)
        self._jobs.put(job)

    def _write_all(self) -> None:
        """A write does not wait for the sync before it."""
        has_a_reserve = False
        while True:
            job = self._jobs.get()
            if not has_a_reserve and isinstance(job, Append | Remove):
                self._fill_the_reserve()
                has_a_reserve = True
            match job:
                case Append():
                    if job.frees_room:
                        self._draw_on_the_reserve(len(job.data))
                    self._written.put((job, self._write(job)))
                    if self._written.qsize() >= _MOST_UNSYNCED:
                        self._await_syncs()
                case Remove():
                    self._await_syncs()
                    self._listed.discard(job.file)
                    with suppress(OSError):
                        (self._folder / job.file).unlink()
                        self._fill_the_reserve()
                        durable.sync(self._folder)  # or a power cut could bring erased sound back
                case _:
                    job.release()

    def _await_syncs(self) -> None:
        (turn := threading.Lock()).acquire()
        self._written.put(turn)
        turn.acquire()

    def _fill_the_reserve(self) -> None:
        """As far as there is room. Zeros would take none on a disk that compresses."""
        with suppress(OSError), (self._folder / _RESERVE).open("ab", buffering=0) as reserve:
            reserve.write(os.urandom(max(0, _RESERVE_BYTES - reserve.tell())))

    def _draw_on_the_reserve(self, wanted_bytes: int) -> None:
        """Whatever else it gave up would be taken by other writes."""
        with suppress(OSError):
            left = (self._folder / _RESERVE).stat().st_size - wanted_bytes
            os.truncate(self._folder / _RESERVE, max(0, left // _BLOCK_BYTES * _BLOCK_BYTES))

    def _write(self, append: Append) -> int | None:
        """Returns the file, or None. It stays open until it is synced, so that no error goes unreported.

        A write that may use the reserve, or that is only a name, gets as much of that as the file system asks for.
        """
        file, rest = None, append.data
        tries = _TRIES_WITH_THE_RESERVE if append.frees_room or not append.data else 1
        for failures in range(tries):
            if failures:
                self._draw_on_the_reserve(_NEW_FILE_BYTES)
            try:
                if file is None:
                    file = os.open(f"{self._folder}/{append.file}", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o666)
                while rest:
                    rest = rest[os.write(file, rest) :]
                break
            except OSError:
                continue
        else:
            _close(file)
            file = None
        if failures:
            self._fill_the_reserve()
        return file

    def _sync_all(self) -> None:
        """Appends that pile up during one sync share the next."""
        while True:
            jobs = [self._written.get()]
            while not self._written.empty():
                jobs.append(self._written.get())
            if written := [it for it in jobs if isinstance(it, tuple)]:
                self._finish(written)
            if not isinstance(last := jobs[-1], tuple):  # the writer waits for it, so nothing comes after
                last.release()

    def _finish(self, written: list[tuple[Append, int | None]]) -> None:
        synced = self._sync({append.file: file for append, file in reversed(written) if file is not None})
        results = []
        for append, file in written:
            results.append(Synced(append.token, file is not None and append.file in synced))
            if results[-1].ok and self._on_synced is not None:
                self._on_synced(append.data)
            _close(file)
        self._results.append(results)
        os.write(self._wake_writer, b"!")

    def _sync(self, oldest: dict[str, int]) -> set[str]:
        """Returns the files that are safe. The new ones share one sync of the folder."""
        synced = set()
        for name, file in oldest.items():
            with suppress(OSError):
                os.fsync(file)
                synced.add(name)
        if synced - self._listed:
            with suppress(OSError):
                durable.sync(self._folder)
                self._listed |= synced
        return synced & self._listed


def _close(file: int | None) -> None:
    if file is not None:
        with suppress(OSError):
            os.close(file)
