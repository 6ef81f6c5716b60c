"""Fits a line to the quickest beacons: the source's clock as it would be read with no queue and no jitter.

A beacon's lead is its stamp less its time of arrival. Delay only ever lowers it, so the leads lie under a sharp edge,
blurred a little by the noise of the stamps. The edge and its drift are tracked by assumed-density filtering: a Kalman
filter whose measurement is "somewhere under the edge" (Minka 2001, "A family of algorithms for approximate Bayesian
inference"). Only beacons within a narrow window of the edge count, so neither the amount of jitter nor the share of
beacons that queued need be known, and while every beacon queues the line simply coasts.
"""

import math

_LEAST_BLUR_S = 20e-6
_BLUR_GAIN = 0.05
_MEAN_OVERSHOOT = 0.7  # of the beacons above the edge, in standard deviations
_WANDER = 0.004e-12  # the variance that drift gains in a second
_FIRST_DRIFT_DOUBT = 100e-6
_SEARCH_DOUBT_S = 3e-3
_WINDOW_BLURS = 20.0
_WINDOW_DOUBTS = 5.0
_SURPRISE = 5.0  # standard deviations above the edge that show it to have moved
_LONGEST_PATIENCE_S = 15.0


class Edge:
    def __init__(self, at_s: float, lead_s: float) -> None:
        self.drift = 0.0
        self.moved_at_s = -math.inf  # when the edge last jumped, as it does when the radio's delay changes
        self._born_s = self._at_s = self._touched_s = at_s
        self._lead_s = lead_s
        self._lead_variance = _SEARCH_DOUBT_S**2
        self._covariance = 0.0
        self._drift_variance = _FIRST_DRIFT_DOUBT**2
        self._blur_s = _LEAST_BLUR_S
        self._misses = 0
        self._surprises = 0.0

    def lead_s(self, at_s: float) -> float:
        return self._lead_s + self.drift * (at_s - self._at_s)

    @property
    def lead_doubt_s(self) -> float:
        return math.sqrt(self._lead_variance)

    @property
    def drift_doubt(self) -> float:
        return math.sqrt(self._drift_variance)

    def loosen(self, lead_doubt_s: float, drift_doubt: float) -> None:
        """Allows for the edge and its drift having changed by about so much."""
        self._lead_variance += lead_doubt_s**2
        self._drift_variance += drift_doubt**2

    def add(self, at_s: float, lead_s: float) -> None:
        under_s = self.lead_s(at_s) - lead_s
        window_s = max(_WINDOW_BLURS * self._blur_s, _WINDOW_DOUBTS * self.lead_doubt_s)
        if under_s > window_s:
            self._misses += 1
            if self._misses > 200 and at_s - self._touched_s > min(self._touched_s - self._born_s, _LONGEST_PATIENCE_S):
                self._search_from(at_s, lead_s)
            return
        self._advance(at_s)
        spread_s = math.sqrt(self._lead_variance + self._blur_s**2)
        if under_s < 0:
            overshoot = min(-under_s / spread_s, _SURPRISE)
            self._blur_s = max(_LEAST_BLUR_S, self._blur_s * (1 + _BLUR_GAIN * (overshoot - _MEAN_OVERSHOOT)))
        if under_s < -_SURPRISE * spread_s:
            self._surprises += 1
            if self._surprises > 2 or self.lead_doubt_s > self._blur_s:
                self._search_from(at_s, lead_s)
            return
        self._surprises *= 0.95
        # The likelihood is exp(-under / window) times the normal distribution function of under / blur.
        height = (under_s - self._lead_variance / window_s) / spread_s
        hazard = math.sqrt(2 / math.pi) * math.exp(-(height**2) / 2) / math.erfc(-height / math.sqrt(2))
        self._correct(hazard / spread_s - 1 / window_s, hazard * (hazard + height) / spread_s**2)

    def _advance(self, at_s: float) -> None:
        span_s = at_s - self._at_s
        self._lead_s, self._at_s = self.lead_s(at_s), at_s
        self._lead_variance += span_s * (2 * self._covariance + span_s * self._drift_variance)
        self._covariance += span_s * self._drift_variance
        self._drift_variance += abs(span_s) * _WANDER
        self._touched_s, self._misses = at_s, 0

    def _correct(self, slope: float, curvature: float) -> None:
        """Takes in the slope and curvature of a beacon's log-likelihood at the predicted edge."""
        variance, covariance = self._lead_variance, self._covariance
        self._lead_s += variance * slope
        self.drift += covariance * slope
        self._lead_variance -= variance**2 * curvature
        self._covariance -= variance * covariance * curvature
        self._drift_variance -= covariance**2 * curvature

    def _search_from(self, at_s: float, lead_s: float) -> None:
        self._advance(at_s)
        self.moved_at_s = at_s
        self._lead_s, self._lead_variance, self._covariance = lead_s, _SEARCH_DOUBT_S**2, 0.0
