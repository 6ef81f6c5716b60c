"""Finds from its audio when each frame of a stream was really captured, and whose voice the stream is."""

from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray
from scipy import signal

from audit.record import Frame
from audit.truth import RATE_HZ, Sound, Truth, decibels, energy, in_band

_SEARCH = 2400  # samples to either side of the time that a frame claims
_NEAR = RATE_HZ  # samples, over which a clock drifts by under the two that a frame may be moved
_TAPS = np.arange(-15, 17)
_FINER = 4
_RINGING = 10  # samples from either end, within which `resample_poly` overshoots
_MARGIN = 20
_SETTLED = 1024  # samples, within which the band filter stops ringing
_SHIFTS = np.linspace(-2, 2, 33)
_PHASES = 512
_LAGS = _TAPS - np.arange(_PHASES)[:, None] / _PHASES
_KERNELS = (np.sinc(_LAGS) * np.i0(7 * np.sqrt(1 - (_LAGS / 16) ** 2)) / np.i0(7)).astype(np.float32)


@dataclass
class Placed:
    frame: Frame
    sound: Sound  # in band, filtered along with its neighbours
    start: float  # the true sample of its first sample
    step: float  # true samples for each of its samples
    sure: bool  # found by its own audio, not by its neighbours'

    @property
    def span(self) -> slice:
        return slice(max(0, round(self.start)), max(0, round(self.start) + len(self.sound)))

    def sample(self, source: Sound) -> Sound:
        """`source` at this frame's instants, between its own samples."""
        return _interpolate(source, self._instants(source))

    def match_db(self, truth: Truth, stretch: float = 0) -> float:
        """How well the frame is its reference's recording. Filtered alone, so that no neighbour rings into it."""
        node, stretched = self.frame.reference, replace(self, step=self.step + stretch)
        stretched.start -= stretch * len(self.sound) / 2
        recorded = _interpolate(truth.recordings[node], stretched._instants(truth.mics[node]))
        error = np.frombuffer(self.frame.pcm, "<i2") / 32768 - recorded
        return decibels(energy(in_band(recorded)) / energy(in_band(error)))

    def _instants(self, source: Sound) -> NDArray[np.float64]:
        """The true times of this frame's samples, moved by up to two samples to where they fit `source` best."""
        times = self.start + self.step * np.arange(len(self.sound), dtype=np.float64)
        if not any(self.frame.pcm):
            return times
        around = _interpolate(source, self.start + self.step * np.arange(-_MARGIN, len(self.sound) + _MARGIN))
        power = np.correlate(around**2, np.ones_like(self.sound)) + 1e-20
        fit = _interpolate(np.correlate(around, self.sound) / np.sqrt(power), _MARGIN + _SHIFTS)
        times += _SHIFTS[fit.argmax()]
        found = _interpolate(source, times)
        slope = (_interpolate(source, times + 1 / 16) - _interpolate(source, times - 1 / 16)) * 8
        scale = max(float(self.sound @ found) / energy(found), 0.1)
        return times + float(np.clip((self.sound / scale - found) @ slope / energy(slope), -1 / 16, 1 / 16))


