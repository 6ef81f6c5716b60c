"""Random schedules of faults break no promise; and with any one safeguard taken out, the explorer says so."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from unittest.mock import patch

import pytest

from micmesh.archive.quorum import QuorumLog
from micmesh.gateway.playout.stream import StreamPlayout
from micmesh.gateway.versions import Entry
from micmesh.lab.fuzz import lasting
from micmesh.lab.fuzz.schedule import draw
from micmesh.lab.fuzz.trial import play
from micmesh.node.coordinator import coordinator
from micmesh.node.keeper.keeper import Keeper
from micmesh.protocol.plan_follower import PlanFollower

SCHEDULES = 24


def _follow_every_gateway(keeper: Keeper, term: int) -> bool:
    """Serves each term as if there were no other."""
    by_term = vars(keeper).setdefault("by_term", {})
    by_term[keeper._term] = keeper._held, keeper._on_disk, keeper._recovered
    if term not in by_term:
        keeper._enter(term)
    else:
        keeper._term, (keeper._held, keeper._on_disk, keeper._recovered) = term, by_term[term]
    return True


@contextmanager
def _take_frames_of_any_epoch() -> Iterator[None]:
    """Two checks refuse them, and in drawn schedules either is enough."""
    with (
        patch.object(StreamPlayout, "_follows_on", lambda *_: True),
        patch.object(PlanFollower, "authorises", lambda *_: True),
    ):
        yield


# Each safeguard, how to take it out, and what then goes wrong.
SABOTAGE: dict[str, tuple[Callable[[], AbstractContextManager[object]], str]] = {
    "fencing": (lambda: patch.object(Keeper, "_follows", _follow_every_gateway), "two versions"),
    "compare-and-set": (lambda: patch.object(QuorumLog, "_ends_at", lambda *_: True), "saved twice"),
    "second copy": (lambda: patch.object(Entry, "is_durable", property(lambda it: it.synced_by)), "is on the disks of"),
    "epoch rule": (_take_frames_of_any_epoch, "goes back in epoch"),
    "author in the epoch": (lambda: patch.object(coordinator, "next_serial", lambda old, *_: old + 1), "two groups"),
    "quorum": (lambda: patch.object(Entry, "has_quorum", True), "two versions"),
}


@pytest.mark.parametrize("seed", range(SCHEDULES))
def test_a_random_schedule_breaks_no_promise(seed: int) -> None:
    verdict = play(draw(seed))
    assert not verdict.broken, "\n".join(verdict.trace + verdict.broken)
    assert verdict.counts["frames"] > 30


@pytest.mark.parametrize("seed", [2, 3])
def test_nor_does_one_of_lasting_faults(seed: int) -> None:
    verdict = play(lasting.draw(seed))
    assert not verdict.broken, "\n".join(verdict.trace + verdict.broken)


@pytest.mark.parametrize("safeguard", SABOTAGE)
def test_the_explorer_catches_the_lack_of(safeguard: str) -> None:
    """Only drawn schedules count: one that was aimed by hand says nothing of what `micmesh explore` would find."""
    take_out, symptom = SABOTAGE[safeguard]
    with take_out():
        assert any(symptom in line for seed in range(100) for line in play(draw(seed)).broken)


def test_lasting_schedules_catch_a_log_that_goes_on_from_a_stale_quorum() -> None:
    with patch.object(QuorumLog, "_refuse_if_stale", lambda *_: None):
        assert any("saved twice" in line for seed in range(2, 20) for line in play(lasting.draw(seed)).broken)
