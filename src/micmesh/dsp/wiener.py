"""One frame through the whole filter: who is sounding, then each wanted voice, band by band.

Most of speech's energy, and so of any error, is in the lowest band. It gets the most mics and two rounds of
refinement, and runs on every frame, as the sentinel. The others run only while a wanted talker sounds, or to learn.
"""

from collections.abc import Callable, Collection, Sequence
from functools import cache
from importlib.resources import files
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.band import BIN_CUES, NOISE, STRANGER, Band
from micmesh.dsp.hearing import Hearing, hear
from micmesh.dsp.perceptron import Perceptron
from micmesh.dsp.presence import CLASS_CUES, OPINIONS, Presence
from micmesh.dsp.shapes import Former, Indices
from micmesh.dsp.stft import BINS
from micmesh.dsp.units import Floats, Spectra

WEIGHTS_FILE = "wiener.npz"
BANDS = (range(8, 200), 24, 4), (range(200, 456), 16, 6), (range(456, BINS), 11, 8)  # bins, mics, frames an update

_WAKING_CHANCE = 0.03  # of a wanted talker being audible; a muted onset costs far more than a wasted frame
_LINGERING_FRAMES = 3
_SOUNDING_CHANCE = 0.2  # below it, another talker is left out of the upper bands
_LEARNING_ACTIVITY, _LEARNING_SHARE = 0.08, 0.3  # the least for a class to learn: outright, and of the most active
_SCHOOLED_FRAMES = 50  # from then on, a dozing filter's upper bands learn a talker only in short spells
_SPELL_FRAMES, _SPELL_EVERY = 4, 24
_STRANGER_FRAMES = 8  # a shape with fewer behind it is not worth inheriting
_STRANGER_GONE_FRAMES = 100


class Nets(NamedTuple):
    first_judge: Perceptron
    first_refiner: Perceptron
    second_judge: Perceptron
    second_refiner: Perceptron
    upper_refiner: Perceptron


_JUDGE, _REFINER = (CLASS_CUES, 48, OPINIONS), (BIN_CUES + OPINIONS, 32, 2)
NET_SIZES = _JUDGE, _REFINER, _JUDGE, _REFINER, _REFINER


def nets_from(weights: Floats, make: Callable[[Floats, int, int, int], Perceptron] = Perceptron) -> Nets:
    parts = np.split(weights, np.cumsum([Perceptron.size(*sizes) for sizes in NET_SIZES[:-1]]))
    return Nets(*(make(part, *sizes) for part, sizes in zip(parts, NET_SIZES, strict=True)))


@cache
def trained_nets() -> Nets:
    with files(__package__).joinpath(WEIGHTS_FILE).open("rb") as file:
        return nets_from(np.load(file)["weights"])


class Separation(NamedTuple):
    voices: Spectra  # (class, bin), each at its reference; zeros where a class was not filtered
    error: Floats  # (class, bin), the power that the model expects each voice to be wrong by
    misfit: Floats  # (band,), 1 if the frame is as the model expects, and 0 if the band did not run
    dozing: bool


class WienerFilter:
    def __init__(self, nets: Nets | None = None, bands: Sequence[tuple[range, int, int]] = BANDS) -> None:
        self.bands = [Band(*band) for band in bands]
        self.presence = Presence()
        self.hearing: Hearing | None = None
        self._nets = nets or trained_nets()
        self._frames = self._awake_until = self._stranger_heard_at = 0
        self._lesson: tuple[list[Band], Indices] | None = None

    def rearrange(self, talkers: Former, mics: Former, references: Sequence[int]) -> None:
        """A talker who is new inherits what was learned of the stranger: that is most likely who it was."""
        self.learn()
        learned = self.bands[0].learned_frames
        classes = [*talkers, *(range(len(learned))[STRANGER:] or (None, None))]
        if len(learned) and talkers.count(None) == 1 and learned[STRANGER] >= _STRANGER_FRAMES and INHERIT:
            classes[talkers.index(None)], classes[STRANGER] = classes[STRANGER], None
        self._rearrange(classes, mics, references)

    def separate(self, spectra: Spectra, present: NDArray[np.bool_], wanted: Collection[int]) -> Separation:
        """Missing mics must be zero in `spectra`, and at least one must be present."""
        self.learn()
        self._frames += 1
        self.hearing = hearing = hear(spectra, present, self.hearing)
        (low, *upper), presence, nets = self.bands, self.presence, self._nets
        everyone = np.arange(len(presence.audible), dtype=np.int32)
        was_audible = presence.audible
        presence.hear(hearing, low)
        low.guess(hearing, everyone)
        opinions = presence.judge(nets.first_judge, low)
        trims = {low: low.refine(nets.first_refiner, opinions)}
        if (presence.audible[list(wanted)] > _WAKING_CHANCE).any():
            self._awake_until = self._frames + _LINGERING_FRAMES
        if awake := self._frames < self._awake_until:
            opinions = presence.judge(nets.second_judge, low)
            trims[low] = low.refine(nets.second_refiner, opinions)

        learning = presence.activity > max(_LEARNING_ACTIVITY, _LEARNING_SHARE * presence.activity[:NOISE].max())
        learning[NOISE] = True
        learning[STRANGER] &= STRANGER_LEARNS
        sounding = np.maximum(presence.audible, was_audible) > _SOUNDING_CHANCE
        sounding[list(wanted)] |= awake
        sounding[STRANGER:] = True
        for band in upper:
            if awake or self._has_lesson(band, learning):
                band.guess(hearing, everyone[sounding])
                trims[band] = band.refine(nets.upper_refiner, opinions)
            else:
                band.rest()
        presence.finish()
        self._lesson = list(trims), everyone[learning]
        return self._collect(trims, awake)

    def learn(self) -> None:
        """Learns from the latest frame, unless that is done."""
        if self._lesson is None:
            return
        (bands, classes), self._lesson = self._lesson, None
        for band in bands:
            band.finish()
            band.learn(classes)
        learned = self.bands[0].learned_frames
        if len(learned) + STRANGER in classes:
            self._stranger_heard_at = self._frames
        elif learned[STRANGER] and self._frames > self._stranger_heard_at + _STRANGER_GONE_FRAMES:
            self._rearrange([*range(len(learned) - 2), None, len(learned) - 1], range(self._mics), self._references)

    def _rearrange(self, classes: Former, mics: Former, references: Sequence[int]) -> None:
        self._mics, self._references = len(mics), references
        self.presence.rearrange(classes, mics, references)
        for band in self.bands:
            band.rearrange(classes, mics, references)

    def _has_lesson(self, band: Band, learning: NDArray[np.bool_]) -> bool:
        learned = band.learned_frames[:NOISE][learning[:NOISE]]
        return bool(learned.size and (learned.min() < _SCHOOLED_FRAMES or self._frames % _SPELL_EVERY < _SPELL_FRAMES))

    def _collect(self, trims: dict[Band, Floats], awake: bool) -> Separation:
        shape = len(self.presence.audible), BINS
        voices, error, misfit = np.zeros(shape, "c8"), np.zeros(shape, "f4"), np.zeros(len(self.bands), "f4")
        for band, trim in trims.items():
            fit = band.fit
            voices[fit.classes, band.bins] = fit.voices * trim if awake else fit.voices
            error[fit.classes, band.bins] = fit.error
            misfit[self.bands.index(band)] = fit.explained.sum() / fit.due.sum()
        return Separation(voices, error, misfit, not awake)


INHERIT = STRANGER_LEARNS = True
