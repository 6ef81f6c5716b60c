"""Keeps one slow server from holding up what the other two can do.

Nothing waits longer than a short grace for a server that it can do without. Only upkeep works `patiently`, since it is
what brings such a server up to date.
"""

import math
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from contextvars import ContextVar
from functools import wraps
from typing import Any, ParamSpec, Protocol, TypeVar

T = TypeVar("T")
P = ParamSpec("P")

_GRACE_S = 0.25
_PROBATION_S = 10.0  # for so long, a server that was late gets no grace
_SLOWER = 3  # times as long as another server took, before a fetch is tried there

_is_patient = ContextVar("is_patient", default=False)


class Race(Protocol):
    async def __call__(
        self, calls: Mapping[int, Awaitable[T]], patience_s: Callable[[Mapping[int, T]], float]
    ) -> Mapping[int, T]:
        """Makes the calls together, and waits for more answers as long as those so far warrant. The rest go on."""


def patiently(work: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, Coroutine[Any, Any, T]]:
    """All that the coroutine asks waits for every server that answers at all. Other tasks are not affected."""

    @wraps(work)
    async def patient(*arguments: P.args, **options: P.kwargs) -> T:
        was_patient = _is_patient.get()
        _is_patient.set(True)
        try:
            return await work(*arguments, **options)
        finally:
            _is_patient.set(was_patient)

    return patient


def is_patient() -> bool:
    return _is_patient.get()


class Pace:
    """What has been seen of the servers' speed. Those who share their connections share this too."""

    def __init__(self, steady_s: Callable[[], float]) -> None:
        self._steady_s = steady_s
        self._laggard, self._late_at_s = -1, -math.inf
        self._given_up: dict[int, tuple[float, float]] = {}  # by server: when a fetch was, and after how long

    def is_lagging(self, server: int) -> bool:
        """At most one is."""
        return server == self._laggard and self._steady_s() < self._late_at_s + _PROBATION_S

    def slowness(self, server: int) -> tuple[float, bool]:
        """How long a fetch has lately taken at least, and whether it lags."""
        at_s, after_s = self._given_up.get(server, (0.0, 0.0))
        return after_s * (self._steady_s() < at_s + _PROBATION_S * (1 + after_s)), self.is_lagging(server)

    async def gather(
        self, race: Race, calls: Mapping[int, Awaitable[T]], can_spare: Callable[[int, Mapping[int, T]], bool]
    ) -> Mapping[int, T]:
        """By server, the answers of all but one at most, which the others' answers `can_spare`."""
        began_s = self._steady_s()

        def patience_s(answers: Mapping[int, T]) -> float:
            late, *others = calls.keys() - answers.keys()
            if others or is_patient() or not can_spare(late, answers):
                return math.inf
            return 0.0 if self.is_lagging(late) else _GRACE_S + self._steady_s() - began_s

        answers = await race(calls, patience_s)
        for late in calls.keys() - answers.keys():
            if not self.is_lagging(late):
                self._laggard, self._late_at_s = late, self._steady_s()
        return answers

    async def fetch(self, race: Race, server: int, call: Awaitable[T], other: int | None) -> T | None:
        """None if it takes so long that the `other` server had better be asked."""
        began_s = self._steady_s()
        limit_s = math.inf if other is None or is_patient() else _GRACE_S + _SLOWER * self.slowness(other)[0]
        answers = await race({server: call}, lambda _: limit_s)
        if not answers:
            self._given_up[server] = self._steady_s(), self._steady_s() - began_s
        return answers.get(server)
