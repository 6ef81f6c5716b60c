"""Fits a line to the quickest beacons: the source's clock as it would be read with no queue and no jitter.

A beacon's lead is its stamp less its time of arrival. Delay only ever lowers it, so the leads lie under a sharp edge,
blurred a little by the noise of the stamps. The edge and its drift are tracked by assumed-density filtering: a Kalman
filter whose measurement is "somewhere under the edge" (Minka 2001, "A family of algorithms for approximate Bayesian
inference"). Only beacons within a narrow window of the edge count, so neither the amount of jitter nor the share of
beacons that queued need be known, and while every beacon queues the line simply coasts.
"""

import math
from dataclasses import dataclass

_LEAST_BLUR_S = 20e-6
_BLUR_GAIN = 0.05
_BLUR_DECAY = 2e-4  # a blur that is far too large sees no overshoot to correct it
_MEAN_OVERSHOOT = 0.7  # of the beacons above the edge, in standard deviations
_FIRST_TREND_DOUBT = 0.025e-6  # drift itself changes, as a crystal warms and cools: by about this much a second
_WANDER = 2e-17  # the variance that this trend gains in a second
_FIRST_DRIFT_DOUBT = 100e-6
_PROVEN_DRIFT_DOUBT = 5e-6
_SEARCH_DOUBT_S = 3e-3
_WINDOW_BLURS = 40.0
_WINDOW_DOUBTS = 8.0
_SURPRISE = 5.0  # standard deviations above the edge that show it to have moved
_LONGEST_PATIENCE_S = 15.0  # for an edge that has sunk out of the window: a full queue is best waited out
_MISSES = 200


@dataclass(slots=True)
class _Covariance:
    """Of the lead, the drift and the trend. Written out, since numpy costs five times as much for a matrix so small."""

    lead: float
    drift: float
    trend: float
    lead_drift: float = 0.0
    lead_trend: float = 0.0
    drift_trend: float = 0.0

    def advance(self, span_s: float) -> None:
        """P becomes F P F', where F is [[1, span, span^2 / 2], [0, 1, span], [0, 0, 1]]."""
        bend = span_s * span_s / 2
        with_lead = self.lead + span_s * self.lead_drift + bend * self.lead_trend
        with_drift = self.lead_drift + span_s * self.drift + bend * self.drift_trend
        self.lead_trend += span_s * self.drift_trend + bend * self.trend
        self.lead = with_lead + span_s * with_drift + bend * self.lead_trend
        self.lead_drift = with_drift + span_s * self.lead_trend
        self.drift += span_s * (2 * self.drift_trend + span_s * self.trend)
        self.drift_trend += span_s * self.trend
        self.trend += abs(span_s) * _WANDER

    def narrow(self, curvature: float) -> None:
        """Takes in a measurement of the lead."""
        lead, drift, trend = self.lead, self.lead_drift, self.lead_trend
        self.lead -= curvature * lead * lead
        self.lead_drift -= curvature * lead * drift
        self.lead_trend -= curvature * lead * trend
        self.drift -= curvature * drift * drift
        self.drift_trend -= curvature * drift * trend
        self.trend -= curvature * trend * trend


