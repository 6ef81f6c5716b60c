"""One frame through the multichannel Wiener filter (MWF).

1. Each waking source's powers are guessed from the last frame, and the spatial model is solved with them.
2. From how that fits, the network says who is sounding, and corrects their powers. It stands for many rounds of EM.
3. The model is solved again. Each talker's estimate is s = (sum of v R)[reference] S^-1 x.
4. A post-filter mixes that estimate with a few related spectra.

The SCMs learn from the second solve, after the frame has been sent. Arrays are (source, bin), and noise comes last.
"""

import cmath
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf import features, powers, spatial
from micmesh.dsp.mwf.covariances import Former, carry_over
from micmesh.dsp.mwf.frame import PAST_POWERS, Fit, History, Observation
from micmesh.dsp.mwf.grid import BINS, GROUPS
from micmesh.dsp.mwf.model import SpatialModel
from micmesh.dsp.mwf.network import Network
from micmesh.dsp.mwf.post_filter import post_filter
from micmesh.dsp.mwf.steering import SteeringVectors
from micmesh.dsp.native import Indices
from micmesh.dsp.primitives.scipy_kernels import expit
from micmesh.dsp.primitives.units import Floats, Spectra

LOW_MICS, HIGH_MICS = 26, 12

_AUDIBLE_CHANCE = 0.02  # below it, a talker is left out of the second solve; a muted onset costs far more than that
_LEARNING_CHANCE = 0.5
_FRAMES_TO_SLEEP, _WOKEN = 16, 2
_FIRST_MIC_NOISE = 2e-3
_NO_LEVEL = np.zeros(BINS, np.float32)


class Separation(NamedTuple):
    """Rows are the wanted talkers. Spectra are on the scale of the microphones, and zero for a talker who is silent."""

    voices: Spectra
    references: Spectra
    error: Floats  # the energy by which the model expects a voice to be wrong
    activity: Floats  # (talker, 2): logits of being audible, and of speaking
    is_finite: bool  # and so is the model


class Trace(NamedTuple):
    """What the last frame was made from, for `learn` and for training. Spectra are divided by the room's amplitude."""

    seen: Observation
    base: Floats  # the powers that the network corrected, of all who were awake
    fit: Fit
    rows: Indices  # of the fit, which went through the post-filter
    terms: Spectra  # (term, row, bin): what it mixed


