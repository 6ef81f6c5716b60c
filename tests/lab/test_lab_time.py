"""How a machine sets its clock by machine 0's, over a scripted network."""

import asyncio
from itertools import accumulate, count
from pathlib import Path
from random import Random
from types import SimpleNamespace
from typing import Any, cast

import pytest

from micmesh.lab.realtime.labtime import LabTime
from micmesh.lab.realtime.peers import Offset, Peers

ASKING_S, ANSWERING_S = 0.006, 0.001  # machine 0 is busy, so a question waits


class Follower(Peers):
    """Both the machine that asks and its clock."""

    def __init__(self, ahead_s: float) -> None:
        self.true_s = 0.0
        self.ahead_s = ahead_s

    def unix_s(self) -> float:
        return self.true_s + self.ahead_s

    def host_ahead_s(self) -> float:
        return -self.ahead_s

    def adjust(self, by_s: float) -> None:
        self.ahead_s += by_s

    def measure(self, *, gently: bool) -> Offset:
        offset = asyncio.run(self.set_clock(cast(LabTime, self), gently=gently))
        assert offset is not None
        return offset

    async def _get(self, machine: int, path: str, kind: type[Any]) -> Any:
        self.true_s += ASKING_S + ANSWERING_S
        return self.true_s - ANSWERING_S


@pytest.mark.parametrize("ahead_s", [-3.0, 0.05])
def test_a_slow_question_does_not_set_the_clock_ahead(ahead_s: float) -> None:
    follower = Follower(ahead_s)
    offset = follower.measure(gently=False)
    assert follower.ahead_s == pytest.approx(-ANSWERING_S)
    assert abs(follower.ahead_s) <= offset.within_s


def test_a_fast_clock_never_stamps_a_frame_later_than_it_arrives() -> None:
    follower = Follower(0)
    follower.measure(gently=False)
    for _ in range(40):
        follower.ahead_s += 3 * 100e-6
        assert follower.ahead_s < 0
        follower.measure(gently=True)


def test_a_running_clock_is_slewed_and_says_how_wrong_it_still_is() -> None:
    follower = Follower(0.02)
    offset = follower.measure(gently=True)
    assert 0.019 < follower.ahead_s < 0.02
    assert offset.within_s >= follower.ahead_s


class Stalled(Follower):
    """Each question and each answer is held up, for anything from a microsecond to a second."""

    def __init__(self, random: Random) -> None:
        super().__init__(random.uniform(-3, 3))
        self._random = random

    async def _get(self, machine: int, path: str, kind: type[Any]) -> Any:
        answered_s = self.true_s + 10 ** self._random.uniform(-6, 0)
        self.true_s = answered_s + 10 ** self._random.uniform(-6, 0)
        return answered_s


def test_no_stall_makes_a_clock_more_wrong_than_it_says() -> None:
    random = Random(0)
    for _ in range(200):
        follower = Stalled(random)
        for gently in (True, False, True):
            offset = follower.measure(gently=gently)
            assert abs(offset.host_ahead_s) <= offset.within_s + 1e-9


@pytest.mark.parametrize("stopped_before", range(4))
def test_a_process_that_is_stopped_between_two_clocks_still_compares_them_rightly(
    stopped_before: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    readings_s = accumulate(0.05 * (reading == stopped_before) for reading in count())
    clocks = SimpleNamespace(monotonic=readings_s.__next__, time=lambda: 1000 + next(readings_s))
    monkeypatch.setattr("micmesh.lab.realtime.labtime.time", clocks)
    assert LabTime.create(tmp_path / "time").unix_s() == pytest.approx(clocks.time(), abs=1e-6)