class MinDelayKalman:
    def __init__(self, at_s: float, lead_s: float) -> None:
        self.moved_at_s = -math.inf  # when the edge last jumped, as it does when the radio's delay changes
        self._born_s = self._at_s = at_s
        self._lead_s, self._drift, self._trend = lead_s, 0.0, 0.0
        self._covariance = _Covariance(_SEARCH_DOUBT_S**2, _FIRST_DRIFT_DOUBT**2, _FIRST_TREND_DOUBT**2)
        self._lead_doubt_s = _SEARCH_DOUBT_S
        self._blur_s = _LEAST_BLUR_S
        self._misses = self._near_misses = 0
        self._surprises = 0.0

    def lead_s(self, at_s: float) -> float:
        span_s = at_s - self._at_s
        return self._lead_s + span_s * (self._drift + span_s * self._trend / 2)

    def drift(self, at_s: float) -> float:
        return self._drift + self._trend * (at_s - self._at_s)

    @property
    def drift_doubt(self) -> float:
        return math.sqrt(self._covariance.drift)

    def is_sharp(self, now_s: float) -> bool:
        """Whether beacons keep landing on it, as they do not while they queue."""
        return now_s - self._at_s < 1 < now_s - self.moved_at_s and self._blur_s < _SEARCH_DOUBT_S / 10

    def loosen(self, at_s: float, lead_doubt_s: float, drift_doubt: float) -> None:
        """Allows for the edge, its drift and its trend having changed by about so much."""
        self.moved_at_s = self._born_s = at_s
        self._covariance.lead += lead_doubt_s**2
        self._covariance.drift += min(drift_doubt, _FIRST_DRIFT_DOUBT) ** 2
        self._covariance.trend += _FIRST_TREND_DOUBT**2

    def add(self, at_s: float, lead_s: float) -> None:
        under_s = self.lead_s(at_s) - lead_s
        if under_s > self._window_s():
            self._miss(at_s, lead_s)
            return
        self._advance(at_s)
        spread_s = math.sqrt(self._lead_doubt_s**2 + self._blur_s**2)
        self._learn_blur(-under_s / spread_s)
        if under_s < -_SURPRISE * spread_s:
            self._surprises += 1
            if self._surprises > 2 or self._lead_doubt_s > self._blur_s:
                self._search_from(at_s, lead_s)
            return
        self._surprises *= 0.95
        # The likelihood is exp(-under / window) times the normal distribution function of under / blur.
        window_s = self._window_s()
        height = (under_s - self._lead_doubt_s**2 / window_s) / spread_s
        hazard = math.sqrt(2 / math.pi) * math.exp(-(height**2) / 2) / math.erfc(-height / math.sqrt(2))
        self._correct(hazard / spread_s - 1 / window_s, hazard * (hazard + height) / spread_s**2)

    def _miss(self, at_s: float, lead_s: float) -> None:
        self._misses += 1
        self._near_misses += self.lead_s(at_s) - lead_s < _SEARCH_DOUBT_S / 2
        if self._misses > _MISSES and at_s - self._at_s > min(self._at_s - self._born_s, _LONGEST_PATIENCE_S):
            if self.drift_doubt > _PROVEN_DRIFT_DOUBT and self._near_misses > _MISSES / 10:
                self._covariance.drift = _FIRST_DRIFT_DOUBT**2  # the line has left the edge, not the edge the line
            self._search_from(at_s, lead_s)

    def _learn_blur(self, overshoot: float) -> None:
        growth = _BLUR_GAIN * (min(overshoot, _SURPRISE) - _MEAN_OVERSHOOT) if overshoot > 0 else -_BLUR_DECAY
        self._blur_s = min(max(self._blur_s * (1 + growth), _LEAST_BLUR_S), _SEARCH_DOUBT_S)

    def _window_s(self) -> float:
        return max(_WINDOW_BLURS * self._blur_s, _WINDOW_DOUBTS * self._lead_doubt_s)

    def _advance(self, at_s: float) -> None:
        span_s = at_s - self._at_s
        self._lead_s, self._drift, self._at_s = self.lead_s(at_s), self.drift(at_s), at_s
        self._covariance.advance(span_s)
        self._lead_doubt_s = math.sqrt(self._covariance.lead)
        self._misses = self._near_misses = 0

    def _correct(self, slope: float, curvature: float) -> None:
        """Takes in the slope and curvature of a beacon's log-likelihood at the predicted edge."""
        self._lead_s += self._covariance.lead * slope
        self._drift += self._covariance.lead_drift * slope
        self._trend += self._covariance.lead_trend * slope
        self._covariance.narrow(curvature)

    def _search_from(self, at_s: float, lead_s: float) -> None:
        self._advance(at_s)
        if abs(lead_s - self._lead_s) > _SEARCH_DOUBT_S:  # another edge altogether
            self._blur_s = _LEAST_BLUR_S
        self.moved_at_s = at_s
        self._lead_s, self._lead_doubt_s = lead_s, _SEARCH_DOUBT_S
        self._covariance.lead_drift = self._covariance.lead_trend = 0
        self._covariance.lead = _SEARCH_DOUBT_S**2
