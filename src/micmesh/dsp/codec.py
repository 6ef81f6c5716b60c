"""A waveform codec: one DCT a block, one quantiser step for every coefficient, and a range coder.

The error is white and of known power, step^2 / 12, which is all that a multichannel filter asks. Blocks do not
overlap, so coding adds no delay and a lost block spoils no other.
"""

import math

import numpy as np
from constriction import stream
from numpy.typing import NDArray
from scipy.fft import dct, idct

from micmesh.dsp.units import BLOCK, RATE_HZ, Floats, Samples

MAX_BYTES = 1200  # leaves room in a datagram for a frame's labels

_RUMBLE_BINS = 100 * 2 * BLOCK // RATE_HZ + 1
_COARSEST_STEP_PER_RMS = 0.65  # leaves an error of 3.5%, so that the block still sounds like itself
_BANDS = 32
_WIDTH = BLOCK // _BANDS
_STEPS = 2.0 ** (np.arange(128) / 4 - 24)
# A band's coefficients are coded with the table of the first size at or above their rms. Size 0 is an empty band.
_SIZES = np.append(0, 0.25 * 2 ** (np.arange(25) / 2))
_REACHES = np.ceil(_SIZES * math.sqrt(_WIDTH)).astype(np.int32)  # no coefficient exceeds sqrt(width) times the rms


def _table(reach: int, spread: float) -> object:
    weights = np.exp(-((abs(np.arange(-reach, reach + 1)) / spread) ** 1.3))
    return stream.model.Categorical(weights / weights.sum(), perfect=False)


_TABLES = {size: _table(_REACHES[size], 0.17 + 0.85 * _SIZES[size]) for size in range(1, len(_SIZES))}
_SIZE_CHANGES = _table(len(_SIZES), 1.6)


def encode(block: Samples, step: float, aim_bytes: int = MAX_BYTES) -> bytes:
    """Codes a block with a step no larger than `step`, or with the smallest that fits `aim_bytes`.

    A hiss needs up to 400 bytes to stay recognisable, and gets them whatever the aim.
    """
    spectrum = dct(block, norm="ortho")
    heard, bands = spectrum[_RUMBLE_BINS:], spectrum.reshape(_BANDS, _WIDTH)
    band_power = (bands * bands).mean(1)
    finest = _index_below(max(step, math.sqrt(band_power.max()) / (0.8 * _SIZES[-1])))
    coarsest = max(_index_below(_COARSEST_STEP_PER_RMS * math.sqrt(heard @ heard / BLOCK)), finest)
    index = min(_first_fitting_index(band_power, finest, aim_bytes), coarsest)
    while True:
        coded = bytes([index]) + _pack(np.rint(bands / _STEPS[index]).astype(np.int32))
        if len(coded) <= (aim_bytes if index < coarsest else MAX_BYTES):
            return coded
        index += 1


def decode(coded: bytes) -> Samples:
    """The block again; silence for no bytes. Raises ValueError if the bytes cannot have come from `encode`."""
    if not coded:
        return np.zeros(BLOCK, np.float32)
    try:
        levels = _unpack(coded[1:]).ravel() * step_of(coded)
    except (AssertionError, IndexError, KeyError) as error:
        raise ValueError("not a coded block") from error
    return np.asarray(idct(levels, norm="ortho"), np.float32)


def step_of(coded: bytes) -> float:
    return float(_STEPS[coded[0]])


def _index_below(step: float) -> int:
    return max(int(np.searchsorted(_STEPS, step, side="right")) - 1, 0)


def _first_fitting_index(band_power: Floats, first: int, aim_bytes: int) -> int:
    """From the entropy of each band, so that a loud block is seldom coded twice."""
    bits = _WIDTH / 2 * np.log2(1 + 15 * band_power / _STEPS[first : first + 48, None] ** 2).sum(1)
    return first + int(np.count_nonzero(bits > 8 * (aim_bytes - 20)))


def _pack(levels: NDArray[np.int32]) -> bytes:
    sizes = np.searchsorted(_SIZES, np.sqrt(np.square(levels, dtype=float).mean(1)))
    encoder = stream.queue.RangeEncoder()
    encoder.encode((np.diff(sizes, prepend=0) + len(_SIZES)).astype(np.int32), _SIZE_CHANGES)
    for size, symbols in zip(sizes.tolist(), levels + _REACHES[sizes, None], strict=True):
        if size:
            encoder.encode(symbols, _TABLES[size])
    return bytes(encoder.get_compressed().astype("<u4"))


def _unpack(packed: bytes) -> NDArray[np.int32]:
    decoder = stream.queue.RangeDecoder(np.frombuffer(packed, "<u4").astype(np.uint32))
    sizes = (decoder.decode(_SIZE_CHANGES, _BANDS) - len(_SIZES)).cumsum()
    symbols = np.zeros((_BANDS, _WIDTH), np.int32)
    for band, size in enumerate(sizes.tolist()):
        if size:
            symbols[band] = decoder.decode(_TABLES[size], _WIDTH)
    return np.asarray(symbols - _REACHES[sizes, None])


class NoiseFloor:
    """The rms of a microphone's quietest recent blocks, rumble aside: detail far below it is not worth sending."""

    _RISE = 10 ** (0.1 * BLOCK / RATE_HZ / 20)  # 0.1 dB a second: slow enough to outlast minutes of talk
    _LEAST = 2.0**-17  # anything quieter than a 16-bit converter is a muted input, not a room

    def __init__(self) -> None:
        self._rms = math.inf

    @property
    def rms(self) -> float:
        return self._rms if self._rms < math.inf else self._LEAST

    def update(self, block: Samples) -> None:
        heard = dct(block, norm="ortho")[_RUMBLE_BINS:]
        if (rms := math.sqrt(heard @ heard / BLOCK)) > self._LEAST:
            self._rms = min(self._rms * self._RISE, rms)
