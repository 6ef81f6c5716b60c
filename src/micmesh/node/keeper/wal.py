"""A keeper's write-ahead log (WAL) of frame versions: bounded, in segment files that are appended to or removed whole.

A station reads its disk only at boot, so the segments are also held in memory.
"""

import math
import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol import wal_records
from micmesh.protocol.link import Link
from micmesh.protocol.messages import ErasedSpan, FrameVersion, RecoverRequest
from micmesh.protocol.station import Append, Remove, Synced

CAPACITY_BYTES = 24 << 20  # about ten minutes of a lively room
_SEGMENT_BYTES = 256 << 10
_SYNC_EVERY_S = 0.15
_SYNC_SLACK_S = 0.04  # by then the next versions have usually woken the node anyway
_STUCK_AFTER_S = 2.0
_RETRY_AFTER_S = 10.0
_ERASE_EVERY_S = 0.02  # a segment at a time, so that the node's other work goes on
_UNAWAITED = 0  # a token
_FILE = re.compile(r"versions-(\d+)")


@dataclass(slots=True)
class _Segment:
    data: bytearray = field(default_factory=bytearray)
    last_seqs: dict[int, int] = field(default_factory=dict)
    last_emitted_at: float = -math.inf
    first_captured_at: float = math.inf
    to_erase: list[ErasedSpan] = field(default_factory=list)

    def index(self, version: FrameVersion) -> None:
        self.last_seqs[version.stream] = max(version.seq, self.last_seqs.get(version.stream, 0))
        self.last_emitted_at = max(self.last_emitted_at, version.emitted_at)
        self.first_captured_at = min(self.first_captured_at, version.captured_at)


