"""The sound files of an export: each stream laid out in time, and mixes of those as FLAC."""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from copy import copy
from operator import call
from pathlib import Path
from typing import TypeVar

import numpy as np
import soundfile
from numpy.typing import NDArray

from micmesh.events import RATE_HZ, Frame

HOP = RATE_HZ // 50
_CHUNK = 10 * RATE_HZ
_SLIP = RATE_HZ // 50  # room time drifts against Unix time; a stream is put right at 20 ms, or 10 in a silence
_BUFFERED_FRAMES = 128
_THREADS = 4
_Result = TypeVar("_Result")


class Track:
    """Frames go end to end wherever they can, so that jitter in `captured_at` makes no clicks.

    A meeting may have more streams than a process may open files. So each is kept as plain samples, with holes for its
    silences, in a file that is open only for a moment.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        path.touch()
        self.first = 0  # sample that is not silent
        self.stop = 0  # the one after the last such
        self.length = 0
        self.repeats: list[range] = []  # samples whose moment another stream of its talker's has too
        self.overheard: list[range] = []  # samples that are mostly another talker's, whose microphone is nearer
        self.unsure: list[range] = []  # samples that may be anybody's
        self.spoken: list[range] = []  # samples in which a head has heard its talker
        self.alone: Track | None = None  # its sound with others' voices taken out, if it had any
        self._last_seq: int | None = None
        self._unwritten: list[tuple[int, bytes]] = []  # with the sample at which each starts

    def add(self, frame: Frame, due: int, limit: int) -> int:
        """`due` is the sample at which the frame was captured. Returns the one at which it was put."""
        follows = frame.seq - 1 == self._last_seq and abs(due - self.length) < (_SLIP if frame.audio else _SLIP // 2)
        at, self._last_seq = self.length if follows else due, frame.seq
        start = max(self.length, min(at, limit))
        self.length = max(start, min(at + frame.samples, limit))
        if frame.audio:
            self.put(frame.audio, at, start, self.length)
        return at

    def put(self, audio: bytes, at: int, start: int, stop: int) -> None:
        """Those samples, of audio that begins at the sample `at`."""
        if audio and stop > start:
            self.first, self.stop = self.first if self.stop else start, stop
            self._unwritten.append((start, audio[2 * (start - at) : 2 * (stop - at)]))
            if len(self._unwritten) == _BUFFERED_FRAMES:
                self._flush()

    def read(self, start: int, stop: int, *, repeats: bool) -> NDArray[np.int16]:
        """No samples at all, if they lie before or after all of its sound."""
        if stop <= self.first or start >= self.stop:
            return np.zeros(0, np.int16)
        if self._unwritten:
            self._flush()
        samples = np.zeros(stop - start, "<i2")
        with self.path.open("rb", buffering=0) as file:
            os.preadv(file.fileno(), [samples.data], 2 * start)
        for repeat in (it for it in self.repeats * (not repeats) if it.start < stop and start < it.stop):
            samples[max(repeat.start - start, 0) : max(repeat.stop - start, 0)] = 0
        return samples

    def without(self, spans: Iterable[range]) -> "Track":
        """The same sound, in which those samples count as repeats."""
        self._flush()
        (other := copy(self)).repeats = [*self.repeats, *spans]
        return other

    def without_others(self) -> "Track":
        """For its talker's file. A mix keeps what was `overheard`, since a fainter voice may be in nothing else."""
        other = self.without(self.overheard)
        other.path = self.alone.without(()).path if self.alone else self.path
        return other

    def only(self, spans: Iterable[range]) -> "Track":
        """For the file of whoever is known to have spoken then."""
        gaps, reached = [], 0
        for span in sorted(spans, key=lambda it: it.start):
            gaps.append(range(reached, span.start))
            reached = max(reached, span.stop)
        (part := self.without([*gaps, range(reached, self.stop)])).overheard = []
        return part

    def powers(self, length: int) -> NDArray[np.float32]:
        """The mean square of each `HOP` samples."""
        chunks = _mixed([self], length + -length % HOP, repeats=True)
        hops = (chunk.astype(np.float32).reshape(-1, HOP) for chunk in chunks)
        return np.concatenate([np.vecdot(it, it) / HOP for it in hops])

    def _flush(self) -> None:
        with self.path.open("r+b", buffering=2 * _CHUNK) as file:
            position = 0
            for start, pcm in self._unwritten:
                if position != 2 * start:
                    position = file.seek(2 * start)
                position += file.write(pcm)
        self._unwritten.clear()


def in_parallel(jobs: Iterable[Callable[[], _Result]]) -> list[_Result]:
    """Each job writes a file, and spends its time in libraries and on the disk."""
    with ThreadPoolExecutor(_THREADS) as pool:
        return list(pool.map(call, jobs))


def write_mix(tracks: Sequence[Track], length: int, path: Path, *, repeats: bool = False) -> None:
    with soundfile.SoundFile(path, "w", RATE_HZ, 1, "PCM_16", compression_level=0) as mix:
        for chunk in _mixed(tracks, length, repeats=repeats):
            mix.write(chunk)


def _mixed(tracks: Sequence[Track], length: int, *, repeats: bool) -> Iterator[NDArray[np.int16]]:
    return (np.asarray(it.clip(-32768, 32767), np.int16) for it in summed(tracks, length, repeats=repeats))


def summed(tracks: Sequence[Track], length: int, *, repeats: bool = False) -> Iterator[NDArray[np.signedinteger]]:
    """Ten seconds at a time."""
    for start in range(0, length, _CHUNK):
        total = np.zeros(min(_CHUNK, length - start), "i4" if len(tracks) > 1 else "i2")
        for samples in (track.read(start, start + len(total), repeats=repeats) for track in tracks):
            total[: len(samples)] += samples
        yield total
