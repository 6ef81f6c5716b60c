"""What a refining net is told about each class in each bin. Every cue is a ratio, so none depends on the level."""

from typing import NamedTuple

from micmesh.dsp.mwf.covariances import Indices
from micmesh.dsp.primitives.units import Floats, Spectra

BIN_FEATURES = 38  # `features_reference.describe` lists them; the judge's opinions of the class as a whole follow

# The rows of `View.room`: the noise floor; the mics' mean power in the last frame, in this one, and a little smoothed;
# and the logarithm of the frequency in kHz.
FLOOR, BEFORE, NOW, TYPICAL, LOG_KHZ = range(5)


class View(NamedTuple):
    """What a band knows of a frame before any fit. Arrays are (class, bin) if not said."""

    at_reference: Spectra
    heard: Floats  # its power
    share: Floats  # of the references' power
    past: Floats  # (class, 3, bin): the last frame's power, its echo, and its long mean
    scores: Floats  # the match to the direct path
    room: Floats  # (5, bin)
    scalars: (
        Floats  # (4, class): whether the band rested, the mics present, the class's frames_adapted, its path's clarity
    )

    def only(self, rows: Indices) -> "View":
        by_class = self.heard[rows], self.share[rows], self.past[rows], self.scores[rows]
        return View(self.at_reference[rows], *by_class, self.room, self.scalars.take(rows, 1))
