"""Random schedules of faults break no promise; and with any one safeguard taken out, the explorer says so."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from itertools import chain
from typing import NamedTuple
from unittest.mock import patch

import pytest

from micmesh.archive.log import NoAnswer, Offer, Tip
from micmesh.gateway.choices import Entry
from micmesh.gateway.choosing.track import Track
from micmesh.lab.explore.schedule import Blow, Schedule, draw
from micmesh.lab.explore.trial import play
from micmesh.lab.memory_archive import MemoryArchive
from micmesh.mesh.coordinating import coordinator
from micmesh.mesh.keeping.keeper import Keeper
from tests.gateway.stories import blow

SCHEDULES = 24
_exchange = MemoryArchive.exchange


def _follow_every_gateway(keeper: Keeper, term: int) -> bool:
    """Serves each term as if there were no other."""
    by_term = vars(keeper).setdefault("by_term", {})
    by_term[keeper._term] = keeper._held, keeper._on_disk, keeper._recalled
    if term not in by_term:
        keeper._enter(term)
    else:
        keeper._term, (keeper._held, keeper._on_disk, keeper._recalled) = term, by_term[term]
    return True


def _append_regardless(archive: MemoryArchive, room: str, offer: Offer, now_s: float) -> tuple[float, Tip | NoAnswer]:
    return _exchange(archive, room, Offer(offer.batch, after=len(archive.logs[room])), now_s)


class Sabotage(NamedTuple):
    take_out: Callable[[], AbstractContextManager[object]]
    symptom: str
    likely: tuple[Blow, ...]  # tried before the random schedules, only to save time


SABOTAGE = {
    "fencing": Sabotage(
        lambda: patch.object(Keeper, "_follows", _follow_every_gateway),
        "two versions",
        (Blow(1, "rival"), blow(1, "pause", "archive", 0.1, "recall", count=2)),
    ),
    "compare-and-set": Sabotage(
        lambda: patch.object(MemoryArchive, "exchange", _append_regardless),
        "out of turn",
        (Blow(1, "rival", "offer"), Blow(2, "rival")),
    ),
    "second copy": Sabotage(
        lambda: patch.object(Entry, "is_kept", property(lambda entry: entry.holders)),
        "is on the disks of",
        (Blow(0, "slow disk"),),
    ),
    "epoch rule": Sabotage(
        lambda: patch.object(Track, "_follows_on", lambda *_: True),
        "goes back in epoch",
        tuple(blow(at_s, "partition", "head", 1, count=2) for at_s in (0.5, 2, 3.5)),
    ),
    "author in the epoch": Sabotage(
        lambda: patch.object(coordinator, "next_serial", lambda after, *_: after + 1),
        "two groups",
        (blow(0.5, "partition", "half", 3),),
    ),
    "echo": Sabotage(
        lambda: patch.object(Entry, "is_witnessed", True),
        "two versions",
        (blow(1, "partition", "gateway", 1, one_way=True), blow(1.9, "kill", "gateway", 0.3)),
    ),
}


@pytest.mark.parametrize("seed", range(SCHEDULES))
def test_a_random_schedule_breaks_no_promise(seed: int) -> None:
    verdict = play(draw(seed))
    assert not verdict.broken, "\n".join(verdict.story + verdict.broken)
    assert verdict.counts["frames"] > 30


@pytest.mark.parametrize("safeguard", SABOTAGE)
def test_the_explorer_catches_the_lack_of(safeguard: str) -> None:
    take_out, symptom, likely = SABOTAGE[safeguard]
    schedules = chain((Schedule(seed, likely) for seed in range(4)), map(draw, range(100)))
    with take_out():
        assert any(symptom in line for schedule in schedules for line in play(schedule).broken)
