"""Nodes with a slower processor: each of their steps takes ten times the CPU time that it took on this machine."""

import time
from collections.abc import Callable, Sequence
from typing import Any

from micmesh.lab.scenario import Room, Scenario, random_for
from micmesh.protocol.station import Effect, Input, Station

SLOWDOWN = 10
_Step = Callable[[float, Sequence[Input]], list[Effect]]


def slow_nodes(scenario: Scenario, room: Room) -> frozenset[int]:
    drawn = random_for(scenario.seed, room.name, "slow nodes").permutation(room.nodes)
    wireless = drawn[drawn >= scenario.radio.wired_nodes]
    return frozenset(wireless[: round(room.slow_nodes * room.nodes)].tolist())


class SlowStation:
    """For real time. It sleeps out the rest of each step, so that it takes no processor from the other nodes.

    The driver's work since the last step counts too.
    """

    def __init__(self, station: Station, sleep: Callable[[float], None] = time.sleep) -> None:
        self._station = station
        self._sleep = sleep
        self._paid_until_s: float | None = None  # in CPU time
        self._slowly = self._pay_for

    def __getattr__(self, name: str) -> Any:
        return getattr(self._station, name)

    def step(self, now_s: float, inputs: Sequence[Input]) -> list[Effect]:
        return self._slowly(self._station.step, now_s, inputs)

    def lend_routine(self, first_step_s: float) -> "SlowStation | None":
        if not (routine := self.__getattr__("lend_routine")(first_step_s)):
            return None
        slow = SlowStation(routine)
        slow._slowly = self._slowly
        return slow

    def _pay_for(self, step: _Step, now_s: float, inputs: Sequence[Input]) -> list[Effect]:
        began_s = self._paid_until_s or time.thread_time()
        effects = step(now_s, inputs)
        self._sleep((SLOWDOWN - 1) * (time.thread_time() - began_s))
        self._paid_until_s = time.thread_time()
        return effects
