"""What the guard looks at. Every feature is a ratio, so the level of the microphones does not matter."""

from typing import NamedTuple

import numpy as np

from micmesh.dsp.mwf.estimate import Estimate, Evidence
from micmesh.dsp.mwf.residual import RESIDUAL_FEATURES
from micmesh.dsp.primitives.fft import dct
from micmesh.dsp.primitives.stft import JUDGED
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Samples

_EDGES_HZ = np.array([0, 160, 240, 330, 440, 580, 760, 1000, 1400, 2000, 3000, 4500, RATE_HZ // 2])
_EDGES = _EDGES_HZ * 2 * BLOCK // RATE_HZ
BAND_WIDTHS = np.diff(_EDGES)
BANDS = len(BAND_WIDTHS)

_TINY = 1e-14
_PAUSE_SLOTS = 30
_WINDOW_FEATURES = 26
_TREND_FEATURES = 6
_MEMORIES = np.array([[1.0], [0.3], [0.05]])  # the last frame, the last fifth of a second, and the last second
_ORIGIN_MEMORIES = np.array([0.3, 0.02])[:, None, None]  # the last few loud frames, and the last fifty


class Look(NamedTuple):
    features: Floats
    removed: Samples  # the DCT of what the filter took out of the reference
    heard: float  # the reference's energy in the judged band
    level: float  # the talker's mean energy in a block, while talking
    resting: bool  # the talker has not been heard for longer than a pause


def band_sums(values: Floats) -> Floats:
    """(..., coefficient) to (..., band)."""
    return np.add.reduceat(values, _EDGES[:-1], axis=-1)


class Observer:
    """Follows one stream. A frame means more beside the frames before it, and beside what is usual for the talker."""

    def __init__(self) -> None:
        self._floor = np.full(BANDS, np.inf)
        self._voiced = self._voiced_energy = 0.0
        self._classes = self._slots_with_classes = self._slots_silent = 0
        self._last_error: Floats = np.zeros(BANDS)
        self._last_window: Floats = np.zeros(_WINDOW_FEATURES)
        self._trends: Floats = np.zeros((len(_MEMORIES), _TREND_FEATURES))
        self._usual: Floats = np.array([-0.5, -0.5, 0.0, 0.0])
        self._last_origins: Floats = np.zeros((RESIDUAL_FEATURES, 2))
        self._origin_sums = np.zeros((len(_ORIGIN_MEMORIES), RESIDUAL_FEATURES + 1, 2))  # the last row sums the weights

    def look(self, estimate: Estimate) -> Look:
        assert estimate.reference is not None
        assert estimate.evidence is not None
        evidence, blocks = estimate.evidence, np.array([estimate.reference, estimate.voice])
        heard, voice = dct(blocks)
        removed = heard - voice
        error = np.append(evidence.error_power, np.zeros(BLOCK - len(evidence.error_power)))
        products = np.array([heard * heard, voice * voice, removed * removed, error])
        powers = band_sums(products * JUDGED).astype(float) + _TINY
        powers[3], self._last_error = (powers[3] + self._last_error) / 2, powers[3]
        self._floor = np.minimum(self._floor * 1.005, powers[0])
        powers = np.vstack([powers, self._floor])
        totals = powers.sum(1)
        overlap = band_sums(voice * removed * JUDGED)
        level = self._follow_level(totals, float(evidence.audible[0]))

        window = _window_features(evidence)
        shares = _bels(totals[1:] / totals[0])  # of the voice, the removed, the predicted error and the floor
        trend = np.array([*shares[:3], *_bels(totals[:2] / level), overlap.sum() / np.sqrt(totals[1] * totals[2])])
        quarters = np.square(np.array([blocks[0], blocks[0] - blocks[1]]).reshape(2, 4, -1)).sum(2) + _TINY
        features = np.concatenate(
            [
                _bels(powers[0] / totals[0]),
                _bels(powers[1:] / powers[0]).ravel(),
                overlap / np.sqrt(powers[1] * powers[2]),
                _bels([*(quarters[0] / quarters[0].sum()), *(quarters[1] / quarters[0]), totals[4] / level]),
                [*trend, shares[3], estimate.dozing, np.log1p(self._voiced) / 3],
                self._follow_company(evidence),
                self._trends.ravel(),
                self._usual,
                window,
                self._last_window,
                self._follow_origins(evidence.origins, np.minimum(totals[1:3] / level, 1)),
            ],
            dtype=np.float32,
        )
        self._remember(trend, window, talking=totals[1] > 0.2 * level)
        return Look(features, removed, float(totals[0]), level, self._slots_silent > _PAUSE_SLOTS)

    def _follow_level(self, totals: Floats, audible: float) -> float:
        fading = 1 - audible / 150
        self._voiced = fading * self._voiced + audible
        self._voiced_energy = fading * self._voiced_energy + audible * totals[1]
        return float((self._voiced_energy + totals[0] / 100) / (self._voiced + 1 / 100))

    def _follow_company(self, evidence: Evidence) -> Floats:
        """A stranger's voice is likelier to be this talker's, moved, if nobody is new and this one has just spoken."""
        self._slots_with_classes = self._slots_with_classes + 1 if evidence.audible.size == self._classes else 0
        self._slots_silent = 0 if evidence.audible[0] > 0.9 else self._slots_silent + 1
        self._classes = evidence.audible.size
        return np.asarray(np.log1p(np.minimum([self._slots_with_classes, self._slots_silent], 600)) / 3)

    def _follow_origins(self, origins: Floats, loudness: Floats) -> Floats:
        """This frame's, the last one's, and their running means: a talker who is mistaken stays so for a while."""
        sums = self._origin_sums
        seen = np.concatenate([origins, self._last_origins, sums[:, :-1] / (sums[:, -1:] + 0.05)], axis=None)
        sums += _ORIGIN_MEMORIES * loudness * (np.vstack([origins, np.ones(2)]) - sums)
        self._last_origins = origins
        return seen

    def _remember(self, trend: Floats, window: Floats, talking: bool) -> None:
        self._trends = self._trends + _MEMORIES * (trend - self._trends)
        self._last_window = window
        if talking:
            # The least that the filter ever removes is what it takes from the voice itself: a low quantile tracks it.
            self._usual[0] += 0.012 if trend[1] > self._usual[0] else -0.1
            self._usual[1:] += 0.03 * (np.array([trend[1], trend[1] - trend[2], trend[5]]) - self._usual[1:])


def _window_features(evidence: Evidence) -> Floats:
    """The model's own view of the newest window: who is talking, how well each is known, and the other mics' SNRs."""
    snrs = (evidence.talker_power + _TINY) / (evidence.rest_power + _TINY)
    rivals = np.sort(np.append(snrs[1:], [1e-4] * 3))[::-1]
    heard = np.append(evidence.heard_power, [_TINY] * 2) + _TINY
    others = slice(1, -2)
    activity, audible = np.append(evidence.activity[others], [0, 0]), np.append(evidence.audible[others], [0, 0])
    frames_adapted = np.log1p(np.minimum(np.append(evidence.learned_frames[others], [0, 0]), 300)) / 3
    order = np.argsort(-activity)[:2]
    ratios = [snrs[0] if snrs.size else 1, rivals[0], rivals[2], heard[1:].max() / heard[0], heard.mean() / heard[0]]
    chance = min(max(evidence.audible[0], 1e-4), 1 - 1e-4)
    return np.array(
        [
            *_bels([*ratios, chance / (1 - chance), evidence.activity[0]]),
            *_bels(np.where(evidence.mismatch > 0, evidence.mismatch, 1)),
            *activity[order],
            *frames_adapted[order],
            evidence.activity[0],
            *evidence.activity[-2:],
            evidence.audible[-2],
            audible.max(),
            audible.sum() / 4,
            np.log1p(min(evidence.learned_frames[0], 300)) / 3,
            np.log1p(evidence.missing_channels),
            np.log(max(snrs.size, 1)) / 3,
            np.log(min(evidence.audible.size, 10)) / 2,
            np.log1p(min(evidence.slots_since_change, 100)) / 3,
            np.log1p(min(evidence.slots_at_reference, 200)) / 3,
        ]
    )


def _bels(ratios: Floats | list[float]) -> Floats:
    return np.asarray(np.log10(np.minimum(np.maximum(ratios, 1e-5), 1e4)))
