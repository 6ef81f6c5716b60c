"""While a fault lasts, the status says so."""

from random import Random
from unittest.mock import Mock

import pytest
from prometheus_client.parser import text_string_to_metric_families

from micmesh.lab.fuzz import stubs
from micmesh.node.coordinator.coordinator import Coordinator
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Beacon, Overloaded, OverloadLevel, Sketches, TimeReply, Topic, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Arrival, Capture, Send
from micmesh.proxy.metrics import exposition
from micmesh.web.alarms import Alarm
from tests.gateway.staff import erase_in, listening_from_boot
from tests.node.test_starvation import stall
from tests.protocol.bare_link import keys_of
from tests.trust.watched_room import WatchedRoom

pytestmark = pytest.mark.virtual


@pytest.mark.slow
def test_nodes_that_die_with_the_coordinator_are_missed_even_by_the_next_gateway() -> None:
    with WatchedRoom(nodes=9) as room:
        room.run(2)
        assert room.status.troubles == []
        coordinator = room.plan.coordinator
        for node in range(3):
            room.strike(do="kill", target=(coordinator + node) % 9)
        room.run(5)
        assert "3 of 9 nodes not heard" in room.status.troubles
        room.strike(do="kill", target="gateway", for_s=0.5)
        room.run(0.6)
        room.watch()
        room.run(3)
        assert "3 of 9 nodes not heard" in room.status.troubles
        samples = [
            it for family in text_string_to_metric_families(exposition([room.status]).decode()) for it in family.samples
        ]
        assert [it.value for it in samples if it.labels.get("kind") == "nodes_missing"] == [1]
        assert [it.value for it in samples if it.name == "micmesh_nodes_silent"] == [3]


def test_a_room_that_stalls_says_so_and_an_alarm_lapses_with_its_fault() -> None:
    with WatchedRoom() as room:
        room.run(1)
        room.strike(do="pause", target="any", count=6, for_s=6)
        room.gateway.alarms.report(Alarm.ARCHIVE_DAMAGED, "a batch is damaged", room.now)
        assert room.status.troubles == ["a batch is damaged"]
        room.run(5.5)
        assert room.status.alarms == ["mesh_silent", "frames_late", "nodes_missing"]


@pytest.mark.slow
def test_saving_is_not_said_to_be_behind_for_frames_that_were_erased_before_they_were_saved() -> None:
    with WatchedRoom() as room:
        room.run(1)
        erase_in(room, room.now + 3, room.now + 8)
        room.run(11)
        assert room.status.unsaved_s < 1 and room.status.alarms == []


def take_the_sound_of(room: WatchedRoom, nodes: range) -> None:
    """Those nodes live on, as a phone's does when the phone has stopped."""
    for node in map(room.node, nodes):
        node.step = lambda now_s, inputs, step=node.step: step(now_s, [x for x in inputs if type(x) is not Capture])


@pytest.mark.slow
@pytest.mark.parametrize(("soundless", "alarm"), [(6, "no_sound"), (3, "microphones_few")])
def test_a_room_whose_living_nodes_have_no_sound_says_so_while_it_listens(soundless: int, alarm: str) -> None:
    with WatchedRoom() as room:
        staff = listening_from_boot(room)
        room.run(2)
        take_the_sound_of(room, range(soundless))
        room.run(12)
        assert all(node.alive for node in room.status.nodes)
        assert alarm in room.status.alarms and "channel_crowded" not in room.status.alarms
        staff.mute()
        room.run(2)
        assert alarm not in room.status.alarms


def test_a_room_with_too_few_microphones_says_so() -> None:
    with WatchedRoom(nodes=4) as room:
        room.run(2)
        assert room.status.alarms == ["microphones_few"]


@pytest.mark.slow
@pytest.mark.parametrize(("nodes", "talkers"), [(22, 24), (5, 7)])
def test_a_room_with_more_talkers_than_it_can_serve_says_so(nodes: int, talkers: int) -> None:
    with WatchedRoom(nodes, talkers) as room:
        room.run(2)
        assert "talkers_many" in room.status.alarms


