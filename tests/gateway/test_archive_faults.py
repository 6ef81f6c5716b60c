"""Archive servers that come back with less than they confirmed. Each story also passes all of the explorer's checks."""

import math

import pytest

from micmesh.lab.fuzz.schedule import Schedule, ScheduledFault
from micmesh.lab.fuzz.stubs import ScriptedTalker
from micmesh.lab.fuzz.trial import Trial
from micmesh.lab.scenario import Fault
from micmesh.lab.simulator.world import STARTED_AT
from tests.gateway.stories import fault_at, frames_of, trial

STAYS, LEAVES = ScriptedTalker(-math.inf, math.inf, 1.5), ScriptedTalker(-math.inf, 2, math.inf)
DEAD_FOR_GOOD = ScheduledFault(0.5, Fault(at_s=0.5, do="kill", target="archive"))


def test_a_stale_quorum_waits_for_the_intact_server_even_if_every_other_disk_is_wiped() -> None:
    played = trial(
        fault_at(0.5, "kill", "archive", 4),
        fault_at(3, "kill", "archive", 1.5, disk="empty"),
        fault_at(3.01, "kill", "archive", 7),
    )
    played.world.at(3, lambda: played.world.strike(Fault(do="kill", target="gateway", for_s=1, disk="empty")))
    played.world.at(3, lambda: played.world.strike(Fault(do="kill", count=6, for_s=1, disk="empty")))
    saved_before: set[tuple[str, int]] = set()
    played.world.at(3, lambda: saved_before.update(played.promises.live.keys() - played.promises.unsaved.keys()))
    played.run()
    batches = played.archive.memory.read_back("explored")
    lengths = batches[-1].streams
    assert len(saved_before) > 100 and all(seq < lengths[stream].frames for stream, seq in saved_before)
    assert not any(3.1 < batch.at - STARTED_AT < 10 for batch in batches)


@pytest.mark.parametrize("restart_at_s", [3.5, 5], ids=["a young gateway", "the gateway too"])
def test_after_all_three_servers_roll_back_no_epoch_falls_and_no_stream_ends_twice(restart_at_s: float) -> None:
    faults = fault_at(5, "kill", "archive", 0.5, count=3, disk="old"), fault_at(restart_at_s, "kill", "gateway", 0.3)
    frames_of(Trial(Schedule(1, faults, 6, cast=(STAYS, LEAVES))))


def test_with_one_server_dead_for_good_the_other_two_and_the_gateway_may_all_restart() -> None:
    played = trial(DEAD_FOR_GOOD, fault_at(2, "kill", "archive", 1, count=2), fault_at(2, "kill", "gateway", 1))
    frames_of(played)
    assert not played.promises.counts["refused"]


def test_but_if_one_of_them_has_lost_its_disk_saving_stops_with_an_alarm_and_audio_stays_live() -> None:
    played = trial(DEAD_FOR_GOOD, fault_at(2, "kill", "archive", 1, disk="empty"), fault_at(2, "kill", "gateway", 1))
    frames_of(played)
    assert played.promises.counts["refused"]


def test_a_gateway_does_not_refill_two_wiped_servers_while_the_third_may_have_it_all() -> None:
    """Half refilled, they once had votes, and a successor went on from there."""
    played = trial(fault_at(1, "kill", "archive", 4), fault_at(1.01, "kill", "archive", 0.2, count=2, disk="empty"))
    lengths: list[int] = []
    played.world.at(4.9, lambda: lengths.extend(len(it.entries("explored")) for it in played.archive.memory.servers))
    frames_of(played)
    assert lengths.count(0) == 2


def test_two_standbys_that_start_together_while_the_archive_is_away_do_not_outbid_each_other() -> None:
    faults = (
        fault_at(1, "pause", "archive", 8, count=3),
        fault_at(2, "kill", "gateway", 0.5),
        fault_at(2, "pause", "any", 2, count=6),
    )
    played = Trial(Schedule(1, faults, 6, standby_gateway=True))
    assert min(frame.emitted_at for frame in frames_of(played, 4.5)) - STARTED_AT < 8


def test_nor_do_two_gateways_that_both_insist() -> None:
    restart = fault_at(1, "pause", "archive", 12, count=3), fault_at(2, "kill", "gateway", 0.5)
    assert min(it.emitted_at for it in frames_of(trial(*restart, ScheduledFault(2.55, "rival")), 3)) - STARTED_AT < 9


def test_a_gateway_whose_successor_died_before_reaching_the_archive_learns_from_the_keepers_and_starts_anew() -> None:
    faults = (
        fault_at(1, "pause", "archive", 5, count=3),
        fault_at(1.5, "pause", "gateway", 4),
        ScheduledFault(4.5, Fault(at_s=4.5, do="kill", target="gateway")),
    )
    played = Trial(Schedule(1, faults, 6, standby_gateway=True))
    frames_of(played)
    assert played.promises.counts["takeovers"] == 3


def test_a_new_room_can_begin_its_log_while_one_server_is_dead() -> None:
    played = trial()
    played.archive.set_paused(0, True)
    frames_of(played)
