"""Speech is fetched though no tracker can look at it for long, or its nodes reboot first (X21, SP5, KN18, TK4)."""

import math
from unittest.mock import patch

import pytest

from micmesh.events import is_nameless
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.coordinator.hearing_log import HearingLog
from tests.gateway.second_tracker import second_look_hears
from tests.gateway.staff import listening_from_boot
from tests.gateway.test_blind_rooms import needs_sketches  # noqa: F401
from tests.gateway.test_failover import assert_all_is_saved
from tests.gateway.test_outages import spooled
from tests.gateway.test_owed_sound import holes_s

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


def nameless_s(room: StubbedRoom, node: int | None = None) -> list[float]:
    frames = (it for it, _ in room.frames if is_nameless(it.stream) and not it.lost and node in (None, it.reference))
    return sorted(it.captured_at - STARTED_AT for it in frames)


@pytest.mark.parametrize("rebooted", [1, 6])
def test_a_talker_who_speaks_only_in_a_jam_has_a_stream_though_their_nodes_reboot(rebooted: int) -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(6)
        room.strike(do="radio", kbps=230, for_s=18)
        room.run(4)
        second_look_hears(room, 3, 10, 14)
        room.run(4)
        room.run(6)
        room.strike(do="kill", for_s=1, **({"target": 3} if rebooted == 1 else {"target": "any", "count": 6}))
        room.run(45)
        times_s = nameless_s(room, 3)
        assert min(times_s, default=math.inf) < 10 and max(times_s) > 14 and not holes_s(times_s)
        assert_all_is_saved(room)
        assert not spooled(room)


@pytest.mark.parametrize("talkers", [0, 1])
def test_a_time_that_no_tracker_could_look_at_waits_for_one_on_the_nodes_disks(talkers: int) -> None:
    """For longer than nodes keep it in memory. They write only that time, and the meeting is not saved meanwhile."""
    with StubbedRoom(talkers=talkers) as room:
        staff = listening_from_boot(room)
        second_look_hears(room, 3, 8, 11)
        with patch.object(HearingLog, "look_again"):
            room.run(8)
            with patch.object(HearingLog, "note_sketch"):
                room.run(3)
            room.run(127)
            staff.close()
            room.run(10)
            assert room.gateway.owed_from < STARTED_AT + 8 and len({*spooled(room)}) <= 2
        room.run(25)
        times_s = nameless_s(room, 3)
        assert min(times_s, default=math.inf) < 8 and max(times_s) > 10.5 and not holes_s(times_s)
        assert room.gateway.owed_from > STARTED_AT + 138
        room.run(12)
        assert not spooled(room)


def test_so_does_a_moment_that_a_starved_tracker_has_skipped_if_a_vote_would_fit_in_it() -> None:
    with StubbedRoom(talkers=0) as room:
        second_look_hears(room, 3, 7.5, 8.5)
        with patch.object(HearingLog, "look_again"):
            room.run(8)
            with patch.object(HearingLog, "note_sketch"):
                room.run(0.7)
            room.run(125)
        room.run(10)
        assert len([it for it in nameless_s(room) if 8 < it < 8.5]) >= 7


def test_a_gateway_that_must_exit_leaves_such_a_time_to_its_successor() -> None:
    with StubbedRoom(talkers=0) as room:
        second_look_hears(room, 3, 8, 28)
        with patch.object(HearingLog, "look_again"):
            room.run(8)
            with patch.object(HearingLog, "note_sketch"):
                room.run(20)
            room.gateway.close(room.now)
            room.run(10)
            assert room.gateway.finished
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(35)
        times_s = [it for it in nameless_s(room) if it > 8]
        assert times_s and times_s[0] < 8.1 and times_s[-1] > 27.5 and not holes_s(times_s)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HS5: only a second look puts such a time in a stream")
@pytest.mark.parametrize(
    ("unheard_s", "must_exit", "within_s"),
    [(0.7, False, 115), (3, False, 115), (20, True, 10)],
    ids=["a vote", "a remark", "at an exit"],
)
def test_such_a_time_is_in_a_stream_though_no_tracker_can_ever_look(
    unheard_s: float, must_exit: bool, within_s: float
) -> None:
    with StubbedRoom(talkers=0) as room, patch.object(HearingLog, "look_again"):
        room.run(8)
        with patch.object(HearingLog, "note_sketch"):
            room.run(unheard_s)
        if must_exit:
            room.gateway.close(room.now)
        room.run(within_s)
        times_s = [at_s for at_s in nameless_s(room) if at_s > 8]
        assert times_s and times_s[0] < 8.1 and times_s[-1] > 7.5 + unheard_s and not holes_s(times_s)