@pytest.mark.slow
def test_a_room_whose_channel_cannot_carry_its_sketches_says_so_until_it_can() -> None:
    with WatchedRoom() as room:
        room.strike(do="radio", kbps=250, for_s=9)
        room.run(8)
        assert "channel_crowded" in room.status.alarms
        room.run(8)
        assert "channel_crowded" not in room.status.alarms


def heard_of(receiver: Link, sender: Link, at_s: float) -> bool:
    sender.send(Topic.SKETCHES, Sketches(0, (), None, 0, 0))
    (send,) = sender.flush()
    assert isinstance(send, Send)
    return receiver.open(Arrival(send.datagram, at_s)) is not None


def test_of_two_machines_with_one_key_every_station_hears_the_same_one_and_the_status_says_so() -> None:
    with WatchedRoom() as room:
        gateway = room.gateway.link
        first, second = sorted((Link(3, room.world.keys.of(3), Random(n)) for n in range(2)), key=lambda it: it.boot)
        room.strike(do="kill", target=3)
        heard = []
        for _ in range(8):
            room.run(0.25)
            for twin in (second, first):
                twin.keep_time(gateway._time_base, gateway._tick / 8)
            heard.append((heard_of(gateway, first, room.now), heard_of(gateway, second, room.now)))
        assert heard[4:] == [(True, False)] * 4
        assert "two machines run as node 3" in room.status.troubles


def test_a_node_that_reboots_is_no_twin_of_its_last_life() -> None:
    gateway = Link(GATEWAY_ID, keys_of(GATEWAY_ID), Random(0))
    old, new = sorted((Link(3, keys_of(3), Random(n)) for n in range(2)), key=lambda it: it.boot)
    assert all(heard_of(gateway, link, at_s) for link, at_s in ((old, 0), (new, 0.1), (old, 0.2), (new, 0.3), (new, 1)))
    assert gateway.twins.heard_at_s == {}


def test_a_twin_of_the_time_master_is_told_the_time_and_so_comes_to_light() -> None:
    master, twin = Link(3, keys_of(3), Random(0)), Link(3, keys_of(3), Random(1))
    master.send(inbox_topic(3), TimeReply(1, 0.0, Beacon(0.0, 0, 0, None)))
    (send,) = master.flush()
    assert isinstance(send, Send) and twin.open(Arrival(send.datagram, 0))


@pytest.mark.slow
def test_a_starved_room_says_that_it_lacks_processor_time_and_does_not_blame_the_radio(monkeypatch) -> None:
    monkeypatch.setattr(stubs._ScriptedHead, "overload", Mock(), raising=False)
    stall(monkeypatch, seed=1, span_s=(2, 12))
    with WatchedRoom() as room:
        room.run(11)
        assert room.status.alarms[0] == "processors_short"
        assert "channel_crowded" not in room.status.alarms
        room.run(20)
        assert room.status.alarms == []


@pytest.mark.slow
def test_a_room_that_sheds_senders_says_so_though_every_frame_is_on_time(monkeypatch) -> None:
    """Only its heads complain, so most of its nodes are not late."""

    def step_with_a_complaint(coordinator, now_s, *rest):
        coordinator.receive(Heard(head, Overloaded(OverloadLevel.RESTING), now_s))
        return step(coordinator, now_s, *rest)

    with WatchedRoom(nodes=10, talkers=2) as room:
        room.run(4)
        assert room.status.alarms == []
        head, step = room.plan.groups[0].head, Coordinator.step
        with monkeypatch.context() as patch:
            patch.setattr(Coordinator, "step", step_with_a_complaint)
            room.run(8)
        assert room.status.alarms == ["processors_short"]
        room.run(60)
        assert room.status.alarms == []
