"""What the stages of the filter hand to each other. The last source is always the noise.

A frame x has the covariance S = sum of v R: powers v times spatial covariance matrices (SCMs) R, of which each source
has three parts. Q is the inverse of S, the precision, and u = Q x is the whitened frame.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.native import Indices
from micmesh.dsp.primitives.units import Floats, Spectra

LONG, SHORT, DIFFUSE = PARTS = range(3)
USUAL, BEFORE, PAST_POWERS = 3, 4, 5


class Observation(NamedTuple):
    frame: Spectra  # (mic, bin), divided by `amplitude`; zero where a microphone is missing
    present: NDArray[np.bool_]  # (mic,)
    level: Floats  # (bin,): the mean power of the microphones, before the division
    amplitude: Floats  # (bin,): the root of `level`
    floor: Floats  # (bin,): the least `level` of late
    rise: Floats  # (bin,): `level` over the last frame's
    mean: Floats  # (bin,): the mean power of `frame`


class History(NamedTuple):
    """What is known of each source before the frame."""

    references: Indices  # its microphone
    powers: Floats  # (source, 5, bin), undivided: each part's last; its USUAL mean; its reference's the frame BEFORE
    chances: Floats  # (source, 2): of being audible, and of speaking
    path_age: Floats  # frames since the tracker last changed its direct path, which it does while it hears the talker
    learned_frames: Floats


class Fit(NamedTuple):
    """The model solved for one frame and some of the sources."""

    sources: Indices
    learners: Indices  # the rows that are to learn from it. There are none unless it is the frame's last fit.
    power: Floats  # (part, source, bin), at each source's reference
    voices: Spectra  # (source, bin): the Wiener estimate at each reference
    error: Floats  # (source, bin): roughly, the power by which that estimate is wrong
    observed: Floats  # (part, source, bin): v u^H R u, or how many microphones' worth of the frame the part explains
    expected: Floats  # v tr(Q R), or how many it would explain if its power were right
    whitened: Spectra  # (source, bin): u at each reference
    precision: Floats  # likewise, the diagonal of Q
    mic_whitened: Spectra  # (mic, bin), and 1 where a band does not use the microphone
    mic_precision: Floats  # likewise
    mean_levels: Floats  # (source, bin): its mean power over the microphones, when it has 1 at its reference
    low_images: (
        Spectra  # (source, mic, bin): the Wiener estimate at each of the band's microphones. Only in a last fit.
    )
    high_images: Spectra  # likewise, of the sources that learn


def power_of(spectra: NDArray[np.complexfloating]) -> Floats:
    return np.asarray(np.square(spectra.real) + np.square(spectra.imag))
