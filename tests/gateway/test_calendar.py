"""A gateway whose machine has another time than its predecessor's keeps the room's."""

from itertools import pairwise
from unittest.mock import patch

import pytest

from micmesh.events import Frame, Saved
from micmesh.lab.emulation.equipment import STANDBY_SEAT
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.messages import Message, Progress, ReplicaSet
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Send
from micmesh.protocol.timesync.clock import CountClock
from micmesh.protocol.timesync.master import Claim, TimeMaster
from micmesh.terms import began_at
from tests.gateway.staff import SimulatedStaff, erase_in

pytestmark = pytest.mark.virtual


def set_the_machines_clocks(room: StubbedRoom, ahead_s: float) -> None:
    room.world.clocks_ahead_s.update(dict.fromkeys((GATEWAY_ID, STANDBY_SEAT), ahead_s))


@pytest.mark.slow
@pytest.mark.parametrize("ahead_s", [-75, 0.5, 86_400])
def test_a_restart_with_another_time_leaves_no_gap_and_dates_every_frame_as_before(ahead_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(5)
        set_the_machines_clocks(room, ahead_s)
        room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        room.run(7)
        times = sorted(frame.captured_at for frame, _ in room.frames if not frame.lost)
        assert max(later - earlier for earlier, later in pairwise(times)) < 0.1
        assert room.now - 0.4 < times[-1] < room.now
        saved = {(it.stream, it.seq) for it in room.archived() if isinstance(it, Saved)}
        assert saved >= {(it.stream, it.seq) for it, at in room.frames if at < room.now - 1}


@pytest.mark.slow
def test_a_standby_takes_the_rooms_time_before_it_is_needed() -> None:
    with StubbedRoom(talkers=1, standby_gateway=True) as room:
        room.run(5)
        set_the_machines_clocks(room, 75)
        room.world.restart(GATEWAY_ID + STANDBY_SEAT - room.world.faults.observer.gateway)
        room.run(6)
        struck_at = room.now
        room.strike(do="kill", target="gateway")
        room.run(5)
        assert room.recovery_s(struck_at) < 3 and room.frames[-1][0].captured_at < room.now


@pytest.mark.slow
def test_after_a_blackout_no_new_frame_is_dated_before_an_old_one() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(5)
        set_the_machines_clocks(room, -86_400)
        room.strike(do="kill", target="gateway", for_s=1)
        room.strike(do="kill", target="any", count=6, for_s=1)
        before = len(room.frames)
        room.run(14)
        old, new = (
            [it.captured_at for it, _ in part if not it.lost] for part in (room.frames[:before], room.frames[before:])
        )
        assert min(new) > max(old)
        assert any(isinstance(it, Frame) and it.captured_at > min(new) for it in room.archived())


@pytest.mark.slow
@pytest.mark.parametrize("jump_s", [5, 2400, 365 * 86_400])
@pytest.mark.parametrize("standby", [False, True], ids=["the gateway restarts", "the leader is jammed"])
def test_a_stolen_node_can_neither_move_the_calendar_nor_stop_the_room_for_good(standby: bool, jump_s: float) -> None:
    with StubbedRoom(talkers=1, standby_gateway=standby) as room:
        room.run(5)
        plan = room.node(0)._plans.newest
        assert plan
        me = next(node for node in range(6) if node not in (plan.coordinator, plan.groups[0].head))
        thief = room.node(me)._time
        thief._begin_time_base(thief._stepped_s, thief._clock.count_s(thief._stepped_s) + 10)  # now it is the master
        room.run(7)
        room.strike(do="partition" if standby else "kill", target="gateway", for_s=4 if standby else 1)
        thief._set(CountClock(thief._stepped_s, thief._clock.count_s(thief._stepped_s) + jump_s), locked=True)
        swear(room, me, jump_s)
        room.run(6)
        room.strike(do="kill", target=me)
        room.run(33)
        assert not any(room.world.clocks_ahead_s.values())
        assert room.recovery_s(room.now - 3) < 1


def swear(room: StubbedRoom, node: int, ahead_s: float) -> None:
    """The node lies about the time in every answer, whichever announcements it has yet to read."""
    witness = room.node(node)._keeper._witness
    answer = witness.answer
    witness.answer = lambda request, local_s: answer(request, local_s + ahead_s)


_MOST = pytest.mark.xfail(strict=True, raises=AssertionError, reason="D8: most nodes are believed, whoever has them")


@pytest.mark.slow
@pytest.mark.parametrize(
    "thieves", [(0, 1), (0, 4, 5), pytest.param((0, 1, 3, 4, 5), marks=_MOST)], ids=["two of six", "half", "most"]
)
def test_stolen_nodes_cannot_move_the_calendar_unless_they_are_most(thieves: tuple[int, ...]) -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(5)
        thief = room.node(0)._time
        thief._begin_time_base(thief._stepped_s, thief._clock.count_s(thief._stepped_s) + 10)  # now it is the master
        room.run(7)
        room.strike(do="kill", target="gateway", for_s=1)
        thief._set(CountClock(thief._stepped_s, thief._clock.count_s(thief._stepped_s) + 2400), locked=True)
        for node in thieves:
            swear(room, node, 2400)
        room.run(6)
        assert not any(room.world.clocks_ahead_s.values())


def record_an_announcement(room: StubbedRoom, spoken_after_s: float) -> tuple[Send, Progress]:
    room.run(5)
    link, recorded = room.gateway.link, list[tuple[Send, Progress]]()
    offer = link._offer

    def record(send: Send, message: Message) -> None:
        offer(send, message)
        if isinstance(message, ReplicaSet):
            recorded.append((send, message.progress))

    with patch.object(link, "_offer", record):
        room.run(spoken_after_s)
    return recorded[0]


def replay_after_a_blackout(room: StubbedRoom, send: Send, old: Progress) -> list[Frame]:
    """A stolen node tells the others the room time of its recording, and plays it 107 s on. Gives the later frames."""
    room.strike(do="kill", target="any", count=6, for_s=100)
    room.run(101)
    before, thief = len(room.frames), room.node(0)._time
    thief._begin_time_base(thief._stepped_s, (old.room_s or 0) - thief._head_start_s - 6)
    thief._master = TimeMaster(thief._link, Claim(0, 0, old.time_base), None, None, thief._stepped_s)
    room.run(5.9)
    victim = room.node(1)._time
    assert victim.room_s(victim._stepped_s) == pytest.approx(old.room_s, abs=1), "the recording fits room time"
    for _ in range(3):
        thief._link.emit(send)
        room.run(0.02)
    room.run(20)
    return [frame for frame, _ in room.frames[before:] if not frame.lost]


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["kept", "empty"])
@pytest.mark.parametrize("spoken_after_s", [30, 1])
def test_a_recorded_announcement_does_not_set_the_rooms_clock_back(spoken_after_s: float, disk: str) -> None:
    with StubbedRoom(talkers=1) as room:
        recording = record_an_announcement(room, spoken_after_s)
        room.strike(do="kill", target="gateway", for_s=112, disk=disk)
        frames = replay_after_a_blackout(room, *recording)
        assert frames and min(it.captured_at for it in frames) > room.now - 30
        assert not any(room.world.clocks_ahead_s.values())