def place(frames: list[Frame], truth: Truth, started_at: float) -> list[Placed]:
    whole = np.frombuffer(b"".join(frame.pcm for frame in frames), "<i2").astype(np.float32) / 32768
    edges = np.cumsum([frame.samples for frame in frames[:-1]], dtype=int)
    sounds = np.split(in_band(whole), edges)
    firsts = np.cumsum([0] + [before.samples * max(1, after.seq - before.seq) for before, after in pairwise(frames)])
    claimed = np.array([(frame.captured_at - started_at) * RATE_HZ for frame in frames])
    found = np.array(
        [
            _find(sound, truth.mics[frame.reference], round(near)) if any(frame.pcm) else np.nan
            for frame, sound, near in zip(frames, sounds, claimed, strict=True)
        ]
    )
    sure = ~np.isnan(found)
    starts, drift = claimed, 0.0
    if sure.any():
        leads = (found - firsts)[sure]
        starts = firsts + np.interp(firsts, firsts[sure], leads)
        # A change of reference shifts the stream, so a frame's own reference places it wherever that is possible.
        spells = np.cumsum([0] + [before.reference != after.reference for before, after in pairwise(frames)])
        for spell in np.unique(spells[sure]):
            inside, anchors = spells == spell, spells[sure] == spell
            first, last = firsts[sure][anchors][[0, -1]]
            near = inside & (firsts > first - _NEAR) & (firsts < last + _NEAR)
            starts[near] = firsts[near] + np.interp(firsts[near], firsts[sure][anchors], leads[anchors])
        if apart := min(30, len(leads) - 1):
            drift = float(np.median((leads[apart:] - leads[:-apart]) / (firsts[sure][apart:] - firsts[sure][:-apart])))
    step = 1 + float(np.clip(drift, -3e-4, 3e-4))
    # A filter rings where a stream is cut. The truth is not cut, so the stream is carried on by its microphone.
    before = _recorded(frames[0], starts[0] + step * np.arange(-_SETTLED, 0), truth)
    after = _recorded(frames[-1], starts[-1] + step * (frames[-1].samples + np.arange(_SETTLED)), truth)
    sounds = np.split(in_band(np.concatenate([before, whole, after]))[_SETTLED:-_SETTLED], edges)
    return [Placed(f, s, float(at), step, bool(ok)) for f, s, at, ok in zip(frames, sounds, starts, sure, strict=True)]


def _recorded(frame: Frame, times: NDArray[np.float64], truth: Truth) -> Sound:
    """What a frame's reference recorded at those times, or silence if the frame is silent."""
    return _interpolate(truth.recordings[frame.reference], times) * any(frame.pcm)


def talker_of(stream: list[Placed], truth: Truth, with_silence: bool = False) -> int | None:
    """The talker whose image explains most of the stream's energy, if that is a third or more.

    `with_silence` counts it against a talker that their speech is missing from the silent frames.
    """
    products, powers = np.zeros(len(truth.images)), np.full(len(truth.images), 1e-20)
    for placed in stream:
        images = truth.images[:, placed.frame.reference, placed.span]
        if (with_silence or any(placed.frame.pcm)) and images.shape[1] == len(placed.sound):
            products += images @ placed.sound
            powers += np.sum(images**2, axis=1)
    explained = products**2 / powers / sum(energy(placed.sound) for placed in stream)
    return int(explained.argmax()) if explained.max() >= 1 / 3 else None


def _find(sound: Sound, mic: Sound, near: int) -> float:
    """Where `sound` lies in `mic`, or NaN unless one place fits well, and far better than any other."""
    first = max(0, near - _SEARCH - _RINGING)
    window = mic[first : max(0, near + _SEARCH + _RINGING + len(sound))].astype(np.float64)
    if len(window) < len(sound) + 3:
        return np.nan
    running = np.concatenate([[0], np.cumsum(window**2)])
    power = np.maximum(running[len(sound) :] - running[: -len(sound)], 1e-20)
    fit = signal.correlate(window, sound, "valid", "fft") / np.sqrt(power * energy(sound))
    fit = signal.resample_poly(fit, _FINER, 1)  # the peak of a hiss is narrower than a sample
    peaks = signal.find_peaks(fit)[0]
    peaks = peaks[(peaks >= _RINGING * _FINER) & (peaks < len(fit) - _RINGING * _FINER)]
    if len(peaks) < 2:
        return np.nan
    second, best = peaks[np.argsort(fit[peaks])[-2:]]
    if fit[best] < 0.8 or 1 - fit[best] > (1 - fit[second]) / 3:
        return np.nan
    left, middle, right = fit[best - 1 : best + 2]
    return float(first + (best + (left - right) / (2 * (left - 2 * middle + right))) / _FINER)


def _interpolate(source: Sound, times: NDArray[np.float64]) -> Sound:
    whole, phase = np.divmod(np.round(times * _PHASES).astype(np.int64), _PHASES)
    values: Sound = np.einsum("st,st->s", np.asarray(source).take(whole[:, None] + _TAPS, mode="clip"), _KERNELS[phase])
    return values
