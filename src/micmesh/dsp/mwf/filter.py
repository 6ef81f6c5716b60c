"""One frame through the whole filter: who is sounding, then each wanted voice, in a low band and a high one.

The low band holds most of speech's energy and is least upset by a talker's sway, so it gets the most mics. Its first
fit is also the sentinel, and is all that runs while no wanted talker sounds, but for short spells of learning.
Between turns not even that runs, in the frames that the lookout passes.
"""

from collections.abc import Callable, Sequence
from functools import cache
from importlib.resources import files
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.band import Band, Span
from micmesh.dsp.mwf.covariances import NOISE, UNKNOWN_SOURCE, Former
from micmesh.dsp.mwf.features import BIN_FEATURES
from micmesh.dsp.mwf.observation import Observation, observe
from micmesh.dsp.mwf.pregate import VadPreGate
from micmesh.dsp.mwf.steering import SteeringVectors
from micmesh.dsp.mwf.vad import LOGITS, SOURCE_FEATURES, TalkerVad
from micmesh.dsp.primitives.mlp import Mlp
from micmesh.dsp.primitives.stft import BINS
from micmesh.dsp.primitives.units import Floats, Spectra

WEIGHTS_FILE = "weights.npz"
LOW = Span(range(8, 200), most_mics=24, frames_per_update=4, loading=7e-4)  # 62 Hz to 1.6 kHz
HIGH = Span(range(200, 936), most_mics=12, frames_per_update=4, loading=2e-3)  # odd costs as much as the next even

_MISMATCH_EDGES = [0, 200, 456]  # in bins
_WAKING_CHANCE = 0.03  # of a wanted talker being audible; a muted onset costs far more than a wasted frame
_LINGERING_FRAMES = 3
_PAUSE_FRAMES = 12  # of dozing, before the lookout takes over; so within a turn it never does
_SOUNDING_CHANCE = 0.2  # below it, another talker is left out of the rest of the frame
_LEARNING_ACTIVITY, _LEARNING_SHARE = 0.06, 0.2  # the least for a class to learn: outright, and of the most active
_ADAPTED_FRAMES = 50  # from then on, a dozing filter's band learns a talker only in short spells
_LOW_SPELLS, _HIGH_SPELLS = (6, 12), (4, 24)  # frames, in every so many
_SLEEPY_SPELLS = 4, 24  # what the lookout passes is well foretold, so there is less to learn from it
_NOISE_EVERY = 2  # frames


class Nets(NamedTuple):
    """A first round aims at the true powers; a second at whatever powers give the least error in the voices."""

    judge: Mlp
    first_low: Mlp
    second_low: Mlp
    first_high: Mlp
    second_high: Mlp


_VAD, _REFINER = (SOURCE_FEATURES, 96, LOGITS), (BIN_FEATURES + LOGITS, 32, 3)
NET_SIZES = _VAD, *[_REFINER] * 4


def nets_from(weights: Floats, make: Callable[[Floats, int, int, int], Mlp] = Mlp) -> Nets:
    parts = np.split(weights, np.cumsum([Mlp.size(*sizes) for sizes in NET_SIZES[:-1]]))
    return Nets(*(make(part, *sizes) for part, sizes in zip(parts, NET_SIZES, strict=True)))


@cache
def trained_nets() -> Nets:
    with files(__package__).joinpath(WEIGHTS_FILE).open("rb") as file:
        return nets_from(np.load(file)["weights"])


class Separation(NamedTuple):
    voices: Spectra  # (talker, bin), each at its reference; zeros where a talker was not filtered
    error: Floats  # (talker, bin), the power that the model expects each voice to be wrong by
    mismatch: Floats  # low, middle and high: 1 if the frame is as the model expects, and 0 if it was not fitted
    dozing: bool
    fitted: bool = True  # if not, the lookout passed the frame, and the arrays are empty


_ASLEEP = Separation(np.zeros(0, np.complex64), np.zeros(0), np.zeros(0), dozing=True, fitted=False)


