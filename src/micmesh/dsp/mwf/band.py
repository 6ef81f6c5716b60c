"""The time-varying multichannel Wiener filter over one band of frequencies.

A frame is x ~ N(0, sum of v R) over classes: talkers, then a stranger (whoever has not been discovered), then noise.
Shapes R change slowly. Powers v change in every bin and frame: they are guessed from the last frame, the model is
solved, and a small net turns what the fit shows into better powers, in place of many rounds of EM.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf import _cues
from micmesh.dsp.mwf.covariances import UNKNOWN_SOURCE, Fit, Former, Indices, SpatialCovariances, carry_over
from micmesh.dsp.mwf.features import BEFORE, FLOOR, LOG_KHZ, NOW, TYPICAL, View
from micmesh.dsp.mwf.observation import Observation, power_of
from micmesh.dsp.mwf.steering import MATCHED_BINS, SteeringVectors
from micmesh.dsp.primitives.mlp import Mlp
from micmesh.dsp.primitives.units import Floats, Spectra

POSTFILTER_SCALE = 0.2

_COHERENCE_PER_STRENGTH = 1.35  # the survey sees only coarse phases, so it understates a path
_LOADING, _LOADING_IF_MISSING = 1e-4, 1e6
_YOUNG_FRAMES = 60  # until then, a shape is updated twice as often


class Span(NamedTuple):
    bins: range
    most_mics: int
    frames_per_update: int  # of a shape
    loading: float  # keeps a shape from trusting a null that the talker will have swayed out of


class Band:
    def __init__(self, span: Span) -> None:
        bins, self._most_mics, self._frames_per_update, loading = span
        self.bins = slice(bins.start, bins.stop)
        self.shapes = SpatialCovariances(len(bins), loading)
        self.mics: list[int] = []
        self.learned_frames: Floats = np.zeros(0, np.float32)
        self.fit: Fit
        self._log_khz = np.log(np.array(bins, np.float32) / 128)
        self._pending: Floats = np.zeros(0, np.float32)
        self._past: Floats = np.zeros((0, 3, len(bins)), np.float32)  # last frame's power; its echo; its long mean
        self.rested = True  # whether the last frame went unrefined

    def rearrange(self, classes: Former, mics: Former, references: Sequence[int]) -> None:
        """Takes every reference, then the first mics for which there is room. Mics that stay keep their rows."""
        former_rows = {mic: row for row, mic in enumerate(self.mics)}
        by_need = list(dict.fromkeys([*references, *range(len(mics))]))
        chosen = by_need[: max(self._most_mics, len({*references}) + 1)]
        was_in = {mic: None if (before := mics[mic]) is None else former_rows.get(before) for mic in chosen}
        staying = {row: mic for mic, row in was_in.items() if row is not None and row < len(chosen)}
        moving = (mic for mic in chosen if mic not in staying.values())
        self.mics = [staying[row] if row in staying else next(moving) for row in range(len(chosen))]
        rows = [was_in[mic] for mic in self.mics]
        self.shapes.rearrange(classes, rows, [*map(self.mics.index, references), None, None])
        self._past, self._pending = carry_over(self._past, classes), carry_over(self._pending, classes)
        self.learned_frames = carry_over(self.learned_frames, classes)

    def aim(self, bearings: SteeringVectors) -> None:
        """Starts the shapes of talkers who have not been learned from yet at their direct paths."""
        for index in (
            np.flatnonzero(self.learned_frames[:UNKNOWN_SOURCE] == 0) if self.bins.start < MATCHED_BINS else ()
        ):
            coherent = _COHERENCE_PER_STRENGTH * bearings.path(int(index), self.mics, self.bins)
            self.shapes.start(int(index), coherent / np.sqrt(np.maximum(1 - power_of(coherent), 0.2)))

    def guess(self, hearing: Observation, classes: Indices) -> None:
        """Starts on a frame. `classes` are those that may be sounding, in order, and end with stranger and noise."""
        self.frame = hearing.spectra[self.mics, self.bins]
        self._present = hearing.present[self.mics]
        self._loading = np.where(self._present, _LOADING, _LOADING_IF_MISSING).astype(np.float32)
        references, past = self.shapes.references[classes], self._past[classes]
        heard = hearing.power[np.take(self.mics, references), self.bins]
        room = np.empty((5, len(self._log_khz)), np.float32)
        room[FLOOR], room[BEFORE] = hearing.floor[self.bins], hearing.typical_before[self.bins]
        room[NOW], room[LOG_KHZ] = hearing.typical[self.bins], self._log_khz
        share, power = np.empty((2, *heard.shape), np.float32)
        _cues.guess(heard, room[NOW], room[FLOOR], past, room[TYPICAL], share, power)
        scalars = np.empty((4, len(classes)), np.float32)
        scalars[0], scalars[1] = self.rested, np.count_nonzero(self._present) or 1
        scalars[2], scalars[3] = self.frames_adapted()[classes], hearing.matches.clarity[classes]
        scores = hearing.matches.scores[classes, self.bins]
        self._view = View(self.frame[references], heard, share, past, scores, room, scalars)
        self._bounds = 1e-6 * room[TYPICAL], 1e3 * room[TYPICAL]
        self._solve(classes, power, last=False)

    def narrow(self, rows: Indices) -> None:
        """Goes on with only some of the fit's classes."""
        self._view, self.fit = self._view.only(rows), self.fit.only(rows)

    def refine(self, net: Mlp, opinions: Floats, last: bool) -> Floats:
        """Solves the frame again with better powers. Returns two last gains (class, bin), for `voices`."""
        outputs, power = self._consult(net, opinions.take(self.fit.classes, 1))
        self._solve(self.fit.classes, power * np.exp(np.minimum(outputs[0], 20)), last)
        return POSTFILTER_SCALE * outputs[1:]

    def voices(self, trims: Floats) -> Spectra:
        """Each Wiener estimate, trimmed, with a little of what it left out of its reference put back."""
        more, restored = trims.clip(-1, 1)
        voices = self.fit.voices
        return np.asarray(voices + more * voices + restored * self.left_out(), np.complex64)

    def left_out(self) -> Spectra:
        """Each reference less its Wiener estimate; nothing where the reference is missing."""
        there = self._present[self.shapes.references[self.fit.classes], None]
        return np.asarray((self._view.at_reference - self.fit.voices) * there, np.complex64)

    def remember(self, refined: bool) -> None:
        """Keeps the frame's powers for the next."""
        fit, (last, echo, usual) = self.fit, self._past.swapaxes(0, 1)
        echo *= 0.5
        echo += 0.5 * last
        last[:] = 0
        last[fit.classes] = fit.posterior
        usual[fit.classes] += 0.03 * (fit.posterior - usual[fit.classes])
        self.rested = not refined

    def rest(self) -> None:
        """Lets a frame go by."""
        if not self.rested:
            self._past[:, :2], self.rested = 0, True

    def image(self, index: int) -> Spectra:
        """A class as each of the band's mics heard it; silence if it took no part in the fit."""
        power = self.fit.power[self.fit.classes == index].sum(0)
        return np.asarray(self.shapes.spread(index, self.fit.whitened) * power, np.complex64)

    def cancellers(self, wanted: Sequence[int]) -> Spectra:
        """(wanted, mic, bin): each takes from a reference all that the other classes, as they lately were, foretell."""
        others = np.array([index for index in range(len(self._past)) if index not in wanted], np.int32)
        _, echo, usual = self._past[others].swapaxes(0, 1)
        self.shapes.fit(self.frame, self._loading, others, echo + 0.1 * usual + 1e-3 * self._view.room[FLOOR])
        return np.array([self.shapes.canceller(self.shapes.references[index]) for index in wanted])

    def frames_adapted(self) -> Floats:
        """How much each class has been learned from, as a cue."""
        return np.asarray(np.log1p(np.minimum(self.learned_frames, 200)) / 2 - 1.5)

    def activity(self) -> Floats:
        """Each class's share of what stands out from the noise."""
        loud = np.log1p(self._view.room[TYPICAL] / self._view.room[FLOOR])
        activity = np.zeros_like(self.learned_frames)
        activity[self.fit.classes] = self.fit.explained @ (loud / (loud.sum() * self.fit.explained.sum(0)))
        return activity

    def learn(self, learning: NDArray[np.bool_]) -> None:
        """Learns the chosen classes from the frame, and updates the shapes that have waited longest."""
        for row in np.flatnonzero(learning[self.fit.classes]):
            self.shapes.gather(self.fit, int(row))
            self._pending[self.fit.classes[row]] += 1
            self.learned_frames[self.fit.classes[row]] += 1
        overdue = self._pending * (1 + (self.learned_frames < _YOUNG_FRAMES)) / self._frames_per_update
        for index in np.argsort(-overdue)[:2]:
            if overdue[index] >= 1:
                self.shapes.update(index, self._present)
                self._pending[index] = 0

    def _consult(self, net: Mlp, opinions: Floats) -> tuple[Floats, Floats]:
        """The net's outputs (output, class, bin), and the powers that a round of plain EM would give."""
        fit, layers = self.fit, (net.first, net.second, net.third, net.direct)
        outputs, power = np.empty((len(net.third), *fit.power.shape), np.float32), np.empty_like(fit.power)
        _cues.refine(fit.power, fit.voices, fit.figures, *self._view, opinions, *layers, outputs, power)
        return outputs, power

    def _solve(self, classes: Indices, power: Floats, last: bool) -> None:
        power = np.minimum(np.maximum(power, self._bounds[0]), self._bounds[1])
        self.fit = self.shapes.fit(self.frame, self._loading, classes, power, last)
