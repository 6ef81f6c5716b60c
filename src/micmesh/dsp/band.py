"""The time-varying multichannel Wiener filter over one band of frequencies.

A frame is x ~ N(0, sum of v R) over classes: talkers, then a stranger (whoever has not been discovered), then noise.
Shapes R change slowly. Powers v change in every bin and frame: they are guessed from the last frame, the model is
solved, and a small net turns what the fit shows into better powers, in place of many rounds of EM.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.bearings import Bearings
from micmesh.dsp.hearing import Hearing, neighbourly, power_of, smooth
from micmesh.dsp.perceptron import Perceptron
from micmesh.dsp.shapes import Fit, Former, Indices, Shapes, carry_over
from micmesh.dsp.units import Floats, Spectra

STRANGER, NOISE = -2, -1
BIN_CUES = 31  # what the net is told of a class in a bin, besides the opinion of that class as a whole

_COHERENCE_PER_STRENGTH = 1.1  # the survey sees only coarse phases, so it understates a path
_MEMORY = 0.8  # how much of the first guess is the last frame's power
_DOUBT, _DOUBT_IF_MISSING = 1e-4, 1e6
_YOUNG_FRAMES = 60  # until then, a shape is updated twice as often


class Band:
    def __init__(self, bins: range, most_mics: int, frames_per_update: int) -> None:
        self.bins = slice(bins.start, bins.stop)
        self.shapes = Shapes(len(bins))
        self.mics: list[int] = []
        self.learned_frames: Floats = np.zeros(0, np.float32)
        self.fit: Fit
        self._most_mics = most_mics
        self._frames_per_update = frames_per_update
        self._pitch = np.log(np.array(bins, np.float32) / 128)
        self._pending: Floats = np.zeros(0, np.float32)
        self._past: Floats = np.zeros((0, 3, len(bins)), np.float32)  # last frame's power; its echo; its long mean
        self.rested = True

    def rearrange(self, classes: Former, mics: Former, references: Sequence[int]) -> None:
        """Takes every reference, then the first mics for which there is room."""
        former_rows = {mic: row for row, mic in enumerate(self.mics)}
        by_need = list(dict.fromkeys([*references, *range(len(mics))]))
        self.mics = sorted(by_need[: max(self._most_mics, len({*references}) + 1)])
        rows = [None if (before := mics[mic]) is None else former_rows.get(before) for mic in self.mics]
        self.shapes.rearrange(classes, rows, [*map(self.mics.index, references), None, None])
        self._past, self._pending = carry_over(self._past, classes), carry_over(self._pending, classes)
        self.learned_frames = carry_over(self.learned_frames, classes)

    def aim(self, bearings: Bearings) -> None:
        """Starts the shapes of talkers who have not been learned from yet at their direct paths."""
        phasors = bearings.phasors[self.bins][..., self.mics]
        for index in np.flatnonzero(self.learned_frames[:STRANGER] == 0) if len(phasors) else ():
            direct = np.zeros((len(self.mics), len(self._pitch)), np.complex64)
            coherent = _COHERENCE_PER_STRENGTH * phasors[:, index].T
            direct[:, : len(phasors)] = coherent / np.sqrt(np.maximum(1 - power_of(coherent), 0.2))
            self.shapes.start(int(index), direct)

    def guess(self, hearing: Hearing, classes: Indices) -> None:
        """Starts on a frame. `classes` are those that may be sounding, in order, and end with stranger and noise."""
        self._hearing = hearing
        self.frame = hearing.spectra[self.mics, self.bins]
        self._doubt = np.where(hearing.present[self.mics], _DOUBT, _DOUBT_IF_MISSING).astype(np.float32)
        self._typical = typical = 0.5 * neighbourly(hearing.typical[self.bins])
        references = self.shapes.references[classes]
        self._at_reference = self.frame[references]
        self._heard = hearing.power[self.mics, self.bins][references]
        loudness = 0.5 * neighbourly(self._heard)
        loudness[STRANGER:] = 0.3 * typical
        share = np.square(loudness / typical)
        self._share = share / share.sum(0)
        power = (1 - _MEMORY) * loudness * self._share + _MEMORY * self._past[classes, 0]
        power[NOISE] = 0.5 * hearing.floor[self.bins]
        self._solve(classes, power)

    def narrow(self, rows: Indices) -> None:
        """Goes on with only some of the fit's classes."""
        self._at_reference, self._heard, self._share = self._at_reference[rows], self._heard[rows], self._share[rows]
        self.fit = self.fit.only(rows)

    def refine(self, net: Perceptron, opinions: Floats) -> Floats:
        """Solves the frame again with better powers. Returns a last gain for each voice, (class, bin)."""
        fit = self.fit
        correction = neighbourly(fit.explained) / neighbourly(fit.due)
        cues = self._cues(correction, opinions)
        boost, trim = net(cues.reshape(len(cues), -1)).reshape(2, *fit.power.shape)
        correction[NOISE] = 1
        self._solve(fit.classes, fit.power * correction * np.exp(boost.clip(-20, 20)))
        return np.asarray((1 + 0.2 * trim).clip(0, 1.5))

    def finish(self) -> None:
        """Remembers the frame's powers for the next."""
        fit, (last, echo, usual) = self.fit, self._past.swapaxes(0, 1)
        echo *= 0.5
        echo += 0.5 * last
        last[:] = 0
        last[fit.classes] = _posterior(fit)
        usual[fit.classes] += 0.03 * (last[fit.classes] - usual[fit.classes])
        self.rested = False

    def rest(self) -> None:
        """Lets a frame go by."""
        if not self.rested:
            self._past[:, :2], self.rested = 0, True

    def image(self, index: int) -> Spectra:
        """A class as each of the band's mics heard it; silence if it took no part in the fit."""
        power = self.fit.power[self.fit.classes == index].sum(0)
        return np.asarray(self.shapes.spread(index, self.fit.whitened) * power, np.complex64)

    def learn(self, learning: NDArray[np.bool_]) -> None:
        """Learns the chosen classes from the frame, and updates the shapes that have waited longest."""
        for row in np.flatnonzero(learning[self.fit.classes]):
            self.shapes.gather(self.fit, int(row))
            self._pending[self.fit.classes[row]] += 1
            self.learned_frames[self.fit.classes[row]] += 1
        overdue = self._pending * (1 + (self.learned_frames < _YOUNG_FRAMES)) / self._frames_per_update
        for index in np.argsort(-overdue)[:2]:
            if overdue[index] >= 1:
                self.shapes.update(index, self._doubt < 1)
                self._pending[index] = 0

    def _solve(self, classes: Indices, power: Floats) -> None:
        power = np.minimum(np.maximum(power, 1e-6 * self._typical), 1e3 * self._typical)
        self.fit = self.shapes.fit(self.frame, self._doubt, classes, power)

    def _cues(self, correction: Floats, opinions: Floats) -> Floats:
        """(cue, class, bin): logarithms of ratios, but for the first and the last few."""
        fit, hearing, typical = self.fit, self._hearing, self._typical
        mics = max(int((self._doubt < 1).sum()), 1)
        cues = np.empty((BIN_CUES + len(opinions), *fit.power.shape), np.float32)
        posterior = _posterior(fit)
        powers = cues[1:15]
        powers[0], powers[1], powers[2] = fit.power, fit.voiced, fit.error
        powers[3], powers[4] = self._heard, power_of(self._at_reference - fit.voices)
        powers[5:8] = self._past[fit.classes].swapaxes(0, 1)
        powers[8, :, 1:], powers[8, :, 0] = posterior[:, :-1], posterior[:, 0]
        powers[9, :, :-1], powers[9, :, -1] = posterior[:, 1:], posterior[:, -1]
        powers[10], powers[11] = smooth(posterior, 9), hearing.floor[self.bins]
        powers[12], powers[13] = hearing.typical_before[self.bins], hearing.typical[self.bins]
        powers /= typical
        cues[15], cues[16] = fit.explained / fit.due, correction
        cues[17] = smooth(fit.explained, 33) / (smooth(fit.due, 33) + 1e-9)
        cues[18], cues[19] = fit.due / mics, fit.explained.sum(0) / mics
        cues[20], cues[21], cues[22] = fit.level, self._share, fit.power.sum(0) / typical
        ratios = cues[1:23]
        ratios += 1e-6
        np.log(ratios, out=ratios)
        ratios *= _SCALES
        cues[0], cues[23], cues[24], cues[25] = 1, self._pitch, self.rested, mics / 12 - 1
        cues[26] = np.log1p(np.minimum(self.learned_frames[fit.classes, None], 200)) / 2 - 1.5
        scores = 0.3 * hearing.matches.scores[fit.classes, self.bins]
        cues[27], cues[28], cues[29] = scores, smooth(scores + 1, 5) - 1, scores.max(0)
        cues[30] = 0.5 * hearing.matches.clarity[fit.classes, None]
        cues[BIN_CUES:] = opinions[:, fit.classes, None]
        return cues


_SCALES = np.array([0.2] * 12 + [0.5] * 2 + [1.0] * 3 + [0.3, 1, 1, 0.3, 1], np.float32)[:, None, None]


def _posterior(fit: Fit) -> Floats:
    """Each class's power, given the frame. Those with no reference have it from all mics alike."""
    power = (fit.voiced + fit.error) / fit.level
    power[STRANGER:] = fit.power[STRANGER:] * np.minimum(fit.explained[STRANGER:] / fit.due[STRANGER:], 10)
    return power