class WienerFilter:
    def __init__(self, nets: Nets | None = None, bands: tuple[Band, Band] | None = None, sleeps: bool = True) -> None:
        self.bands = bands or (Band(LOW), Band(HIGH))
        self.presence = TalkerVad()
        self.hearing: Observation | None = None
        self._nets = nets or trained_nets()
        self._pregate = VadPreGate(self.bands[0])
        self._sleeps = sleeps
        self._wanted: Sequence[int] = ()
        self._frames = self._awake_until = self._watchful_until = 0
        self._scm_update: list[Band] | None = None

    def rearrange(self, talkers: Former, mics: Former, references: Sequence[int]) -> None:
        self.learn()
        classes = [*talkers, *(range(len(self.presence.audible))[UNKNOWN_SOURCE:] or (None, None))]
        self._pregate.stand_down()
        self.presence.rearrange(classes, mics, references)
        for band in self.bands:
            band.rearrange(classes, mics, references)

    def aim(self, delays: Floats, strengths: Floats) -> None:
        """Gives the direct paths (talker, mic). Call it after every `rearrange`, and whenever they change."""
        self.learn()
        self._steering = SteeringVectors(*np.pad(np.array([delays, strengths], np.float32), ((0, 0), (0, 2), (0, 0))))
        for band in self.bands:
            band.aim(self._steering)

    def separate(
        self, spectra: Spectra, present: NDArray[np.bool_], wanted: Sequence[int], light: bool = False
    ) -> Separation:
        """Missing mics must be zero in `spectra`, and at least one must be present. If `light`, there is one round."""
        self.learn()
        self._frames += 1
        self.hearing = hearing = observe(spectra, present, self._steering, self.hearing)
        (low, high), presence, nets = self.bands, self.presence, self._nets
        self._wanted = wanted
        if self._pregate.sees_nothing(hearing, wanted, presence.quiet) and not self._has_scm_update(
            low, _SLEEPY_SPELLS
        ):
            low.rested = True
            high.rest()
            return _ASLEEP
        everyone = np.arange(len(presence.audible), dtype=np.int32)
        was_audible = presence.audible
        low.guess(hearing, everyone)
        opinions = presence.judge(nets.judge, hearing, low)
        if presence.audible[wanted].max() > _WAKING_CHANCE:
            self._awake_until = self._frames + _LINGERING_FRAMES
        if awake := self._frames < self._awake_until:
            self.stay_up(_PAUSE_FRAMES)

        sounding = np.maximum(presence.audible, was_audible) > _SOUNDING_CHANCE
        sounding[wanted] |= awake
        sounding[UNKNOWN_SOURCE:] = True
        trims: dict[Band, Floats] = {}
        rounds = 2 if awake and not light else 1
        if awake or self._has_scm_update(low, _LOW_SPELLS):
            low.narrow(everyone[sounding])
            trims[low] = _refine(low, [nets.first_low, nets.second_low][:rounds], opinions)
        if awake or (trims and self._has_scm_update(high, _HIGH_SPELLS)):
            high.guess(hearing, everyone[sounding])
            trims[high] = _refine(high, [nets.first_high, nets.second_high][:rounds], opinions)
        self._scm_update = [*trims]
        return self._collect(trims, awake)

    def learn(self) -> None:
        """Learns from the latest frame, unless that is done."""
        if self._scm_update is None:
            return
        (low, high), refined, self._scm_update = self.bands, self._scm_update, None
        learning = self._learning()
        learning[NOISE] = self._frames % _NOISE_EVERY == 0
        low.remember(refined=low in refined)
        if low in refined:
            low.learn(learning)
        if high in refined:
            high.remember(refined=True)
            learning[:UNKNOWN_SOURCE] = (
                high.activity()[:UNKNOWN_SOURCE] > _LEARNING_ACTIVITY
            )  # a hiss has nothing in the low band
            high.learn(learning)
        else:
            high.rest()
        if self._sleeps and self._frames >= self._watchful_until:
            self._pregate.post(self._wanted)

    def stay_up(self, frames: int) -> None:
        """Has the judge hear every frame for a while."""
        self._watchful_until = max(self._watchful_until, self._frames + frames)
        self._pregate.stand_down()

    def _learning(self) -> NDArray[np.bool_]:
        activity = self.presence.activity
        learning = activity > max(_LEARNING_ACTIVITY, _LEARNING_SHARE * activity[:NOISE].max())
        learning[UNKNOWN_SOURCE:] = False
        return np.asarray(learning)

    def _has_scm_update(self, band: Band, spells: tuple[int, int]) -> bool:
        """Whether a dozing filter should run a band so as to learn."""
        learned = band.learned_frames[self._learning()]
        frames, period = spells
        return bool((learned < _ADAPTED_FRAMES).any() or self._frames % period < (frames if learned.size else 2))

    def _collect(self, trims: dict[Band, Floats], awake: bool) -> Separation:
        shape = len(self.presence.audible), BINS
        voices, error, fits = np.zeros(shape, "c8"), np.zeros(shape, "f4"), np.zeros((2, BINS), "f4")
        for band in trims or self.bands[:1]:
            fit = band.fit
            if awake:
                voices[fit.classes, band.bins] = band.voices(trims[band])
            error[fit.classes, band.bins] = fit.error
            fits[:, band.bins] = fit.explained.sum(0), fit.due.sum(0)
        explained, due = np.add.reduceat(fits, _MISMATCH_EDGES, 1)
        return Separation(voices[:UNKNOWN_SOURCE], error[:UNKNOWN_SOURCE], explained / (due + 1e-9), not awake)


def _refine(band: Band, nets: Sequence[Mlp], opinions: Floats) -> Floats:
    """One band's rounds follow each other, while its shapes are still in the cache. Returns the trims."""
    for net in nets:
        trims = band.refine(net, opinions, last=net is nets[-1])
    return trims if len(nets) > 1 else np.zeros_like(trims)  # only the second nets' are trained
