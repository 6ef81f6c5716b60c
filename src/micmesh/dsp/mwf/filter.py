"""One frame through the multichannel Wiener filter (MWF).

1. Each waking source's powers are guessed from the last frame, and the spatial model is solved with them.
2. From how that fits, the network says who is sounding, and corrects their powers. It stands for many rounds of EM.
3. The model is solved again. Each talker's estimate is s = (sum of v R)[reference] S^-1 x.
4. A post-filter mixes that estimate with a few related spectra.

The SCMs learn from the second solve, after the frame has been sent. Arrays are (source, bin), and noise comes last.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from micmesh.dsp.mwf import features
from micmesh.dsp.mwf.covariances import PARTS, SHORT, Former, Indices, carry_over, power_of
from micmesh.dsp.mwf.features import Observation, TalkerCues
from micmesh.dsp.mwf.grid import BINS, CELL_OF_BIN, GROUP, GROUPS, JUDGED, smooth
from micmesh.dsp.mwf.model import Fit, SpatialModel
from micmesh.dsp.mwf.network import Network, Tensor
from micmesh.dsp.mwf.steering import SteeringVectors
from micmesh.dsp.primitives.units import Floats, Spectra

LOW_MICS, HIGH_MICS = 26, 12
POWER_RANGE = 1e-6, 300.0  # over the room's level
GROUP_OF_BIN = CELL_OF_BIN // GROUP

_AUDIBLE_CHANCE = 0.02  # below it, a talker is left out of the second solve; a muted onset costs far more than that
_LEARNING_CHANCE = 0.5
_FRAMES_TO_SLEEP, _WOKEN = 16, 2
_FIRST_SPLIT = np.array([0.6, 0.3, 0.1], np.float32)[:, None, None]  # of a source's power among its parts
_FIRST_MIC_NOISE = np.full((1, BINS), 2e-3, np.float32)


class Separation(NamedTuple):
    """Rows are the wanted talkers. Spectra are on the scale of the microphones, and zero for a talker who is silent."""

    voices: Spectra
    references: Spectra
    error: Floats  # the energy by which the model expects a voice to be wrong
    activity: Floats  # (talker, 2): logits of being audible, and of speaking
    learned_frames: Floats


class Trace(NamedTuple):
    """What the last frame was made from, for `learn` and for training. Spectra are divided by the room's amplitude."""

    seen: Observation
    base: Floats  # the powers that the network corrected
    fit: Fit
    rows: list[int]  # of the fit, which went through the post-filter
    at_reference: Spectra  # for those rows
    first: Spectra  # their estimates by the first solve
    innovation: Spectra  # what the other microphones could not foretell of their references, in the first solve


def post_filter(xp: Tensor, gains: Tensor, voices: Tensor, at_reference: Tensor, first: Tensor, own: Tensor) -> Tensor:
    """`gains` is (gain, talker, bin). A gain that varies within the window mixes neighbouring bins."""
    below, above = xp.roll(voices, 1, -1), xp.roll(voices, -1, -1)
    terms = voices, at_reference - voices, first - voices, own, below + above, 1j * (below - above)
    return voices + sum(gain * term for gain, term in zip(gains, terms, strict=True))


