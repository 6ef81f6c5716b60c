"""What a twin hears and how often it steps, in a stubbed room on virtual time."""

from collections import Counter
from itertools import pairwise
from unittest.mock import patch

from micmesh.gateway.core import Gateway
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.hosting import HostedGateway
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Signal
from micmesh.protocol.timesync.follower import Follower
from tests.gateway.test_twins import paired_room


def twin_of(room: StubbedRoom) -> Gateway:
    stations = (process.station for process in room.world.processes.values())
    (twin,) = (station.core for station in stations if isinstance(station, HostedGateway) and not station.core.leads)
    return twin


def senders_heard(room: StubbedRoom, gateway: Gateway, for_s: float) -> set[int]:
    heard = list[Heard]()
    gateway.observers.append(heard.append)
    room.run(for_s)
    return {each.sender for each in heard if isinstance(each.message, Signal)}


def test_a_twin_steps_half_as_often_as_its_leader() -> None:
    with paired_room(loss=0) as (room, _):
        room.run(1)
        with patch.object(Gateway, "step", autospec=True, side_effect=Gateway.step) as step:
            room.run(2)
    steps = Counter(call.args[0].leads for call in step.call_args_list)
    assert steps[False] <= steps[True] / 2
    assert steps[False] <= 2 * 15  # a word from its leader puts its next look off


def test_a_twin_hears_only_the_references_until_it_leads() -> None:
    with paired_room(2, nodes=12, talkers=3, loss=0) as (room, causes):
        twin = twin_of(room)
        of_the_leader = senders_heard(room, room.gateway, 0.5)
        plans = twin._context.plans.remembered
        references = {group.reference for plan in plans for group in plan.published if group.nodes}
        assert set() < senders_heard(room, twin, 0.5) <= references < of_the_leader
        room.strike(do="kill", target="gateway", for_s=5)
        room.run(0.3)
        assert causes == ["silent"]
        assert senders_heard(room, twin, 0.3) == of_the_leader


def test_a_twin_hears_every_sender_while_its_leader_is_off_the_air() -> None:
    with paired_room(2, nodes=12, talkers=3, loss=0) as (room, causes):
        twin = twin_of(room)
        of_the_leader = senders_heard(room, room.gateway, 0.5)
        room.strike(do="partition", target="gateway", for_s=0.2)
        assert senders_heard(room, twin, 0.5) == of_the_leader
        assert not causes


def test_a_twin_that_has_yet_to_find_room_time_keeps_asking_for_it_promptly() -> None:
    with paired_room(loss=0) as (room, _), patch.object(Follower, "confirm", return_value=False):
        room.strike(do="kill", target="standby", for_s=0.1)
        room.run(2)
        twin = twin_of(room)
        assert twin.pairing and twin.pairing.mirror and not twin.time.locked
        with patch.object(twin.time, "step", side_effect=twin.time.step) as step:
            room.run(1)
    times_s = [call.args[0] for call in step.call_args_list]
    assert max(later - earlier for earlier, later in pairwise(times_s)) < 0.05