class WriteAheadLog:
    def __init__(self, link: Link, files: Mapping[str, bytes]) -> None:
        self._link = link
        self._segments: dict[int, _Segment] = {}
        self.highest_term = 0
        for name, data in files.items():
            if found := _FILE.fullmatch(name):
                segment = self._segments[int(found[1])] = _Segment(bytearray(data))
                for version in wal_records.parse(data):
                    segment.index(version)
                    self.highest_term = max(self.highest_term, version.term)
        self._bytes = sum(len(segment.data) for segment in self._segments.values())
        self._open = max(self._segments, default=0) + 1
        self._waiting: list[FrameVersion] = []
        self._waiting_bytes = 0
        self._syncing: list[FrameVersion] = []
        self._token = 0
        self._appended_at_s = -math.inf
        self._failed_at_s = -math.inf
        self._deleted: set[ErasedSpan] = set()
        self._deleted_until = -math.inf
        self._has_to_erase = False

    def is_healthy(self, now_s: float) -> bool:
        """Whether what is put here can be expected to reach the disk."""
        stuck = bool(self._syncing) and now_s - self._appended_at_s > _STUCK_AFTER_S
        return not stuck and now_s - self._failed_at_s > _RETRY_AFTER_S and self._bytes < CAPACITY_BYTES

    def put(self, version: FrameVersion, acknowledged: bool = False) -> bool:
        """False if the log is full, unless the version is `acknowledged` already. Nothing is ever pushed out."""
        if self._bytes >= CAPACITY_BYTES and not acknowledged:
            return False
        is_near = version.captured_at < self._deleted_until
        record = wal_records.pack(_redacted(version, self._deleted) if is_near else version)
        segment = self._segments.setdefault(self._open, _Segment())
        segment.data += record
        segment.index(version)
        self._bytes += len(record)
        self._waiting.append(version)
        self._waiting_bytes += len(record)
        return True

    def erase(self, tombstones: Iterable[ErasedSpan]) -> None:
        for tombstone in set(tombstones) - self._deleted:
            if tombstone.start == 0 and tombstone.stream is None:  # expiry is such a span, and grows all the time
                self._deleted = {
                    it for it in self._deleted if it.start or it.stream is not None or it.stop > tombstone.stop
                }
            self._deleted.add(tombstone)
            self._deleted_until = max(self._deleted_until, tombstone.stop)
            for segment in self._segments.values():
                if tombstone.overlaps(segment.first_captured_at, segment.last_emitted_at):
                    segment.to_erase.append(tombstone)
                    self._has_to_erase = True

    def step(self, now_s: float) -> float:
        wake_at_s = self._sync(now_s)
        if not self._has_to_erase:
            return wake_at_s
        due = [number for number, segment in self._segments.items() if segment.to_erase]
        self._has_to_erase = bool(due)
        if due and not self._is_being_filled(due[0]):
            self._rewrite(due[0])
        return min(wake_at_s, now_s + _ERASE_EVERY_S)

    def _is_being_filled(self, number: int) -> bool:
        return number == self._open and bool(self._waiting)

    def _rewrite(self, number: int) -> None:
        """A disk does its jobs in order, so the new file is synced before the old one goes."""
        segment = self._segments[number]
        tombstones, segment.to_erase = segment.to_erase, []
        versions = list(wal_records.parse(bytes(segment.data)))
        if (redacted := [_redacted(version, tombstones) for version in versions]) == versions:
            return
        data, new_number = b"".join(map(wal_records.pack, redacted)), max(self._open, *self._segments) + 1
        self._bytes += len(data) - len(segment.data)
        segment.data = bytearray(data)
        self._segments[new_number] = self._segments.pop(number)
        self._link.emit(Append(_name(new_number), data, _UNAWAITED))
        self._link.emit(Remove(_name(number)))

    def _sync(self, now_s: float) -> float:
        if not self._waiting or self._syncing:
            return math.inf
        if now_s < (due_s := self._appended_at_s + _SYNC_EVERY_S):
            return due_s + _SYNC_SLACK_S
        data = self._segments[self._open].data
        self._token += 1
        self._link.emit(Append(_name(self._open), bytes(data[-self._waiting_bytes :]), self._token))
        self._syncing, self._waiting, self._waiting_bytes = self._waiting, [], 0
        self._appended_at_s = now_s
        if len(data) >= _SEGMENT_BYTES:
            self._open = max(self._segments) + 1
        return math.inf

    def synced(self, result: Synced) -> list[FrameVersion]:
        """The versions that are now on the disk."""
        if result.token != self._token:
            return []
        done, self._syncing = self._syncing, []
        if not result.ok:
            self._failed_at_s = self._appended_at_s
        return done if result.ok else []

    def release(self, before: float) -> None:
        for number, segment in list(self._segments.items()):
            if segment.last_emitted_at < before and not self._is_being_filled(number):
                self._bytes -= len(self._segments.pop(number).data)
                self._link.emit(Remove(_name(number)))

    def recover(self, request: RecoverRequest) -> list[FrameVersion]:
        """The standing version of each frame that a new gateway asks for, in order."""
        standing: dict[tuple[int, int], FrameVersion] = {}
        for segment in self._segments.values():
            unnamed_from = 0 if segment.last_emitted_at >= request.since else math.inf
            if any(seq >= request.archived.get(stream, unnamed_from) for stream, seq in segment.last_seqs.items()):
                for version in filter(request.asks_for, wal_records.parse(bytes(segment.data))):
                    known = standing.setdefault((version.stream, version.seq), version)
                    if version.rank > known.rank:
                        standing[version.stream, version.seq] = version
        return [standing[key] for key in sorted(standing)]


def _redacted(version: FrameVersion, tombstones: Iterable[ErasedSpan]) -> FrameVersion:
    """A deleted frame keeps its place, as a lost one, so that a gateway can still recover those that follow it."""
    span = version.captured_at, version.captured_at + SLOT_S
    if not any(it.stream in (None, version.stream) and it.overlaps(*span) for it in tombstones):
        return version
    return replace(version, nodes=(), borrowed=(), degraded=True, digest=b"", coded=b"", fragile_end=False)


def _name(number: int) -> str:
    return f"versions-{number:08d}"
