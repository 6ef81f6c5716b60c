"""The numpy reference for `filtered.h`. `filtered.py` describes the bytes."""

from bisect import bisect_right
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.codec import MOST_BYTES_SAVED, STEPS
from micmesh.dsp.codec._codec import pack, unpack
from micmesh.dsp.codec.filtered import BANDS, EDGES, HEADER_BYTES, LOW_BANDS, MARK, WIDE, BandFilter
from micmesh.dsp.codec.reference import PASSBAND
from micmesh.dsp.primitives.fft import dct, idct
from micmesh.dsp.primitives.units import BLOCK, Samples

_MATCHING_ERROR = 0.035  # of each half of a block that stands in for its microphone, as `COARSEST_STEP_PER_RMS` leaves
_MOST_ERROR = 0.25  # of any block, whatever its filter asks for. A wrong filter then costs little, and is soon mended.
_TARGET_SHARE = 0.75
_MOST_NOTCHES = 15  # of 3 dB
_STEPS = np.array(STEPS, np.float32)
_WIDTHS = np.diff(EDGES)
_IS_JUDGED = (np.arange(BLOCK) >= 10) & (np.arange(BLOCK) < 912)  # from 78 Hz to 7.1 kHz


class _Rounded(NamedTuple):
    finest: int  # the index of a step
    notches: NDArray[np.int_]  # of each band that is sent
    levels: Samples
    error: Samples

    @property
    def error_energy(self) -> float:
        return float(self.error @ self.error)


def encode(block: Samples, by: BandFilter, finest_step: float, most_bytes: int) -> tuple[bytes, bool] | None:
    spectrum = dct(np.asarray(block, np.float32))
    bands = LOW_BANDS if by.is_narrow else BANDS
    sent, in_band = slice(0, EDGES[bands]), spectrum * PASSBAND
    if not 0 < (energy := in_band[sent] @ in_band[sent]) < np.inf:
        return None
    asked = np.frombuffer(by.step_indices, np.uint8)[:bands].astype(int).clip(_index_below(finest_step), len(STEPS) - 1)
    rounded = _round(spectrum, asked)
    while (excess := _excess_bytes(rounded.levels, int(_TARGET_SHARE * most_bytes))) is None or excess > 0:
        if rounded.finest == len(STEPS) - 1:
            return None
        asked = np.minimum(asked + 1 + (excess or 0) // MOST_BYTES_SAVED, len(STEPS) - 1)
        rounded = _round(spectrum, asked)
    while not (_matches(in_band, rounded.error) if by.must_match else rounded.error_energy <= _MOST_ERROR * energy):
        if (coarsest := rounded.finest + 2 * int(rounded.notches[: BANDS - 1].max()) - 2) < 0:
            return None
        rounded = _round(spectrum, np.minimum(asked, coarsest))
    highest, notches = WIDE, rounded.notches
    if by.is_narrow:
        highest, level_notches = _levels(spectrum)
        notches = np.append(notches, level_notches)
    packed = pack(rounded.levels, 1)
    if packed is None or HEADER_BYTES + len(packed) > most_bytes:
        return None
    header = bytes([MARK, rounded.finest, highest, *(notches[0::2] | notches[1::2] << 4).tolist()])
    return header + packed, by.is_narrow or not _matches(in_band, rounded.error)


def decode(coded: bytes) -> Samples:
    spectrum = np.zeros(BLOCK, np.float32)
    has_header = len(coded) >= HEADER_BYTES and coded[1] < len(STEPS) and (coded[2] < len(STEPS) or coded[2] == WIDE)
    if not (has_header and unpack(coded[HEADER_BYTES:], 1, spectrum)):
        raise ValueError("not a coded block")
    notches = np.array([(byte & 15, byte >> 4) for byte in coded[3:HEADER_BYTES]]).ravel()
    spectrum *= np.repeat(_STEPS[np.minimum(coded[1] + 2 * notches, len(STEPS) - 1)], _WIDTHS)
    if coded[2] != WIDE:
        levels = np.repeat(_STEPS[np.maximum(coded[2] - 2 * notches, 0)], _WIDTHS)
        spectrum[EDGES[LOW_BANDS] :] = (_noise(coded) * levels)[EDGES[LOW_BANDS] :]
    return idct(spectrum)


def _round(spectrum: Samples, indices: NDArray[np.int_]) -> _Rounded:
    finest, sent = int(indices.min()), slice(0, EDGES[len(indices)])
    notches = np.minimum((indices - finest) // 2, _MOST_NOTCHES)
    steps = np.repeat(_STEPS[finest + 2 * notches], _WIDTHS[: len(indices)])
    levels, error = np.zeros((2, BLOCK), np.float32)
    levels[sent] = np.rint(spectrum[sent] / steps)
    error[sent] = (spectrum[sent] - levels[sent] * steps) * _IS_JUDGED[sent]
    return _Rounded(finest, notches, levels, error)


def _excess_bytes(levels: Samples, target_bytes: int) -> int | None:
    """None if a band is too loud for the entropy coder."""
    packed = pack(levels, 1)
    return None if packed is None else HEADER_BYTES + len(packed) - target_bytes


def _levels(spectrum: Samples) -> tuple[int, NDArray[np.int_]]:
    """The index of the highest level above the low bands, and each one's notches below that."""
    powers = np.add.reduceat(np.square(spectrum), EDGES[:-1]) / _WIDTHS
    indices = np.array([_index_below(1.09 * power**0.5) for power in powers[LOW_BANDS:]])  # the nearest
    ties = np.arange(LOW_BANDS, BANDS) % 2  # go up and down in turn
    return int(indices.max()), np.minimum((indices.max() - indices + ties) // 2, _MOST_NOTCHES)


def _noise(coded: bytes) -> Samples:
    """Uniform, and of unit power."""
    seed = 0
    for byte in coded:
        seed = (seed * 31 + byte) % 2**32
    mixed = (np.uint32(seed) + np.arange(BLOCK, dtype=np.uint32)) * np.uint32(0x9E3779B1)
    mixed = (mixed ^ mixed >> 16) * np.uint32(0x85EBCA6B)
    mixed = (mixed ^ mixed >> 13) * np.uint32(0xC2B2AE35)
    return np.asarray(mixed.view(np.int32) * (3**0.5 / 2**31), np.float32)


def _matches(in_band: Samples, error: Samples) -> bool:
    sound, wrong = (np.square(idct(spectrum).reshape(2, -1)).sum(1) for spectrum in (in_band, error))
    return bool((wrong <= _MATCHING_ERROR * sound).all())


def _index_below(step: float) -> int:
    return max(bisect_right(STEPS, step) - 1, 0)
