"""A minimum-delay Kalman filter: the master's clock as it would be read with no queue and no jitter.

A beacon's offset is its timestamp less its time of arrival. Delay only ever lowers it, so the offsets lie under an
envelope that is sharp but for timestamp noise. The state is (offset, drift, trend of the drift) of that envelope,
tracked by assumed-density filtering: a Kalman filter whose measurement is "somewhere under the envelope" (Minka 2001,
"A family of algorithms for approximate Bayesian inference"). Only beacons within a narrow window of the envelope
count, so neither the amount of jitter nor the share of beacons that queued need be known, and while every beacon
queues the filter coasts.
"""

import math
from dataclasses import dataclass

from micmesh.protocol.timesync._kalman import add_ordinary

_LEAST_NOISE_S = 20e-6
_NOISE_GAIN = 0.05
_NOISE_DECAY = 2e-4  # a noise estimate that is far too large sees no overshoot to correct it
_MEAN_OVERSHOOT = 0.7  # of the beacons above the envelope, in standard deviations
_FIRST_TREND_STD = 0.025e-6  # drift itself changes, as a crystal warms and cools: by about this much a second
_WANDER = 2e-17  # the variance that this trend gains in a second
_FIRST_DRIFT_STD = 100e-6
_PROVEN_DRIFT_STD = 5e-6
_TELLING_DRIFT_STD = 30e-6  # a younger filter is worse than it believes
_SEARCH_STD_S = 3e-3
_WINDOW_NOISE_STDS = 40.0
_WINDOW_STDS = 8.0
_SURPRISE = 5.0  # standard deviations above the envelope that show it to have moved
_LONGEST_PATIENCE_S = 15.0  # for an envelope that has sunk out of the window: a full queue is best waited out
_MISSES = 200
_NOISE_TUNING = _NOISE_GAIN, _NOISE_DECAY, _MEAN_OVERSHOOT, _WANDER, _SEARCH_STD_S
_TUNING = *_NOISE_TUNING, _WINDOW_NOISE_STDS, _WINDOW_STDS, _SURPRISE, _MISSES


@dataclass(slots=True)
class _Covariance:
    """Of offset, drift and trend. Written out, since numpy costs five times as much for a matrix so small."""

    offset: float
    drift: float
    trend: float
    offset_drift: float = 0.0
    offset_trend: float = 0.0
    drift_trend: float = 0.0

    def advance(self, span_s: float) -> None:
        """P becomes F P F', where F is [[1, span, span^2 / 2], [0, 1, span], [0, 0, 1]]."""
        bend = span_s * span_s / 2
        with_offset = self.offset + span_s * self.offset_drift + bend * self.offset_trend
        with_drift = self.offset_drift + span_s * self.drift + bend * self.drift_trend
        self.offset_trend += span_s * self.drift_trend + bend * self.trend
        self.offset = with_offset + span_s * with_drift + bend * self.offset_trend
        self.offset_drift = with_drift + span_s * self.offset_trend
        self.drift += span_s * (2 * self.drift_trend + span_s * self.trend)
        self.drift_trend += span_s * self.trend
        self.trend += abs(span_s) * _WANDER

    def narrow(self, curvature: float) -> None:
        """Takes in a measurement of the offset."""
        offset, drift, trend = self.offset, self.offset_drift, self.offset_trend
        self.offset -= curvature * offset * offset
        self.offset_drift -= curvature * offset * drift
        self.offset_trend -= curvature * offset * trend
        self.drift -= curvature * drift * drift
        self.drift_trend -= curvature * drift * trend
        self.trend -= curvature * trend * trend


