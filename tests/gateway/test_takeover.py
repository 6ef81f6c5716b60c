"""What a client got live is what is saved, whatever becomes of the gateway that gave it."""

from functools import partial
from unittest.mock import patch

from micmesh.gateway.core import Gateway, Outbox
from micmesh.gateway.playout.speculation import SpeculativeVersion
from micmesh.gateway.versions import Entry
from micmesh.lab.fuzz.promises import ON_TIME_S
from micmesh.lab.fuzz.schedule import ScheduledFault
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.scenario import Fault
from micmesh.protocol.messages import FrameVersion, Topic
from micmesh.protocol.station import Effect, Send
from tests.gateway.stories import delay_s, fault_at, frames_of, keepers, trial


def test_a_successor_adopts_what_was_published_while_the_archive_was_away() -> None:
    played = trial(
        fault_at(0.5, "pause", "archive", 0.1, count=3),
        fault_at(2, "kill", "gateway", 0.5, "replication", disk="empty"),
        fault_at(2.1, "kill", "keepers", 20, disk="empty"),
    )
    assert not all(frame.degraded for frame in frames_of(played, 1, 1.7))
    assert played.promises.counts["adopted"] > 30


def test_a_gateway_that_is_not_heard_publishes_nothing_that_dies_with_it() -> None:
    unheard = fault_at(1, "partition", "gateway", 1, one_way=True)
    frames = frames_of(trial(unheard, fault_at(1.9, "kill", "gateway", 0.3, disk="empty")), 1, 1.6)
    assert all(frame.degraded for frame in frames)


def test_a_successor_waits_for_keepers_that_are_cut_off() -> None:
    played = trial(fault_at(1, "kill", "gateway", 0.3, "replication"), fault_at(4, "pause", "gateway", 0.01), nodes=8)

    def cut_off_the_keepers() -> None:
        for node in keepers(played):
            played.world.strike(Fault(do="partition", target=node, for_s=2))

    played.world.at(1.2, cut_off_the_keepers)
    frames_of(played)
    assert played.promises.counts["adopted"]


def test_a_keeper_that_has_rebooted_does_not_count_as_heard() -> None:
    """Of the two keepers that hold the last frames, one comes back empty and answers, and the other is frozen."""
    played = trial(fault_at(1.18, "kill", "gateway", 0.1), fault_at(4, "pause", "gateway", 0.01), nodes=8, loss=0)
    world = played.world

    def begin() -> None:
        wiped, frozen, *unaware = keepers(played)
        for node in unaware:
            world.strike(Fault(do="partition", target=node, for_s=0.2))
        world.at(1.19, lambda: world.strike(Fault(do="kill", target=wiped, disk="empty", for_s=0.05)))
        world.at(1.19, lambda: world.strike(Fault(do="pause", target=frozen, for_s=1.8)))

    world.at(1, begin)
    frames_of(played)
    assert played.promises.counts["adopted"]


def test_nor_does_it_for_the_gateway_after_that() -> None:
    """The first successor finds the last frames on one keeper, and dies before it has passed them on."""
    played = trial(fault_at(1.18, "kill", "gateway", 1.5), fault_at(6, "pause", "gateway", 0.01), nodes=8, loss=0)
    world, survivors = played.world, []

    def begin() -> None:
        wiped, survivor, *unaware = keepers(played)
        survivors.append(survivor)
        for node in unaware:
            world.strike(Fault(do="partition", target=node, for_s=0.2))
        world.at(1.19, lambda: world.strike(Fault(do="kill", target=wiped, disk="empty", for_s=0.05)))

    def kill_the_successor(station: int, effect: Effect) -> None:
        if survivors and world.now_s > 2 and isinstance(effect, Send) and effect.topic == Topic.REPLICATION:
            world.strike(Fault(do="kill", target="gateway", for_s=0.1))
            world.strike(Fault(do="pause", target=survivors.pop(), for_s=1.8))

    world.at(1, begin)
    world.before_effect.append(kill_the_successor)
    frames_of(played)


def test_a_second_gateway_deposes_the_first() -> None:
    played = trial(ScheduledFault(1, "rival"))
    assert len({frame.stream for frame in frames_of(played)}) == 2
    assert played.promises.counts["takeovers"] == 2


def test_a_gateway_that_wakes_after_being_replaced_cannot_contradict_its_successor() -> None:
    frames_of(trial(ScheduledFault(1, "rival while frozen", "replication", for_s=1.5)))


def test_a_successor_adopts_a_frame_that_was_chosen_unseen() -> None:
    played = trial(fault_at(3, "pause", "any", 0.01), loss=0)
    world, settle = played.world, SpeculativeVersion.settle
    kill = Fault(do="kill", target="gateway", for_s=0.3)
    unseen: list[FrameVersion] = []

    def die_before_announcing_it_in_full(version: SpeculativeVersion, chosen: Entry | None) -> None:
        settle(version, chosen)
        if chosen and chosen.has_quorum and not unseen and world.now_s > 1:
            unseen.append(chosen.version)
            world.strike(kill)

    world.at(1, lambda: world.strike(Fault(do="radio", loss=0.1, for_s=2)))
    with patch.object(SpeculativeVersion, "settle", die_before_announcing_it_in_full):
        frames_of(played)
    (version,) = unseen
    assert played.promises.live[str(version.stream), version.seq].digest == version.digest.hex()


def test_a_frame_that_a_dead_gateway_had_only_replicated_reaches_the_client_marked_late() -> None:
    with StubbedRoom() as room:
        kills = [{"do": "kill", "target": "gateway", "for_s": 0.5, "disk": "empty"}]

        def is_a_heads_frame(effect: Effect) -> bool:
            term = room.gateway._term
            sent = [entry.version for entry in term._replicator._unacked if entry.lsn] if term else []
            return (
                isinstance(effect, Send) and effect.topic == Topic.REPLICATION and any(not it.degraded for it in sent)
            )

        def kill_before_the_acks(station: int, effect: Effect) -> None:
            if kills and room.world.now_s > 1 and is_a_heads_frame(effect):
                room.world.at(room.world.now_s + 0.001, partial(room.strike, **kills.pop()))

        room.world.before_effect.append(kill_before_the_acks)
        room.run(3.5)
    overdue = [frame for frame, at in room.frames if at - frame.captured_at > ON_TIME_S + 0.002]
    assert any(not frame.degraded for frame in overdue)
    assert all(frame.late and frame.is_intact() for frame in overdue)
    assert not any(frame.late for frame, at in room.frames if at - frame.captured_at < ON_TIME_S)


def test_a_gateway_frozen_in_the_middle_of_a_step_does_not_then_publish_a_late_frame() -> None:
    played, collect = trial(fault_at(3, "pause", "any", 0.01), loss=0), Gateway.collect

    def collect_late(core: Gateway, now_s: float) -> Outbox:
        return collect(core, now_s + 5 * (1 < played.world.now_s < 1.1))

    with patch.object(Gateway, "collect", collect_late):
        frames = frames_of(played, 0.5, 2)
    assert all(delay_s(frame) < ON_TIME_S for frame in frames if not frame.degraded)