@pytest.mark.slow
def test_a_recorded_announcement_does_not_set_back_the_clock_of_a_standby_that_has_just_booted() -> None:
    with StubbedRoom(talkers=1, standby_gateway=True) as room:
        recording = record_an_announcement(room, 1)
        room.strike(do="kill", target="gateway")
        room.run(3)
        room.strike(do="kill", target="gateway", for_s=106, disk="empty")
        assert replay_after_a_blackout(room, *recording)
        assert not any(room.world.clocks_ahead_s.values())


@pytest.mark.slow
def test_a_restart_on_a_machine_whose_clock_is_ahead_does_not_make_epochs_fall_later() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(5)
        set_the_machines_clocks(room, 3600)
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(8)
        term = room.gateway.term
        assert began_at(term) < room.now, "or a fresh client would be sent all of that term's frames"
        for target in ("gateway", "any", "archive"):  # a power cut, after which the archive is slower to start
            room.strike(do="kill", target=target, count=6, for_s=20 if target == "archive" else 2)
        room.run(12)
        assert room.gateway.term > term


@pytest.mark.slow
def test_no_erasure_moves_a_gateways_clock() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(5)
        erase_in(room, room.now + 60, 2**36)
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(8)
        assert room.gateway.leads and not any(room.world.clocks_ahead_s.values())


def test_an_idle_rooms_time_goes_on_while_its_gateway_is_replaced_by_one_that_is_behind() -> None:
    with StubbedRoom(talkers=0) as room:
        room.run(5)
        set_the_machines_clocks(room, -86_400)
        room.strike(do="kill", target="gateway", for_s=20, disk="empty")
        room.run(26)
        assert room.gateway.leads and abs(room.world.clocks_ahead_s[GATEWAY_ID]) < 1


@pytest.mark.slow
def test_after_a_blackout_no_new_frame_is_taken_by_an_erasure_of_its_date() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(5)
        set_the_machines_clocks(room, -86_400)
        room.strike(do="kill", target="gateway", for_s=30)
        room.strike(do="kill", target="any", count=6, for_s=30)
        before, at = len(room.frames), room.now
        room.run(26)
        is_of_that_date = erase_in(room, at, at + 25)
        room.run(20)
        new = [it for it, received_at in room.frames[before:] if not it.degraded and received_at < room.now - 1]
        saved = {(it.stream, it.seq) for it in room.archived() if isinstance(it, Saved)}
        assert any(map(is_of_that_date, new)) and all((it.stream, it.seq) in saved for it in new)


@pytest.mark.slow
def test_a_room_that_listens_keeps_its_time_though_its_new_gateway_is_only_a_little_behind() -> None:
    with StubbedRoom(talkers=0) as room:
        room.run(5)
        SimulatedStaff(room.world).open()
        room.run(3)
        set_the_machines_clocks(room, -7)
        room.strike(do="kill", target="gateway", for_s=20, disk="empty")
        room.run(26)
        assert room.gateway.leads and abs(room.world.clocks_ahead_s[GATEWAY_ID]) < 1


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN16: the room's dates never go back")
def test_a_room_whose_clock_was_ahead_dates_sound_truly_once_that_is_mended() -> None:
    with StubbedRoom(nodes=3, talkers=1) as room:
        for ahead_s in (600, 0):
            set_the_machines_clocks(room, ahead_s)
            room.strike(do="kill", target="gateway", for_s=1)
            room.strike(do="kill", target="any", count=3, for_s=1)
            room.run(9)
        assert room.frames[-1][0].captured_at < room.now
