"""Long sound on disk, which is read and written like an array but takes no memory."""

import os
from collections.abc import Callable, Iterator
from itertools import count
from typing import IO, Protocol, TypeAlias

import numpy as np

from micmesh.dsp.primitives.units import Samples

_EXTENT = 2**18  # samples


class Sound(Protocol):
    """What a flat array and a `Tape` can both do."""

    def __len__(self) -> int: ...
    def __getitem__(self, span: slice, /) -> Samples: ...
    def __setitem__(self, span: slice, samples: Samples, /) -> None: ...


Allocate: TypeAlias = Callable[[int], Sound]  # makes so many zeros, wherever long sound is to be kept


def in_memory(length: int) -> Sound:
    return np.zeros(length, np.float32)


class Scratch:
    """Tapes in one file, so that there may be thousands. A mapping would count as memory, and die of a full disk."""

    def __init__(self, file: IO[bytes]) -> None:
        self._descriptor, self._extents = file.fileno(), count()

    def tape(self, length: int = 0) -> "Tape":
        return Tape(self._descriptor, self._extents, length)


class Tape:
    def __init__(self, descriptor: int, free_extents: Iterator[int], length: int) -> None:
        self._descriptor, self._free_extents, self._length = descriptor, free_extents, length
        self._extents: dict[int, int] = {}  # where each one that has been written lies in the file

    def __len__(self) -> int:
        return self._length

    def __getitem__(self, span: slice) -> Samples:
        first, stop, _ = span.indices(self._length)
        samples = np.zeros(max(stop - first, 0), np.float32)
        for extent, within, part in _parts(first, samples):
            if extent in self._extents:
                os.preadv(self._descriptor, [part.data], 4 * (self._extents[extent] * _EXTENT + within))
        return samples

    def __setitem__(self, span: slice, samples: Samples) -> None:
        for extent, within, part in _parts(span.indices(self._length)[0], np.ascontiguousarray(samples, np.float32)):
            if extent not in self._extents:
                self._extents[extent] = next(self._free_extents)
            data, offset = part.data.cast("B"), 4 * (self._extents[extent] * _EXTENT + within)
            while data:  # a disk that fills takes some, and then raises
                written = os.pwrite(self._descriptor, data, offset)
                data, offset = data[written:], offset + written

    def append(self, samples: Samples) -> None:
        self._length += len(samples)
        self[self._length - len(samples) :] = samples


def padded(sound: Sound, first: int, stop: int) -> Samples:
    """`sound[first:stop]`, with zeros beyond its ends."""
    samples, start = np.zeros(stop - first, np.float32), max(first, 0)
    inside = sound[start : max(stop, 0)]
    samples[start - first : start - first + len(inside)] = inside
    return samples


def _parts(first: int, samples: Samples) -> Iterator[tuple[int, int, Samples]]:
    while len(samples):
        extent, within = divmod(first, _EXTENT)
        yield extent, within, samples[: _EXTENT - within]
        first, samples = first + _EXTENT - within, samples[_EXTENT - within :]
