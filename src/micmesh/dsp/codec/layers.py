"""Two layers, for a spectrum with a band above the entropy coder's largest size class, which is 60 dB over the step.

The first layer has only such bands, at a coarser step. The second has all that is left, at the block's own step.
The bytes are the length of the first layer in words, and then the words of each.
"""

import numpy as np

from micmesh.dsp.codec.codebook import BANDS, BOOK, MOST_ENERGIES, WIDTH
from micmesh.dsp.primitives._samples import pack, unpack
from micmesh.dsp.primitives.units import Samples

_COARSER = 32  # a power of two, so that the layers add up exactly
_WORD_BYTES = 4
_MOST_WORDS = 255


def pack_layers(spectrum: Samples, step: float) -> bytes | None:
    """None if the spectrum is too loud even for two."""
    levels = np.rint(spectrum / np.float32(step)).reshape(BANDS, WIDTH)
    is_loud = np.square(levels, dtype=float).sum(axis=1, keepdims=True) > MOST_ENERGIES[-1]
    rough = np.where(is_loud, _COARSER * np.rint(levels / _COARSER), np.float32(0))
    first, second = pack(BOOK, rough.ravel(), _COARSER), pack(BOOK, (levels - rough).ravel(), 1)
    if first is None or second is None or len(first) > _WORD_BYTES * _MOST_WORDS:
        return None
    return bytes([len(first) // _WORD_BYTES]) + first + second


def unpack_layers(packed: bytes, step: float, spectrum: Samples) -> bool:
    """Fills `spectrum`, and says whether the bytes could have come from `pack_layers`."""
    if not packed:
        return False
    cut, rough = 1 + _WORD_BYTES * packed[0], np.zeros_like(spectrum)
    if not (unpack(BOOK, packed[1:cut], _COARSER, rough) and unpack(BOOK, packed[cut:], 1, spectrum)):
        return False
    spectrum[:] = (spectrum + rough) * np.float32(step)
    return True
