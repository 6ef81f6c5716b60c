"""Live audio needs only nodes and one gateway: not the archive, a particular gateway, or its keepers' memory."""

from functools import partial
from typing import Any

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import End, Frame, Saved
from micmesh.gateway.failover import adoption, takeover
from micmesh.gateway.failover.log_recovery import LogRecovery
from micmesh.lab.emulation.faults import InjectedFault
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.scenario import Fault
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.web.alarms import Alarm


def streams(room: StubbedRoom) -> set[str]:
    return {frame.stream for frame, _ in room.frames}


def assert_all_is_saved(room: StubbedRoom, within_s: float = 12) -> None:
    """What the client has now came in order, and is soon acknowledged and in the archive, unchanged."""
    live = {(frame.stream, frame.seq): frame.digest for frame, _ in room.frames}
    for stream in streams(room):
        seqs = [frame.seq for frame, _ in room.frames if frame.stream == stream]
        assert seqs == [*range(len(seqs))]
    until = room.now + within_s
    while not live.keys() <= {(it.stream, it.seq) for it, _ in room.notices if isinstance(it, Saved)}:
        assert room.now < until
        room.run(0.5)
    stored = [((it.stream, it.seq), it.digest) for it in room.archived() if isinstance(it, Frame)]
    assert len(stored) == len(dict(stored)) and live.items() <= dict(stored).items()


def test_a_gateway_restarts_while_the_archive_is_stalled_and_goes_on_with_the_same_streams() -> None:
    with StubbedRoom() as room:
        room.run(1)
        room.strike(do="pause", target="archive", count=2, for_s=8)
        room.run(3)
        room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        back = room.now + 0.5
        room.run(4.5)
        assert room.recovery_s(back) < 3 and len(streams(room)) == 2
        assert Alarm.ARCHIVE_DOWN in room.gateway.alarms.current(room.now)
        assert_all_is_saved(room)


def test_a_gateway_does_not_fetch_a_long_backlog_before_it_goes_live(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(takeover, "_LONG_BACKLOG_FRAMES", 40)
    with StubbedRoom() as room:
        room.run(1)
        saving = room.gateway._term
        monkeypatch.setattr(saving, "due_at_s", lambda: float("inf"))
        room.run(3)
        room.strike(do="kill", target="gateway", for_s=0.1, disk="empty")
        room.run(0.2)
        while not room.gateway.caught_up:
            room.run(0.01)
        assert room.gateway.has_backlog
        assert_all_is_saved(room)
        assert len(streams(room)) == 2 and not room.gateway.has_backlog


def test_a_gateway_that_cannot_learn_the_past_goes_live_with_new_streams_and_finishes_the_old_later(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(LogRecovery, "has_majority", False)
    monkeypatch.setattr(takeover, "_UNSURE_S", 1)
    with StubbedRoom() as room:
        room.run(1)
        old = streams(room)
        room.strike(do="pause", target="archive", count=2, for_s=7)
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=0.1, disk="empty")
        killed = room.now
        room.run(5.5)
        assert room.recovery_s(killed) < 4.5 and len(streams(room) - old) == 2
        assert_all_is_saved(room)
        room.run(2)
        assert_all_is_saved(room)
        assert all(max(it.captured_at for it, _ in room.frames if it.stream == each) > killed + 1 for each in old)


@pytest.mark.parametrize("fault", [{"do": "kill", "disk": "empty"}, {"do": "pause"}, {"do": "partition"}])
def test_a_standby_takes_over_within_two_seconds_and_the_old_leader_then_stands_by(fault: dict[str, Any]) -> None:
    with StubbedRoom(standby_gateway=True, loss=0) as room:  # a burst of loss would count as slow recovery
        room.run(2)
        struck, (leader,) = room.now, room.strike(target="gateway", for_s=2.5, **fault).victims
        room.run(3.5)
        successor = room.gateway
        room.run(2.5)
        assert room.recovery_s(struck) < 2 and len(streams(room)) == 2
        assert room.gateway is successor and leader != room.world.faults.observer.gateway
        assert room.strike(do="kill", target="gateway").victims != (leader,)
        struck = room.now
        room.run(4)
        assert room.recovery_s(struck) < 2 and len(streams(room)) == 2
        assert_all_is_saved(room)


@pytest.mark.parametrize("fault", [{"do": "kill", "disk": "empty"}, {"do": "pause"}, {"do": "partition"}])
def test_a_standby_is_as_quick_on_a_lossy_radio(fault: dict[str, Any]) -> None:
    """It times the first good frame, since any burst of loss would restart a good second."""
    with StubbedRoom(standby_gateway=True) as room:
        room.run(2)
        struck = room.now
        room.strike(target="gateway", for_s=2.5, **fault)
        room.run(3.5)
        good = [it for it, _ in room.frames if it.captured_at > struck and not it.degraded and not it.late]
        assert len({it.stream for it in good if it.captured_at < struck + 2}) == len(streams(room)) == 2
        assert_all_is_saved(room)


def test_a_power_cut_of_the_gateway_and_every_node_loses_no_frame_that_was_heard() -> None:
    with StubbedRoom() as room:
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=0.2)
        room.strike(do="kill", target="any", count=6, for_s=0.2)
        assert_all_is_saved(room)


def test_a_gateway_whose_disk_is_stuck_stays_live_and_says_so() -> None:
    with StubbedRoom() as room:
        room.world.disks[GATEWAY_ID].mean_sync_s = 1
        room.run(7)
        assert room.recovery_s(room.now - 5) < 0.5
        assert Alarm.GATEWAY_DISK in room.gateway.alarms.current(room.now)


