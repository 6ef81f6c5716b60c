"""Adam (Kingma and Ba, 2015), with its decay apart from its step."""

import numpy as np

from micmesh.dsp.units import Floats


class Adam:
    """Moves `weights` in place. The rate warms up, then falls to nothing at the last step."""

    def __init__(self, weights: Floats, steps: int, peak_rate: float, decay: float) -> None:
        self._weights, self._steps, self._peak_rate, self._decay = weights, steps, peak_rate, decay
        self._mean, self._square = np.zeros_like(weights), np.zeros_like(weights)
        self._taken = 0

    def step(self, gradient: Floats) -> None:
        self._taken += 1
        self._mean += 0.1 * (gradient - self._mean)
        self._square += max(0.003, 1 / self._taken) * (gradient * gradient - self._square)
        rate = self._peak_rate * min(self._taken / 100, 1) * (1 - self._taken / (self._steps + 1))
        self._weights -= rate * (self._mean / (np.sqrt(self._square) + 1e-9) + self._decay * self._weights)
