"""Archive servers that come back with less than they confirmed. Each story also passes all of the explorer's checks."""

import math
import zlib
from unittest.mock import patch

import pytest

from micmesh.archive.replica import Rules
from micmesh.archive.segment import Contents, Segment
from micmesh.events import Frame, Groups, plan_id_of
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.lab.fuzz.gateways import ROOM
from micmesh.lab.fuzz.schedule import Schedule, ScheduledFault
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import ScriptedTalker
from micmesh.lab.fuzz.trial import Trial
from micmesh.lab.scenario import Fault
from micmesh.lab.simulator.world import STARTED_AT
from tests.gateway.stories import fault_at, frames_of, trial, without_a_twin
from tests.gateway.test_failover import assert_all_is_saved
from tests.gateway.test_split_rooms import repeated_s

pytestmark = pytest.mark.virtual

STAYS, LEAVES = ScriptedTalker(-math.inf, math.inf, 1.5), ScriptedTalker(-math.inf, 2, math.inf)
DEAD_FOR_GOOD = ScheduledFault(0.5, Fault(at_s=0.5, do="kill", target="archive"))


@pytest.mark.slow
def test_what_one_intact_server_has_is_kept_even_if_every_other_disk_is_wiped() -> None:
    played = trial(
        fault_at(0.5, "kill", "archive", 4),
        fault_at(3, "kill", "archive", 1.5, disk="empty"),
        fault_at(3.01, "kill", "archive", 7),
    )
    played.world.at(3, lambda: played.world.strike(Fault(do="kill", target="gateway", for_s=1, disk="empty")))
    played.world.at(3, lambda: played.world.strike(Fault(do="kill", count=6, for_s=1, disk="empty")))
    played.run()
    kept = {
        (it.stream, it.seq)
        for page in played.archive.memory.read_back(ROOM)
        for it in page.events
        if isinstance(it, Frame)
    }
    assert len(played.promises.saved_s) > 100 and played.promises.saved_s.keys() <= kept


@pytest.mark.slow
def test_saved_frames_that_rot_on_every_server_while_the_gateway_is_down_are_fetched_from_the_keepers() -> None:
    played, rotten = trial(fault_at(3, "kill", "gateway", 1, disk="empty")), list[Frame]()

    def rot() -> None:
        servers = played.archive.memory.servers
        segment = next(it for it in servers[0].segments(ROOM) if it.label.frames)
        rotten.extend(it for _, it in segment.contents().records if isinstance(it, Frame))
        for server in servers:
            server.rot(ROOM, segment.label.name)

    played.world.at(3.5, rot)
    frames_of(played)
    assert rotten and all(it in played.archive.memory.servers[0].events(ROOM) for it in rotten)


@pytest.mark.slow
@pytest.mark.parametrize("restart_at_s", [3.5, 5], ids=["a young gateway", "the gateway too"])
def test_after_all_three_servers_roll_back_no_epoch_falls_and_no_stream_ends_twice(restart_at_s: float) -> None:
    faults = fault_at(5, "kill", "archive", 0.5, count=3, disk="old"), fault_at(restart_at_s, "kill", "gateway", 0.3)
    frames_of(Trial(Schedule(1, faults, 6, cast=(STAYS, LEAVES))))


@pytest.mark.slow
def test_with_one_server_dead_for_good_the_other_two_and_the_gateway_may_all_restart() -> None:
    frames_of(trial(DEAD_FOR_GOOD, fault_at(2, "kill", "archive", 1, count=2), fault_at(2, "kill", "gateway", 1)))


@pytest.mark.slow
def test_with_one_server_dead_for_good_saving_goes_on_though_another_loses_its_disk() -> None:
    played = trial(DEAD_FOR_GOOD, fault_at(2, "kill", "archive", 1, disk="empty"), fault_at(2, "kill", "gateway", 1))
    frames_of(played)


@pytest.mark.slow
def test_two_standbys_that_start_together_while_the_archive_is_away_do_not_outbid_each_other() -> None:
    faults = (
        fault_at(1, "pause", "archive", 8, count=3),
        fault_at(2, "kill", "gateway", 0.5),
        fault_at(2, "pause", "any", 2, count=6),
    )
    played = Trial(Schedule(1, faults, 6, standby_gateway=True))
    assert min(frame.emitted_at for frame in frames_of(played, 4.5)) - STARTED_AT < 8


@pytest.mark.slow
def test_two_gateways_that_both_insist_do_not_outbid_each_other() -> None:
    restart = fault_at(1, "pause", "archive", 12, count=3), fault_at(2, "kill", "gateway", 0.5)
    assert min(it.emitted_at for it in frames_of(trial(*restart, ScheduledFault(2.55, "rival")), 3)) - STARTED_AT < 9


@pytest.mark.slow
@pytest.mark.parametrize(("frozen_at_s", "plain_links"), [(1.5, 2), (4, 0)])
def test_a_gateway_whose_successor_died_before_reaching_the_archive_learns_from_the_keepers_and_starts_anew(
    frozen_at_s: float, plain_links: int
) -> None:
    faults = (
        fault_at(1, "pause", "archive", frozen_at_s + 3.5, count=3),
        fault_at(frozen_at_s, "pause", "gateway", 4),
        ScheduledFault(frozen_at_s + 3, Fault(at_s=frozen_at_s + 3, do="kill", target="gateway")),
    )
    played = Trial(Schedule(1, faults, 6, standby_gateway=True))
    with without_a_twin():
        frames_of(played)
    # Two takeovers for each talker. If the leader froze before it missed the archive, the first are in doubt.
    assert [link.takeover for link in played.promises.links] == [True, True, *[False] * plain_links, True, True]
    for plan_id in {plan_id_of(stream) for stream in played.promises.heard}:
        assert repeated_s([it for it in played.promises.told.values() if plan_id_of(it.stream) == plan_id]) <= 2


def test_a_new_room_can_be_saved_while_one_server_is_dead() -> None:
    played = trial()
    played.archive.set_paused(0, True)
    frames_of(played)


@pytest.mark.slow
@pytest.mark.parametrize("left", ["malformed segment", "term", "epoch"])
def test_nothing_that_a_stolen_gateway_has_left_in_the_archive_stops_its_successor(left: str) -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(3)
        room.strike(do="kill", target="gateway", for_s=1, disk="empty")
        union, plan = room._room.archive.memory.open("stubbed"), Groups("stubbed", 2**53 - 1, {})
        at_once(union.look())
        rules = Rules(term=(2**53 - 1) * (left == "term"))
        at_once(union.update_states(range(3), lambda view: view.state.under(rules)))
        with patch.object(zlib, "compress", (lambda *_: b"?") if left == "malformed segment" else zlib.compress):
            segment = Segment.of(Contents(((room.now, plan),) * (left != "term")), [room.now])
        at_once(union.store(segment))
        room.run(6)
        assert room.recovery_s(room.now - 2) < 1
        assert_all_is_saved(room)