def test_a_gateway_that_could_not_know_of_saved_frames_ends_those_streams_and_says_so() -> None:
    """Beyond the fault model: the last leader had only a minority of the nodes, and the archive is away."""
    with StubbedRoom(nodes=7, talkers=1, loss=0) as room:
        room.run(2)
        term = room.gateway._term
        assert term
        majority = set(term._keepers.replica_set.keepers)

        def cut_off(nodes: set[int], for_s: float) -> None:
            injected = InjectedFault(Fault(do="partition", for_s=for_s), room.world.now_s, "stubbed", tuple(nodes))
            room.world.faults.begin(injected)
            room.world.at(room.world.now_s + for_s, partial(room.world.faults.end, injected))

        cut_off(majority, 2)
        room.run(2)
        saved = {(it.stream, it.seq): it.digest for it, _ in room.notices if isinstance(it, Saved)}
        cut_off({*range(7)} - majority, 4)
        room.strike(do="pause", target="archive", count=3, for_s=2)
        room.strike(do="kill", target="gateway", for_s=0.1, disk="empty")
        room.run(3.9)
        assert Alarm.STREAM_DIVERGED in room.gateway.alarms.current(room.now)
        room.run(4)
        stored = [((it.stream, it.seq), it.digest) for it in room.archived() if isinstance(it, Frame)]
        assert len(stored) == len(dict(stored)) and saved.items() <= dict(stored).items()
        assert any(isinstance(it, End) for it, _ in room.notices) and room.recovery_s(room.now - 1.5) < 0.5


def test_a_gateway_that_lost_its_disk_in_a_power_cut_says_that_the_last_frames_are_in_doubt() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=0.2, disk="empty")
        room.strike(do="kill", target="any", count=4, for_s=0.2)
        room.run(3)
        assert Alarm.STREAM_DIVERGED in room.gateway.alarms.current(room.now)


def test_where_every_node_sends_the_keepers_are_neither_heads_nor_the_coordinator() -> None:
    """A coordinator that was a keeper once died with another keeper and the gateway, and took the last copies along."""
    with StubbedRoom(nodes=7, loss=0) as room:
        room.run(6)
        plan, term = room.gateway._context.plans.newest, room.gateway._term
        assert plan and term and len({*plan.senders, plan.coordinator}) == 7
        assert {plan.coordinator, *plan.filterers}.isdisjoint(term._keepers.replica_set.keepers)


def test_a_standby_that_knows_of_frames_that_are_gone_ends_the_stream_and_puts_no_others_in_their_place() -> None:
    with StubbedRoom(nodes=7, talkers=1, standby_gateway=True, loss=0) as room:
        room.run(2)
        room.strike(do="pause", target="archive", count=3, for_s=2.5)
        room.run(2)
        term = room.gateway._term
        assert term
        for node in {*term._keepers.replica_set.keepers, *term._keepers.replica_set.former}:
            room.strike(do="kill", target=node, for_s=0.1, disk="empty")
        room.strike(do="kill", target="gateway")
        live = {(frame.stream, frame.seq): frame.digest for frame, _ in room.frames}
        room.run(6)
        assert Alarm.STREAM_DIVERGED in room.gateway.alarms.current(room.now) and len(streams(room)) == 2
        assert all(
            live.get((it.stream, it.seq), it.digest) == it.digest for it in room.archived() if isinstance(it, Frame)
        )


def test_a_hole_in_the_backlog_of_an_unfinished_stream_costs_only_itself(monkeypatch: pytest.MonkeyPatch) -> None:
    """Beyond the fault model: one frame is gone from every keeper, and the new gateway cannot go on with its stream."""
    versions = LogRecovery.versions
    with StubbedRoom(nodes=4, talkers=1, loss=0) as room:
        room.run(1)
        room.strike(do="pause", target="archive", count=3, for_s=12)
        room.run(10)
        live = {(it.stream, it.seq): it.digest for it, _ in room.frames}
        gone = sorted(live)[-130]
        monkeypatch.setattr(LogRecovery, "versions", lambda it: [e for e in versions(it) if e.version.seq != gone[1]])
        monkeypatch.setattr(adoption, "from_the_tails", lambda *_: {})
        room.strike(do="kill", target="gateway", for_s=0.2, disk="empty")
        room.run(16)
        stored = [((it.stream, it.seq), it.digest) for it in room.archived() if isinstance(it, Frame)]
        assert len(stored) == len(dict(stored)) and live.items() - dict(stored).items() == {(gone, live[gone])}
        assert Alarm.STREAM_DIVERGED in room.gateway.alarms.current(room.now)
        assert any(isinstance(it, End) and it.stream == gone[0] for it, _ in room.notices)


@pytest.mark.parametrize("later_frames", [12, 40])
def test_a_frame_that_no_node_holds_any_more_is_a_gap_and_the_later_frames_are_saved_unchanged(
    later_frames: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    with StubbedRoom(talkers=1, loss=0) as room:
        room.run(2)
        room.strike(do="pause", target="archive", count=3, for_s=0.6 + later_frames * SLOT_S)
        room.run(0.5)
        gone, versions = room.frames[-1][0], LogRecovery.versions
        room.run(later_frames * SLOT_S)
        room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
        live = {frame.seq: frame.digest for frame, _ in room.frames if frame.seq != gone.seq}
        monkeypatch.setattr(
            LogRecovery, "versions", lambda self: [it for it in versions(self) if it.version.seq != gone.seq]
        )
        room.run(5)
        stored = {it.seq: it.digest for it in room.archived() if isinstance(it, Frame) and it.stream == gone.stream}
        assert live.items() <= stored.items() and gone.seq not in stored
        assert Alarm.STREAM_DIVERGED in room.gateway.alarms.current(room.now)
        assert len(streams(room)) == 1 and room.recovery_s(room.now - 1.5) < 0.5
