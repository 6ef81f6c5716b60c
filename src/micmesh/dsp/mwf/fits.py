"""What the guard is told of how a frame fitted each talker. `Separator.fits` names the fields."""

import numpy as np

from micmesh.dsp.native import Indices, kernel
from micmesh.dsp.primitives.units import Floats

FIT_FIELDS = 8
_MATCH_BANDS, _BAND_BINS = 4, 112
_MATCHED_BINS = _MATCH_BANDS * _BAND_BINS


@kernel("_fits")
def fits(
    match: Floats,
    clarity: Floats,
    chances: Floats,
    learned_frames: Floats,
    path_age: Floats,
    likeness: tuple[Floats, Floats],
    sources: Indices,
) -> tuple[Floats, Floats]:
    """Returns those sources' fits, and each pair's likeness. The last source, the noise, stands for an unknown one."""
    by_band = match[:, :_MATCHED_BINS].reshape(-1, _MATCH_BANDS, _BAND_BINS).mean(2)
    each = np.column_stack([by_band, clarity, chances[:, 0], learned_frames, path_age])
    pairs = np.stack(likeness, -1)
    each[-1] = pairs[-1] = pairs[:, -1] = 0
    return each[sources], pairs[np.ix_(sources, sources)]
