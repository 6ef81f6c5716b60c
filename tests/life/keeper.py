"""A keeper's real log, which is given every frame and releases none. So only an order to erase takes one."""

from unittest.mock import Mock

from micmesh.events import Frame
from micmesh.protocol import wal_records
from micmesh.protocol.messages import Erase, FrameRecord
from micmesh.protocol.station import Append, Remove, Synced
from micmesh.protocol.wal import WriteAheadLog
from tests.life.disks import Key


class Keeper:
    def __init__(self) -> None:
        self._files: dict[str, bytes] = {}
        self._jobs: list[Append | Remove] = []
        self.boot()

    @property
    def held(self) -> set[Key]:
        return {(stream, seq) for stream, seqs in self._log.held().items() for seq in seqs}

    @property
    def traces(self) -> set[Key]:
        return {it.key for data in self._files.values() for it in wal_records.parse(data)}

    def boot(self) -> None:
        self._log = WriteAheadLog(Mock(emit=self._jobs.append), dict(self._files), 0.0)

    def put(self, frame: Frame) -> None:
        times = frame.captured_at, frame.emitted_at
        self._log.put(FrameRecord(frame.stream, frame.seq, 0, 0, 0, (0,), (), False, *times, b"digest", b""))

    def hear(self, order: Erase) -> None:
        self._log.erase(order.frames)

    def step(self, now_s: float) -> None:
        self._log.step(now_s)
        while self._jobs:
            if isinstance(job := self._jobs.pop(0), Remove):
                self._files.pop(job.file, None)
            else:
                self._files[job.file] = self._files.get(job.file, b"") + job.data
                self._log.synced(Synced(job.token, ok=True))
