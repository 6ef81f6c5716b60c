"""Random schedules of faults break no promise; and with any one safeguard taken out, the explorer says so."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from unittest.mock import patch

import pytest

from micmesh.archive.log import NoAnswer, Offer, Tip
from micmesh.gateway.choices import Entry
from micmesh.gateway.track import Track
from micmesh.lab.explore.schedule import draw
from micmesh.lab.explore.trial import play
from micmesh.lab.memory_archive import MemoryArchive
from micmesh.mesh import coordinator
from micmesh.mesh.keeper import Keeper

SCHEDULES = 24
_exchange = MemoryArchive.exchange

# Each safeguard, how to take it out, what then goes wrong, and a seed to try first.
SABOTAGE: dict[str, tuple[Callable[[], AbstractContextManager[object]], str, int]] = {
    "fencing": (lambda: patch.object(Keeper, "_follows", _follow_any_gateway), "two versions", 0),
    "compare-and-set": (lambda: patch.object(MemoryArchive, "exchange", _append_regardless), "archive", 0),
    "second copy": (
        lambda: patch.object(Entry, "is_kept", property(lambda entry: entry.holders)),
        "is on the disks of",
        0,
    ),
    "epoch rule": (lambda: patch.object(Track, "_follows_on", lambda *_: True), "goes back in epoch", 7),
    "author in the epoch": (
        lambda: patch.object(coordinator, "next_serial", lambda after, *_: after + 1),
        "two groups",
        4,
    ),
    "echo": (lambda: patch.object(Entry, "is_witnessed", True), "two versions", 0),
}


def _follow_any_gateway(keeper: Keeper, term: int) -> bool:
    if term != keeper._term:
        keeper._enter(term)
    return True


def _append_regardless(archive: MemoryArchive, room: str, offer: Offer, now_s: float) -> tuple[float, Tip | NoAnswer]:
    return _exchange(archive, room, Offer(offer.batch, after=len(archive.logs[room])), now_s)


@pytest.mark.parametrize("seed", range(SCHEDULES))
def test_a_random_schedule_breaks_no_promise(seed: int) -> None:
    verdict = play(draw(seed))
    assert not verdict.broken, "\n".join(verdict.story + verdict.broken)
    assert verdict.counts["frames"] > 30


@pytest.mark.parametrize("safeguard", SABOTAGE)
def test_the_explorer_catches_the_lack_of(safeguard: str) -> None:
    take_out, symptom, likely_seed = SABOTAGE[safeguard]
    with take_out():
        broken = (line for seed in (likely_seed, *range(100)) for line in play(draw(seed)).broken)
        assert any(symptom in line for line in broken)