class MinDelayKalman:
    def __init__(self, at_s: float, offset_s: float) -> None:
        self.moved_at_s = -math.inf  # when the envelope last jumped, as it does when the radio's delay changes
        self._born_s = self._at_s = at_s
        self._offset_s, self._drift, self._trend = offset_s, 0.0, 0.0
        self._covariance = _Covariance(_SEARCH_STD_S**2, _FIRST_DRIFT_STD**2, _FIRST_TREND_STD**2)
        self._offset_std_s = _SEARCH_STD_S
        self._noise_s = self._least_noise_s = _LEAST_NOISE_S
        self._misses = self._near_misses = 0.0
        self._surprises = 0.0
        self._unprimed: MinDelayKalman | None = None

    def offset_s(self, at_s: float) -> float:
        span_s = at_s - self._at_s
        return self._offset_s + span_s * (self._drift + span_s * self._trend / 2)

    def drift(self, at_s: float) -> float:
        return self._drift + self._trend * (at_s - self._at_s)

    @property
    def drift_std(self) -> float:
        return math.sqrt(self._covariance.drift)

    def is_sharp(self, now_s: float, for_s: float) -> bool:
        """Whether beacons keep landing on it, as they do not while they queue."""
        return now_s - self._at_s < for_s < now_s - self.moved_at_s and self._noise_s < _SEARCH_STD_S / 10

    def loosen(self, at_s: float, offset_std_s: float, drift_std: float) -> None:
        """Allows for the envelope, its drift and its trend having changed by about so much."""
        if self._unprimed:
            self._unprimed.loosen(at_s, offset_std_s, drift_std)
        self.moved_at_s = self._born_s = at_s
        self._covariance.offset += offset_std_s**2
        self._covariance.drift += min(drift_std, _FIRST_DRIFT_STD) ** 2
        self._covariance.trend += _FIRST_TREND_STD**2

    def assume_drift(self, drift: float, drift_std: float) -> None:
        """Before any beacon is added. A second filter, which assumes nothing, may yet show it to be wrong."""
        self._unprimed = MinDelayKalman(self._at_s, self._offset_s)
        self._drift, self._covariance.drift = drift, drift_std**2

    def expect_noise(self, noise_s: float = _LEAST_NOISE_S) -> None:
        """Readings from now on have at least so much."""
        self._noise_s = self._least_noise_s = noise_s

    def add(self, at_s: float, offset_s: float) -> None:
        if self._unprimed:
            self._unprimed.add(at_s, offset_s)
            self._check_against(self._unprimed)
        under_s = self.offset_s(at_s) - offset_s
        if under_s > self._window_s():
            self._miss(at_s, offset_s)
            return
        self._advance(at_s)
        spread_s = math.sqrt(self._offset_std_s**2 + self._noise_s**2)
        self._learn_noise(-under_s / spread_s)
        if under_s < -_SURPRISE * spread_s:
            self._surprises += 1
            if self._surprises > 2 or self._offset_std_s > self._noise_s:
                self._search_from(at_s, offset_s)
            return
        self._surprises *= 0.95
        # The likelihood is exp(-under / window) times the normal distribution function of under / noise.
        window_s = self._window_s()
        height = (under_s - self._offset_std_s**2 / window_s) / spread_s
        hazard = math.sqrt(2 / math.pi) * math.exp(-(height**2) / 2) / math.erfc(-height / math.sqrt(2))
        self._correct(hazard / spread_s - 1 / window_s, hazard * (hazard + height) / spread_s**2)

    def add_all(self, readings: list[tuple[float, float]]) -> None:
        """The same as `add` for each, in one native call for as long as they are ordinary."""
        taken, it = 0, self._covariance
        if not self._unprimed:
            estimate = self._at_s, self._offset_s, self._drift, self._trend, self._offset_std_s
            record = self._noise_s, self._least_noise_s, self._misses, self._near_misses, self._surprises
            covariance = it.offset, it.drift, it.trend, it.offset_drift, it.offset_trend, it.drift_trend
            taken, state = add_ordinary(_TUNING, estimate + record + covariance, readings)
            self._at_s, self._offset_s, self._drift, self._trend, self._offset_std_s = state[:5]
            self._noise_s, _, self._misses, self._near_misses, self._surprises = state[5:10]
            it.offset, it.drift, it.trend, it.offset_drift, it.offset_trend, it.drift_trend = state[10:]
        for reading in readings[taken:]:
            self.add(*reading)

    def _check_against(self, unprimed: "MinDelayKalman") -> None:
        if unprimed.drift_std > _TELLING_DRIFT_STD:
            return
        if abs(unprimed._drift - self._drift) > _SURPRISE * unprimed.drift_std + _PROVEN_DRIFT_STD:
            self._at_s, self._offset_s, self._drift = unprimed._at_s, unprimed._offset_s, unprimed._drift
            self._covariance, self._trend, self._unprimed = unprimed._covariance, unprimed._trend, None
        elif unprimed.drift_std < _PROVEN_DRIFT_STD / 2:
            self._unprimed = None

    def _miss(self, at_s: float, offset_s: float) -> None:
        self._misses += 1
        self._near_misses += self.offset_s(at_s) - offset_s < _SEARCH_STD_S / 2
        if self._misses > _MISSES and at_s - self._at_s > min(self._at_s - self._born_s, _LONGEST_PATIENCE_S):
            if self.drift_std > _PROVEN_DRIFT_STD and self._near_misses > _MISSES / 10:
                self._covariance.drift = _FIRST_DRIFT_STD**2  # the drift estimate is wrong
            self._search_from(at_s, offset_s)

    def _learn_noise(self, overshoot: float) -> None:
        growth = _NOISE_GAIN * (min(overshoot, _SURPRISE) - _MEAN_OVERSHOOT) if overshoot > 0 else -_NOISE_DECAY
        self._noise_s = min(max(self._noise_s * (1 + growth), self._least_noise_s), _SEARCH_STD_S)

    def _window_s(self) -> float:
        return max(_WINDOW_NOISE_STDS * self._noise_s, _WINDOW_STDS * self._offset_std_s)

    def _advance(self, at_s: float) -> None:
        span_s = at_s - self._at_s
        self._offset_s, self._drift, self._at_s = self.offset_s(at_s), self.drift(at_s), at_s
        self._covariance.advance(span_s)
        self._offset_std_s = math.sqrt(self._covariance.offset)
        self._misses = self._near_misses = 0

    def _correct(self, slope: float, curvature: float) -> None:
        """Takes in the slope and curvature of a beacon's log-likelihood at the predicted envelope."""
        self._offset_s += self._covariance.offset * slope
        self._drift += self._covariance.offset_drift * slope
        self._trend += self._covariance.offset_trend * slope
        self._covariance.narrow(curvature)

    def _search_from(self, at_s: float, offset_s: float) -> None:
        self._advance(at_s)
        if abs(offset_s - self._offset_s) > _SEARCH_STD_S:  # another envelope altogether
            self._noise_s = self._least_noise_s
        self.moved_at_s = at_s
        self._offset_s, self._offset_std_s = offset_s, _SEARCH_STD_S
        self._covariance.offset_drift = self._covariance.offset_trend = 0
        self._covariance.offset = _SEARCH_STD_S**2
