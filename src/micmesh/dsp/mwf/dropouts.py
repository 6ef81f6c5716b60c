"""Finds a microphone that has just died, by minimum tracking: a living one never falls far below the room's noise."""

from dataclasses import dataclass
from math import inf
from statistics import median

from micmesh.dsp.mwf.covariances import Former

_DEAD = 10 ** (-12 / 10)  # of its least power so far, beyond what the whole room has fallen
_SETTLED_BLOCKS = 32  # until which that power may be a voice's


@dataclass(slots=True)
class _Mic:
    least_power: float = inf
    blocks: int = 0  # that it has been heard for
    dropped_power: float = 0.0  # in the dropout that is going on


class Dropouts:
    def __init__(self) -> None:
        self._mics: list[_Mic] = []

    def rearrange(self, mics: Former) -> None:
        self._mics = [_Mic() if before is None else self._mics[before] for before in mics]

    def find(self, powers: list[float]) -> set[int]:
        """Which mics are dead, given the power of each one's latest block, or NaN if that was lost.

        A mic that comes back was only quiet, as behind a noise gate. It may then fall so far again.
        """
        pairs = [*zip(self._mics, powers, strict=True)]
        ratios = [power / mic.least_power for mic, power in pairs if mic.blocks >= _SETTLED_BLOCKS and power > 0]
        least_ratio, dead = _DEAD * min(median(ratios or [1]), 1), set()
        for index, (mic, power) in enumerate(pairs):
            if power == 0 or (mic.blocks >= _SETTLED_BLOCKS and power < least_ratio * mic.least_power):
                mic.dropped_power = power or mic.dropped_power
                dead.add(index)
            elif power > 0:
                least = mic.dropped_power or mic.least_power
                mic.least_power, mic.dropped_power = power if power < least else least, 0.0
                mic.blocks += 1
        return dead
