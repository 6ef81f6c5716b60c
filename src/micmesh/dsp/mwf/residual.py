"""Where the sound that the filter kept of a reference, and the sound that it removed, seem to have come from.

The guard's great fear is that the filter has taken its talker for someone else, and removed them. Direct paths and
the mics' levels speak to that from outside the filter's own loop.
"""

from collections.abc import Sequence

import numpy as np

from micmesh.dsp.mwf.band import Band
from micmesh.dsp.mwf.covariances import NOISE, UNKNOWN_SOURCE
from micmesh.dsp.mwf.observation import Observation, power_of
from micmesh.dsp.primitives.stft import BINS, JUDGED
from micmesh.dsp.primitives.units import Floats, Spectra

RESIDUAL_FEATURES = 12


def origins(
    hearing: Observation, fitted: Sequence[Band], references: Sequence[int], talker: int, voice: Spectra
) -> Floats:
    """(cue, kept or removed). Each is a mean over the bins, weighted by the power kept or removed in them."""
    reference = references[talker]
    powers = (power_of(np.array([voice, hearing.spectra[reference] - voice])) + 1e-6 * hearing.typical) * JUDGED[:BINS]
    weights = (powers / powers.sum(1, keepdims=True)).T

    scores, scale = hearing.matches.scores, hearing.matches.per_clarity
    own_path, paths = _apart(scores @ weights * scale[:, None], talker, leaving=0)
    own_level, levels = _apart(np.log(hearing.power / hearing.typical) @ weights, reference, leaving=-4)
    shares: Floats = np.zeros((len(scores), 2))
    mismatch = np.zeros(2)
    for band in fitted:
        explained = band.fit.explained.sum(0)
        shares[band.fit.classes] += band.fit.explained / explained @ weights[band.bins]
        mismatch += np.log(explained / band.fit.due.sum(0)) @ weights[band.bins]
    own_share, shares = _apart(shares, talker, leaving=0)
    others, frames_adapted = (
        shares[:UNKNOWN_SOURCE],
        np.log1p(np.minimum(fitted[0].learned_frames[:UNKNOWN_SOURCE], 300)) / 5,
    )

    cues = [
        *(own_path, paths.max(0), (paths[:UNKNOWN_SOURCE] * others).sum(0)),
        *(own_level, own_level - levels[references].max(0), own_level - levels.max(0)),
        *(own_share, others.max(0), frames_adapted @ others, shares[UNKNOWN_SOURCE], shares[NOISE], mismatch),
    ]
    return np.array(cues, np.float32).clip(-8, 8)


def _apart(rows: Floats, index: int, leaving: float) -> tuple[Floats, Floats]:
    """Takes one row out."""
    taken, rows[index] = rows[index].copy(), leaving
    return taken, rows