class WienerFilter:
    def __init__(self, network: Network) -> None:
        self.network = network
        self.model = SpatialModel(LOW_MICS, HIGH_MICS)
        self.trace: Trace | None = None
        self._seen: Observation | None = None
        self._has_unlearned_frame = False
        self._post_filtered: dict[int, tuple[int, Floats, Spectra]] = {}  # by talker: row of the fit, gains, voice
        # By source, and not divided by the room's level: each part's last power; the mean power; the last reference's.
        self._past: Floats = np.zeros((0, len(PARTS) + 2, BINS), np.float32)
        self.chances: Floats = np.zeros((0, 2), np.float32)  # by source: of being audible, and of speaking
        self._quiet_frames = np.zeros(0, int)  # since each source was audible
        self._path_age: Floats = np.zeros((0, 1), np.float32)
        self._innovation: Floats = np.zeros((0, GROUPS), np.float32)  # each microphone's mean of late

    def rearrange(self, talkers: Former, mics: Former, references: Sequence[int]) -> None:
        self.learn()
        sources = [*talkers, len(self._past) - 1 if len(self._past) else None]
        self.references = np.array([*references, 0])
        self._past, self.chances = carry_over(self._past, sources), carry_over(self.chances, sources)
        self._path_age = carry_over(self._path_age, sources)
        self._quiet_frames = carry_over(self._quiet_frames, sources)
        self._innovation = carry_over(self._innovation - 1, mics) + 1
        self._steering = SteeringVectors(len(sources), len(mics))
        self.model.rearrange(sources, mics, references)
        self.network.rearrange(sources)

    def steer(self, paths: Floats, renewed: Sequence[int]) -> None:
        """Takes the direct paths, as (talker, mic, delay and strength). Call it after every `rearrange`."""
        self.learn()
        self._path_age[[*renewed]] = 0
        for talker in self._steering.steer(np.pad(paths, ((0, 1), (0, 0), (0, 0)))):
            self.model.start(talker, self._steering.path(talker))

    def speaking_chance(self, talker: int) -> float:
        return float(self.chances[talker, 1])

    def path_likeness(self, talker: int) -> Floats:
        return self._steering.likeness(talker)

    def separate(self, spectra: Spectra, present: NDArray[np.bool_], wanted: Sequence[int]) -> Separation:
        """`spectra` is (mic, bin), and zero where a microphone is not `present`."""
        self.learn()
        self._seen = seen = Observation.of(spectra, present, self._seen)
        self._path_age += 1
        cues = self._cues(seen)
        awake = self._wake(cues, wanted)
        guess, cues = self._guess(seen, cues)[:, awake], TalkerCues._make(each[awake] for each in cues)
        first = self.model.solve(seen.frame, present, awake, guess, _FIRST_MIC_NOISE, last=False)

        base = first.power * (smooth(first.observed) / smooth(first.expected)).clip(0.01, 100)
        base = np.minimum(base + _FIRST_SPLIT * 0.03 * first.power.sum(0) * (first.power == 0), 30) + 1e-7
        power_features = features.power_features(seen, cues, self.model, first, base)
        corrections, activity = self.network.powers(power_features, awake.tolist())
        mic_features, innovation = features.mic_features(seen, self.model, first, self._innovation)
        mic_noise = np.exp(self.network.mic_noise(mic_features))[:, GROUP_OF_BIN]
        self._innovation[present] += 0.05 * (np.minimum(innovation, 30) - self._innovation)[present]
        self.chances[awake] = expit(activity)
        self.chances[-1] = 1
        self._quiet_frames = np.where(self.chances[:, 0] > _AUDIBLE_CHANCE, 0, self._quiet_frames + 1)

        sounding = np.flatnonzero(self.chances[awake, 0] > _AUDIBLE_CHANCE)  # among those awake
        scales = np.exp(np.minimum(np.moveaxis(corrections[sounding], -1, 0), 25))[..., CELL_OF_BIN]
        power = (base[:, sounding] * scales).clip(*POWER_RANGE)
        fit = self.model.solve(seen.frame, present, awake[sounding], power, mic_noise, last=True)

        talkers = [talker for talker in wanted if talker in fit.sources]
        rows = np.searchsorted(fit.sources, talkers).tolist()
        unforeseen = first.whitened * (cues.is_present / first.precision)
        terms = (each[sounding[rows]] for each in (cues.at_reference, first.voices, unforeseen))
        self.trace = Trace(seen, base[:, sounding], fit, rows, *terms)
        self._has_unlearned_frame = True
        voices, error = self._finish(self.trace, talkers)
        found = [talkers.index(talker) if talker in talkers else None for talker in wanted]
        return Separation(
            np.asarray(carry_over(voices, found) * seen.amplitude, np.complex64),
            spectra[self.references[[*wanted]]],
            carry_over(error, found),
            activity[np.searchsorted(awake, wanted)],
            self.model.learned_frames[[*wanted]],
        )

    def filter_also(self, talker: int, spectra: Spectra) -> tuple[Spectra, Spectra] | None:
        """A talker's voice in the latest frame, and what that frame's filter makes of other `spectra` (mic, bin).

        None if the talker was silent, or if the filter has since learned from the frame, and so is no longer the same.
        """
        if not (self._has_unlearned_frame and self.trace and talker in self._post_filtered):
            return None
        (row, gains, voice), seen, reference = self._post_filtered[talker], self.trace.seen, self.references[talker]
        frame = spectra * (seen.present[:, None] / seen.amplitude)
        other, whitened = self.model.apply(self.trace.fit, row, frame)
        own = whitened * (seen.present[reference] / self.trace.fit.precision[row])
        # The first solve's filter is not kept, so the second's stands in for it.
        return voice * seen.amplitude, post_filter(np, gains, other, frame[reference], other, own) * seen.amplitude

    def learn(self) -> None:
        """Learns from the latest frame, unless that is done."""
        if not (self._has_unlearned_frame and self.trace):
            return
        self._has_unlearned_frame = False
        seen, fit = self.trace.seen, self.trace.fit
        self.model.learn(fit, self.chances[fit.sources, 1] > _LEARNING_CHANCE, seen.amplitude, seen.present)
        total = fit.power.sum(0)
        posterior = np.minimum(power_of(fit.voices) + fit.error, POWER_RANGE[1])
        posterior[-1] = total[-1]
        parts, usual, before = self._past[:, : len(PARTS)], self._past[:, -2], self._past[:, -1]
        parts[:] = 0
        parts[fit.sources] = ((0.8 * fit.power / total + 0.2 * _FIRST_SPLIT) * (posterior * seen.level)).swapaxes(0, 1)
        usual += 0.03 * (parts.sum(1) + 1e-6 * seen.floor - usual)
        before[:] = seen.power[self.references] * seen.level

    def _cues(self, seen: Observation) -> TalkerCues:
        at_reference, is_present = seen.frame[self.references], seen.present[self.references, None]
        loudness = np.square(smooth(seen.power[self.references]) + 1e-6)
        loudness[-1] = 0
        usual, before = (self._past[:, -2:] / seen.level).swapaxes(0, 1)
        match, clarity = self._steering.match(seen.frame, seen.power, seen.present)
        return TalkerCues(
            at_reference, before, loudness / loudness.sum(0), usual, match, clarity, self._path_age, is_present
        )

    def _wake(self, cues: TalkerCues, wanted: Sequence[int]) -> Indices:
        """The sources that this frame is solved for. A rival who has been quiet sleeps, and then costs next to nothing.

        The few whose direct paths fit the frame best are woken for it. A wanted talker never sleeps, so none is muted.
        """
        is_awake = (self._quiet_frames < _FRAMES_TO_SLEEP) | (cues.clarity[:, 0] == 0)
        is_awake[[*wanted]] = True
        asleep = np.flatnonzero(~is_awake)
        is_awake[asleep[np.argsort(-cues.match[asleep].mean(1))[: _WOKEN + len(asleep) // 4]]] = True
        return np.flatnonzero(is_awake)

    def _guess(self, seen: Observation, cues: TalkerCues) -> Floats:
        """(part, source, bin): mostly the last frame's powers, and a share of what each reference has now."""
        heard = np.where(cues.is_present, smooth(seen.power[self.references]) * cues.share, 0.3)
        fresh = 0.1 * (0.05 + self.chances[:, 1:]) * heard
        fresh[-1] = 0.05 * seen.floor / seen.level + 0.02
        guess = 0.9 * self._past[:, : len(PARTS)].swapaxes(0, 1) / seen.level + _FIRST_SPLIT * fresh
        guess = guess.clip(*POWER_RANGE)
        guess[SHORT, self.chances[:, 0] <= _AUDIBLE_CHANCE] = 0
        return np.asarray(guess)

    def _finish(self, trace: Trace, talkers: list[int]) -> tuple[Spectra, Floats]:
        """Post-filters the wanted talkers who are sounding. Returns their voices and errors."""
        seen, _, fit, rows, at_reference, first, innovation = trace
        echo = self._past[talkers, : len(PARTS)].sum(1) / seen.level
        gains = self.network.gains(
            talkers,
            features.gain_features(at_reference, first, fit, rows, echo),
            features.poolings(seen, at_reference, fit.voices[rows], fit.error[rows]),
        )
        by_bin = np.moveaxis(gains, -1, 0)[..., CELL_OF_BIN]
        voices = post_filter(np, by_bin, fit.voices[rows], at_reference, first, innovation)
        self._post_filtered = dict(zip(talkers, zip(rows, by_bin.swapaxes(0, 1), voices, strict=True), strict=True))
        return voices, fit.error[rows] @ (seen.level * JUDGED)
