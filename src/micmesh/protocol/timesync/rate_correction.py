"""Brings room time to the mean rate of the nodes' crystals, which is far nearer the truth than any one crystal.

Beacons go on counting at the first master's rate, so no follower has a change to track. They also name a rate
correction, chosen once and announced ahead, which every station applies to that count alike.
"""

import math
from statistics import fmean

from micmesh.protocol.messages import RateCorrection

_LISTEN_S = 3.5  # the mean of 20 is then known to 7 ppm; a second more would make that 5
_NOTICE_S = 0.5
_FEWEST_NODES = 4
_LEAST_PPM = 10  # any less may be only the error of measuring it
_CRYSTAL_STD = 20e-6  # less than crystals differ, because a young follower's estimate is worse than it believes


def corrected_s(count_s: float, correction: RateCorrection | None) -> float:
    """Room time, from the beacons' count."""
    return count_s if correction is None else count_s + max(count_s - correction.from_s, 0) * correction.ppm * 1e-6


def uncorrected_s(room_s: float, correction: RateCorrection | None) -> float:
    return (
        room_s
        if correction is None
        else room_s - max(room_s - correction.from_s, 0) * correction.ppm / (1e6 + correction.ppm)
    )


def pulled_to_the_crystal(drift: float, drift_std: float, correction: RateCorrection | None) -> float:
    """The drift at which a stand-in counts on: its estimate, with its own crystal's rate as the prior.

    Each stand-in passes on its error, so with no prior the rate would take a random walk. A sure one is hardly moved.
    """
    crystal = -1e-6 * correction.ppm if correction else 0.0
    return drift + (crystal - drift) * drift_std**2 / (drift_std**2 + _CRYSTAL_STD**2)


class DriftPoll:
    """What the followers have told the master of their crystals."""

    def __init__(self) -> None:
        self._drifts_ppm: dict[int, int] = {}
        self._quorate_at_s = math.inf

    def note(self, node: int, drift_ppm: int, count_s: float) -> None:
        self._drifts_ppm[node] = drift_ppm
        if len(self._drifts_ppm) >= _FEWEST_NODES:
            self._quorate_at_s = min(self._quorate_at_s, count_s)

    def result(self, count_s: float) -> RateCorrection | None:
        """None while it is too soon to say."""
        if count_s < self._quorate_at_s + _LISTEN_S:
            return None
        ppm = round(fmean(self._drifts_ppm.values()))
        return RateCorrection(math.ceil(count_s + _NOTICE_S), ppm if abs(ppm) >= _LEAST_PPM else 0)
