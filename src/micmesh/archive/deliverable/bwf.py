"""Mono 48 kHz Broadcast WAV files (EBU Tech 3285), which become RF64 (Tech 3306) at 4 GiB."""

import struct
from collections.abc import Iterable, Iterator
from datetime import datetime
from itertools import chain
from pathlib import Path

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from micmesh import durable
from micmesh.common import RATE_HZ, Samples, to_pcm16

BWF_RATE_HZ = 48_000
_UP = BWF_RATE_HZ // RATE_HZ
_BLOCK, _CUTOFF, _KAISER_BETA = 32, 0.95, 7.5  # flat to 7 kHz
_PIECE = RATE_HZ // 2
_SILENCE = np.zeros(_UP * _PIECE, np.float32)
_LARGEST = 2**32 - 1
_UNKNOWN = 0x7FFF  # of a loudness field
_DS64 = struct.Struct("<3QI")
_BEXT = struct.Struct("<256s32s32x18sQH64x5h180x")


def _interpolator() -> Samples:
    """(sample of three blocks, sample at 48 kHz of the middle one): a windowed sinc, as a matrix for BLAS."""
    lags = _BLOCK + np.arange(_UP * _BLOCK) / _UP - np.arange(3 * _BLOCK)[:, None]
    window = np.i0(_KAISER_BETA * np.sqrt(np.maximum(1 - (lags / _BLOCK) ** 2, 0))) * (abs(lags) < _BLOCK)
    taps = np.sinc(_CUTOFF * lags) * window
    return np.asarray(taps / taps.sum(axis=0) / 32768, np.float32)


def upsampled(chunks: Iterable[NDArray[np.integer]]) -> Iterator[Samples]:
    """At 48 kHz with a full scale of 1, half a second at a time. Every chunk but the last is whole seconds."""
    taps, before, present = _interpolator(), np.zeros(_BLOCK, np.float32), None
    for following in chain(chunks, [np.zeros(0, np.int16)]):
        if present is not None:
            sound = np.concatenate([before, present, following[:_BLOCK], np.zeros(2 * _BLOCK)], dtype=np.float32)
            threes = sliding_window_view(sound, 3 * _BLOCK)
            for start in range(0, len(present), _PIECE):
                count = _UP * min(_PIECE, len(present) - start)
                if sound[start : start + _PIECE + 2 * _BLOCK].any():
                    yield np.dot(threes[start : start + _PIECE : _BLOCK].copy(), taps).ravel()[:count]
                else:
                    yield _SILENCE[:count]
            before = sound[len(present) : len(present) + _BLOCK]
        present = following


def write_bwf(path: Path, chunks: Iterable[Samples], start: datetime, about: str, lufs: float | None = None) -> None:
    """Silence is left as a hole in the file."""
    with path.open("xb") as file:
        size, sound_from = 0, file.seek(len(header(0, start, about, lufs)))
        for chunk in chunks:
            if chunk.base is not _SILENCE:
                file.seek(sound_from + size)
                file.write(to_pcm16(chunk).tobytes())
            size += 2 * len(chunk)
        file.truncate(sound_from + size)
        file.seek(0)
        file.write(header(size, start, about, lufs))
    durable.sync(path)  # now, while other files are being made


def header(size: int, start: datetime, about: str, lufs: float | None) -> bytes:
    """All that comes before so many bytes of sound. Editors place a file by its samples since midnight."""
    since_midnight = start - start.replace(hour=0, minute=0, second=0, microsecond=0)
    bext = _BEXT.pack(
        about.encode()[:255].decode(errors="ignore").encode(),
        b"micmesh",
        f"{start:%Y-%m-%d%H:%M:%S}".encode(),
        round(since_midnight.total_seconds() * BWF_RATE_HZ),
        2,
        _UNKNOWN if lufs is None else round(100 * lufs),
        *[_UNKNOWN] * 4,
    )
    rest = _chunk(b"bext", bext) + _chunk(b"fmt ", struct.pack("<HHIIHH", 1, 1, BWF_RATE_HZ, 2 * BWF_RATE_HZ, 2, 16))
    whole = len(b"WAVE") + 8 + _DS64.size + len(rest) + 8 + size
    if whole < _LARGEST:
        first = b"RIFF" + struct.pack("<I", whole) + b"WAVE" + _chunk(b"JUNK", bytes(_DS64.size))
        return first + rest + b"data" + struct.pack("<I", size)
    first = b"RF64" + struct.pack("<I", _LARGEST) + b"WAVE" + _chunk(b"ds64", _DS64.pack(whole, size, size // 2, 0))
    return first + rest + b"data" + struct.pack("<I", _LARGEST)


def _chunk(name: bytes, content: bytes) -> bytes:
    return name + struct.pack("<I", len(content)) + content
