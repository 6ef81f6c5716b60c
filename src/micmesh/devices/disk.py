"""A folder as a station's disk. A thread does the writing, since one sync can take longer than a slot."""

import os
import threading
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue

from micmesh import durable, vital
from micmesh.protocol.station import Append, Remove, Synced


class FolderDisk:
    def __init__(self, folder: Path, on_synced: Callable[[bytes], None] | None = None) -> None:
        """`on_synced` is shown each append's bytes once they are safe, before the station hears of it."""
        folder.mkdir(parents=True, exist_ok=True)
        self._folder = folder
        self._on_synced = on_synced
        self._jobs: SimpleQueue[Append | Remove] = SimpleQueue()
        self._results: deque[list[Synced]] = deque()
        self._wake_reader, self._wake_writer = os.pipe()
        os.set_blocking(self._wake_reader, False)
        self._writer: threading.Thread | None = None  # most nodes never write, and so never pay for a thread
        self._listed: set[str] = set()  # files whose entry in the folder is known to be synced

    def load(self) -> dict[str, bytes]:
        return {path.name: path.read_bytes() for path in sorted(self._folder.iterdir()) if path.is_file()}

    def append(self, append: Append) -> None:
        self._submit(append)

    def remove(self, file: str) -> None:
        self._submit(Remove(file))

    def fileno(self) -> int:
        return self._wake_reader

    def finished(self) -> list[Synced]:
        finished: list[Synced] = []
        if self._writer is not None:
            with suppress(BlockingIOError):  # a result is queued before its byte is written
                os.read(self._wake_reader, 4096)
        while self._results:
            finished += self._results.popleft()
        return finished

    def _submit(self, job: Append | Remove) -> None:
        if self._writer is None:
            self._writer = vital.start_thread("disk", self._work)
        self._jobs.put(job)

    def _work(self) -> None:
        """Appends that pile up during one sync share the next."""
        waiting: list[Append] = []
        while True:
            job = self._jobs.get()
            if isinstance(job, Append):
                waiting.append(job)
            if waiting and (isinstance(job, Remove) or self._jobs.empty()):
                self._commit(waiting)
                waiting = []
            if isinstance(job, Remove):
                self._listed.discard(job.file)
                with suppress(OSError):
                    (self._folder / job.file).unlink()
                    durable.sync(self._folder)  # or a power cut could bring erased sound back

    def _commit(self, appends: list[Append]) -> None:
        pieces: defaultdict[str, list[bytes]] = defaultdict(list)
        for append in appends:
            pieces[append.file].append(append.data)
        written = {file: self._write(file, b"".join(data)) for file, data in pieces.items()}
        for append in appends:
            if written[append.file] and self._on_synced is not None:
                self._on_synced(append.data)
        self._results.append([Synced(append.token, written[append.file]) for append in appends])
        os.write(self._wake_writer, b"!")

    def _write(self, file: str, data: bytes) -> bool:
        try:
            with (self._folder / file).open("ab") as stream:
                stream.write(data)
                stream.flush()
                os.fsync(stream.fileno())
            if file not in self._listed:
                durable.sync(self._folder)
                self._listed.add(file)
        except OSError:
            return False
        return True
