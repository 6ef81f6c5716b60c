"""A station's crystal: an arbitrary offset, a steady drift, and a slow wander of its rate.

True time is in seconds from the room's sample 0, and may be negative.
"""

import math

from micmesh.lab.scenario import Room, Scenario, random_for

_OFFSETS_S = (60.0, 100_000.0)
# The wander is three slow sines, as from a crystal that warms and cools. Each period is drawn from its own range.
_WANDER_PERIODS_S = ((120, 240), (240, 480), (480, 960))


class Clock:
    def __init__(self, scenario: Scenario, room: Room, station: int | str, boot: int = 0) -> None:
        """Each `boot` of a station starts from a new offset, but has the same crystal."""
        crystal = random_for(scenario.seed, room.name, "crystal", station)
        self._offset_s = random_for(scenario.seed, room.name, "offset", station, boot).uniform(*_OFFSETS_S)
        self._drift = crystal.uniform(-1, 1) * room.drift_ppm * 1e-6
        self._swing = room.wander_ppm * 1e-6 * math.sqrt(2 / len(_WANDER_PERIODS_S))
        self._sines = [(math.tau / crystal.uniform(*span), crystal.uniform(0, math.tau)) for span in _WANDER_PERIODS_S]
        # How long the station's sound card holds a sample before this clock stamps it.
        self.capture_delay_s = crystal.uniform(0, room.capture_delay_ms / 1000)

    def local_s(self, true_s: float) -> float:
        return self._offset_s + (1 + self._drift) * true_s + self._wandered_s(true_s)

    def true_s(self, local_s: float) -> float:
        elapsed_s = local_s - self._offset_s
        true_s = elapsed_s / (1 + self._drift)
        for _ in range(3):  # each round shrinks the error by the wander, which is parts in a million
            true_s = (elapsed_s - self._wandered_s(true_s)) / (1 + self._drift)
        return true_s

    def rate_ppm(self, true_s: float) -> float:
        """How fast it runs at that moment."""
        wander = sum(math.cos(speed * true_s + phase) for speed, phase in self._sines)
        return 1e6 * (self._drift + self._swing * wander)

    def _wandered_s(self, true_s: float) -> float:
        total = 0.0
        for speed, phase in self._sines:  # twice as fast as sum(), and every step of every node comes here
            total += math.sin(speed * true_s + phase) / speed
        return self._swing * total


def clock_of(scenario: Scenario, room: Room, node: int, boot: int = 0) -> Clock:
    """The nodes behind a bridge all have their host's."""
    return Clock(scenario, room, "host") if room.has_phones else Clock(scenario, room, node, boot)
