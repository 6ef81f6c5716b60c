"""The time-varying multichannel Wiener filter over one band of frequencies.

A frame is x ~ N(0, sum of v R) over classes: talkers, then a stranger (whoever has not been discovered), then noise.
Shapes R change slowly. Powers v change in every bin and frame: they are guessed from the last frame, the model is
solved, and a small net turns what the fit shows into better powers, in place of many rounds of EM.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.units import Floats, Spectra
from micmesh.dsp.wiener.bearings import Bearings
from micmesh.dsp.wiener.cues import View, bin_cues
from micmesh.dsp.wiener.hearing import Hearing, power_of, smooth
from micmesh.dsp.wiener.perceptron import Perceptron
from micmesh.dsp.wiener.shapes import NOISE, STRANGER, Fit, Former, Indices, Shapes, carry_over

TRIM_SCALE = 0.2

_COHERENCE_PER_STRENGTH = 1.35  # the survey sees only coarse phases, so it understates a path
_MEMORY = 0.8  # how much of the first guess is the last frame's power
_DOUBT, _DOUBT_IF_MISSING = 1e-4, 1e6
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
        self.shapes = Shapes(len(bins), loading)
        self.mics: list[int] = []
        self.learned_frames: Floats = np.zeros(0, np.float32)
        self.fit: Fit
        self._pitch = np.log(np.array(bins, np.float32) / 128)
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
        self.frame = hearing.spectra[self.mics, self.bins]
        self._present = hearing.present[self.mics]
        self._doubt = np.where(self._present, _DOUBT, _DOUBT_IF_MISSING).astype(np.float32)
        typical, references = smooth(hearing.typical[self.bins], 3), self.shapes.references[classes]
        heard = hearing.power[np.take(self.mics, references), self.bins]
        loudness = smooth(heard, 3)
        loudness[STRANGER:] = 0.3 * typical
        share = np.square(loudness / typical)
        share /= share.sum(0)
        self._view = View(
            hearing=hearing,
            bins=self.bins,
            typical=typical,
            pitch=self._pitch,
            mics=max(int(self._present.sum()), 1),
            rested=self.rested,
            at_reference=self.frame[references],
            heard=heard,
            share=share,
            past=self._past[classes],
            learned_frames=self.learned_frames[classes],
        )
        power = (1 - _MEMORY) * loudness * share + _MEMORY * self._view.past[:, 0]
        power[NOISE] = 0.5 * hearing.floor[self.bins]
        self._solve(classes, power)

    def narrow(self, rows: Indices) -> None:
        """Goes on with only some of the fit's classes."""
        self._view, self.fit = self._view.only(rows), self.fit.only(rows)

    def refine(self, net: Perceptron, opinions: Floats) -> Floats:
        """Solves the frame again with better powers. Returns two last gains (class, bin), for `voices`."""
        fit = self.fit
        correction = smooth(fit.explained, 3) / smooth(fit.due, 3)
        cues = bin_cues(fit, self._view, correction, opinions[:, fit.classes])
        outputs = net(cues.reshape(len(cues), -1)).reshape(-1, *fit.power.shape)
        correction[NOISE] = 1
        self._solve(fit.classes, fit.power * correction * np.exp(np.minimum(outputs[0], 20)))
        return TRIM_SCALE * outputs[1:]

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
        last[fit.classes] = fit.posterior()
        usual[fit.classes] += 0.03 * (last[fit.classes] - usual[fit.classes])
        self.rested = not refined

    def rest(self) -> None:
        """Lets a frame go by."""
        if not self.rested:
            self._past[:, :2], self.rested = 0, True

    def image(self, index: int) -> Spectra:
        """A class as each of the band's mics heard it; silence if it took no part in the fit."""
        power = self.fit.power[self.fit.classes == index].sum(0)
        return np.asarray(self.shapes.spread(index, self.fit.whitened) * power, np.complex64)

    def activity(self) -> Floats:
        """Each class's share of what stands out from the noise."""
        loud = np.log1p(self._view.typical / self._view.hearing.floor[self.bins])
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

    def _solve(self, classes: Indices, power: Floats) -> None:
        power = np.minimum(np.maximum(power, 1e-6 * self._view.typical), 1e3 * self._view.typical)
        self.fit = self.shapes.fit(self.frame, self._doubt, classes, power)