class WienerFilter:
    def __init__(self, network: Network) -> None:
        self.network = network
        self.model = SpatialModel(LOW_MICS, HIGH_MICS)
        self.trace: Trace | None = None
        self.matched: tuple[Floats, Floats] | None = None  # the last frame against each talker's direct path
        self._has_unlearned_frame = False
        shapes = (PAST_POWERS, BINS), (2,), (), ()
        self.past = History(np.arange(0), *(np.zeros((0, *shape), np.float32) for shape in shapes))
        self._quiet_frames: list[int] = []  # since each source was audible
        self._innovation: Floats = np.zeros((0, GROUPS), np.float32)  # each microphone's mean of late

    def rearrange(self, talkers: Former, mics: Former, references: Sequence[int]) -> None:
        self.learn()
        sources = [*talkers, len(self._quiet_frames) - 1 if self._quiet_frames else None]
        self.model.rearrange(sources, mics, references)
        self.network.rearrange(sources)
        kept, chances, path_age = (carry_over(each, sources) for each in self.past[1:4])
        self.past = History(np.array([*references, 0]), kept, chances, path_age, self.model.learned_frames)
        self._quiet_frames = [0 if before is None else self._quiet_frames[before] for before in sources]
        self._innovation = carry_over(self._innovation - 1, mics) + 1
        self._first_mic_noise = np.full_like(self._innovation, _FIRST_MIC_NOISE)
        self.steering = SteeringVectors(len(sources), len(mics))

    def steer(self, paths: Floats, renewed: Sequence[int]) -> None:
        """Takes the direct paths, as (source, mic, delay and strength). Call it after every `rearrange`."""
        self.learn()
        self.past.path_age[[*renewed]] = 0
        for talker in self.steering.steer(paths):
            if not self.model.learned_frames[talker]:
                self.model.start(talker, self.steering.path(talker))

    def separate(self, spectra: Spectra, present: NDArray[np.bool_], wanted: list[int]) -> Separation:
        """`spectra` is (mic, bin). A microphone that is not `present` may have anything there."""
        self.learn()
        before = (self.trace.seen.level, self.trace.seen.floor) if self.trace else (_NO_LEVEL, _NO_LEVEL)
        frame, *levels = powers.observe(spectra, present, *before)
        seen, past = Observation(frame, present, *levels), self.past
        past.path_age[:] += 1
        match, clarity = self.matched = self.steering.match(seen)
        awake = self._wake(match, clarity, wanted)
        guess, shares = powers.guess(seen, past, awake, past.chances[:, 0] > _AUDIBLE_CHANCE)
        first = self.model.solve(seen, awake, guess, self._first_mic_noise, awake[:0])

        mic_features = features.mic_features(seen, first.mic_whitened, first.mic_precision, self._innovation)
        base, power_features = features.power_features(seen, past, first, shares, match, clarity)
        corrections, activity = self.network.powers(power_features.mT, awake)
        mic_noise = np.exp(self.network.mic_noise(mic_features.mT))
        past.chances[awake] = expit(activity)
        past.chances[-1] = 1
        sounding, learners = self._find_sounding(awake.tolist())
        fit = self.model.solve(seen, awake[sounding], powers.correct(base, corrections, sounding), mic_noise, learners)
        rows = np.array([row for row, source in enumerate(fit.sources.tolist()) if source in wanted], np.intp)
        voices, error = np.zeros((len(wanted), BINS), np.complex64), np.zeros(len(wanted), np.float32)
        talkers, terms = fit.sources[rows], voices[:0, None]
        if len(found := np.array([*map(wanted.index, talkers.tolist())])):
            gain_features, poolings, terms, error[found] = features.gain_features(
                seen, past, first, sounding[rows], fit, rows
            )
            self._gains = self.network.gains(talkers, gain_features.mT, poolings)
            self._voices = voices[found] = post_filter(
                self._gains, terms[0], terms[1], terms[2], terms[3], seen.amplitude
            )
        self.trace, self._has_unlearned_frame = Trace(seen, base, fit, rows, terms), True
        is_finite = cmath.isfinite(complex(fit.whitened[-1].sum()) + complex(voices.sum()) + float(activity.sum()))
        references = spectra[mics := past.references[wanted]]
        references[~present[mics]] = 0
        return Separation(voices, references, error, activity[awake.searchsorted(wanted)], is_finite)

    def filter_also(self, spectra: Spectra) -> dict[int, tuple[Spectra, Spectra]]:
        """Each wanted talker's voice in the latest frame, and what that frame's filter makes of other `spectra`.

        It leaves out who was silent, and everybody once the filter has learned from the frame, and so has changed.
        """
        if not (self._has_unlearned_frame and self.trace and len(rows := self.trace.rows)):
            return {}
        seen, fit = self.trace.seen, self.trace.fit
        frame, talkers = spectra * (1 / seen.amplitude).astype(np.complex64), fit.sources[rows]
        frame[~seen.present] *= 0  # what is not finite stays so, for the caller to see
        others, whitened = spatial.refilter(frame, self.model.bands, talkers, fit.power.take(rows, 1))
        mics = self.past.references[talkers]
        own = whitened[mics] * (seen.present[mics, None] / fit.precision[rows])
        # The first solve's filter is not kept, so the second's stands in for it.
        others = post_filter(self._gains, others, frame[mics], others, own, seen.amplitude)
        return dict(zip(talkers.tolist(), zip(self._voices, others, strict=True), strict=True))

    def weights(self, source: int) -> Floats | None:
        """Returns |w| of the latest solve, (mic, bin), for a talker's estimate w^H x. An unused microphone has 0.

        Returns None unless that talker spoke in the frame, and the filter has yet to learn from it.
        """
        if not (self._has_unlearned_frame and self.trace):
            return None
        fit, bands = self.trace.fit, self.model.bands
        rows = fit.learners[fit.sources[fit.learners] == source]
        if not len(rows):
            return None
        sources, power = fit.sources[rows], fit.power.take(rows, 1)
        selector, column = np.zeros((2, *self.trace.seen.frame.shape), np.complex64)
        selector[self.past.references[source]] = 1
        for band in bands:  # the reference's column of the sum of v R
            column[band.mics, band.bins] = spatial.images(selector, band, sources, power)[0]
        return np.asarray(abs(spatial.refilter(column, bands, sources, power)[1]))

    def learn(self) -> None:
        """Learns from the latest frame, unless that is done."""
        if self._has_unlearned_frame and self.trace:
            self._has_unlearned_frame = False
            seen, fit = self.trace.seen, self.trace.fit
            powers.remember(seen, self.past, fit)
            self.model.learn(fit, seen)

    def _wake(self, match: Floats, clarity: Floats, wanted: list[int]) -> Indices:
        """The sources that this frame is solved for. A rival who has been quiet sleeps, and then costs next to nothing.

        The few whose direct paths fit the frame best are woken for it. A wanted talker never sleeps, so none is muted.
        """
        clarities = clarity.tolist()
        quiet = (source for source, frames in enumerate(self._quiet_frames) if frames >= _FRAMES_TO_SLEEP)
        asleep = [source for source in quiet if clarities[source] != 0 and source not in wanted]
        if asleep:
            by_fit = (-match[asleep].sum(1)).argsort().tolist()
            asleep = [asleep[rank] for rank in by_fit[_WOKEN + len(asleep) // 4 :]]
        return np.array([source for source in range(len(clarities)) if source not in asleep], np.intp)

    def _find_sounding(self, awake: list[int]) -> tuple[Indices, Indices]:
        """Returns the rows of `awake` that are audible, and the rows of those that are to learn from the frame.

        It uses lists, since each kind of numpy call costs tens of microseconds after a solve has emptied the caches.
        """
        chances = self.past.chances.tolist()
        for source, (audible, _) in enumerate(chances):
            self._quiet_frames[source] = 0 if audible > _AUDIBLE_CHANCE else self._quiet_frames[source] + 1
        sounding = [row for row, source in enumerate(awake) if not self._quiet_frames[source]]
        learners = [index for index, row in enumerate(sounding) if chances[awake[row]][1] > _LEARNING_CHANCE]
        return np.array(sounding, np.intp), np.array(learners, np.intp)
