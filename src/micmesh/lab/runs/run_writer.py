"""Writes what a client received into a run folder: events.jsonl, and streams/ROOM/STREAM.flac.

A client of the clear signal writes clear.jsonl and clear/ROOM/STREAM.flac.
"""

from pathlib import Path
from typing import Self

import numpy as np
import soundfile

from micmesh.events import RATE_HZ, End, Event, Frame, labels

_BATCH_BYTES = 65_536  # two seconds: calling the encoder costs more than encoding several frames


class _Track:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = soundfile.SoundFile(path, "w", RATE_HZ, 1, "PCM_16", compression_level=0.0)
        self._pending = bytearray()

    def add(self, pcm: bytes) -> None:
        self._pending += pcm
        if len(self._pending) >= _BATCH_BYTES:
            self._encode()

    def close(self) -> None:
        self._encode()
        self._file.close()

    def _encode(self) -> None:
        self._file.write(np.frombuffer(bytes(self._pending), "<i2"))
        self._pending.clear()


class RunWriter:
    """Records events exactly as given. It mends nothing, so that a gap or a repeat stays there for the checker."""

    def __init__(self, folder: Path, *, clear: bool = False) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._folder = folder / ("clear" if clear else "streams")
        self._events = (folder / ("clear.jsonl" if clear else "events.jsonl")).open("wb")
        self._tracks: dict[tuple[str, str], _Track] = {}
        self._ended: set[tuple[str, str]] = set()

    def write(self, event: Event, received_at: float) -> None:
        self._events.write(b'%s,"received_at":%.6f}\n' % (labels(event)[:-1], received_at))
        if isinstance(event, Frame) and (key := (event.room, event.stream)) not in self._ended:
            if key not in self._tracks:
                self._tracks[key] = _Track(self._folder / event.room / f"{event.stream}.flac")
            self._tracks[key].add(event.pcm)
        elif isinstance(event, End) and (key := (event.room, event.stream)) in self._tracks:
            self._ended.add(key)
            self._tracks.pop(key).close()

    def flush(self) -> None:
        self._events.flush()

    def close(self) -> None:
        self._events.close()
        while self._tracks:
            self._tracks.popitem()[1].close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
