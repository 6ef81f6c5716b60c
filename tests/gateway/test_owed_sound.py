"""What is unknown is owed: every moment of listening that the nodes still have comes to be in a stream."""

import math
from collections import defaultdict
from itertools import pairwise
from typing import Any
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S
from micmesh.events import plan_id_of
from micmesh.gateway.playout import streams as playouts
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import LEVEL_A_SECOND, ScriptedTalker, level
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.protocol.messages import ListeningState
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.tombstones import Tombstone
from tests.gateway.test_failover import assert_all_is_saved, leader_of
from tests.gateway.test_outages import spooled


def order(room: StubbedRoom, state: ListeningState) -> None:
    room.gateway.listening.set(state, room.now)
    room.world.wake(GATEWAY_ID)


def await_a_leader(room: StubbedRoom) -> None:
    while not room.gateway.leads:
        room.run(0.05)


def heard_s(room: StubbedRoom) -> list[float]:
    """The true time of every frame that has sound."""
    return sorted(frame.captured_at - STARTED_AT for frame, _ in room.frames if not frame.lost)


def holes_s(times_s: list[float]) -> list[tuple[float, float]]:
    return [(earlier, later) for earlier, later in pairwise(sorted(times_s)) if later - earlier > 0.1]


@pytest.mark.slow
def test_a_restart_while_catching_up_forgets_no_sound() -> None:
    with patch.object(playouts, "_MOST_FRAMES_BEHIND", 1000), StubbedRoom(nodes=10, talkers=8) as room:
        room.run(4)
        room.strike(do="partition", target="gateway", for_s=35)
        room.run(36)
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(25)
        assert all(it.stop_slot is None for it in leader_of(room)._streams.playouts), "it has caught up"
        times_s = defaultdict[int, list[float]](list)
        for frame, _ in room.frames:
            times_s[plan_id_of(frame.stream)].append(frame.captured_at)
        assert not any(map(holes_s, times_s.values()))


def test_each_of_sixteen_talkers_is_heard_after_a_mute_while_the_archive_is_away() -> None:
    with StubbedRoom(nodes=16, talkers=16) as room:
        order(room, ListeningState(1, "m", began := room.now - 5))
        room.run(5)
        room.strike(do="kill", target="archive", count=3, for_s=60)
        order(room, ListeningState(2, "m", began, room.now))
        room.run(2)
        order(room, ListeningState(3, "m", unmuted_at := room.now))
        room.run(5)
        assert len({frame.stream for frame, _ in room.frames if frame.captured_at > unmuted_at}) == 16


def test_a_talker_who_began_in_an_outage_is_fetched_whole_though_the_next_gateway_soon_dies_too() -> None:
    with StubbedRoom(talkers=0) as room:
        room.cast.append(ScriptedTalker(8, math.inf, math.inf))
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=40)
        room.run(40.1)
        await_a_leader(room)
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(15)
        assert heard_s(room)[0] < 10


def test_a_talker_is_fetched_whole_if_the_nodes_are_back_from_a_power_cut_long_before_the_gateway() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=45)
        room.strike(do="kill", target="any", count=6, for_s=2)
        room.run(60)
        assert max(later - earlier for earlier, later in pairwise(heard_s(room))) < 8


def reboot_every_node_in_an_outage(room: StubbedRoom, **fault: Any) -> None:
    """The gateway is away from 4 s to 29 s, and the nodes from 24 s to 26 s."""
    room.run(4)
    room.strike(target="gateway", for_s=25, **fault)
    room.run(20)
    room.strike(do="kill", target="any", count=4, for_s=2)


@pytest.mark.parametrize("fault", [{"do": "kill"}, {"do": "kill", "disk": "empty"}, {"do": "partition"}])
def test_speech_on_the_nodes_disks_outlives_a_reboot_of_them_all_in_an_outage(fault: dict[str, Any]) -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        reboot_every_node_in_an_outage(room, **fault)
        room.run(30)
        assert holes_s(heard_s(room))[0][0] > 21.5, "a power cut takes only what was not yet written"
        assert not any(frame.lost for frame, _ in room.frames) and not spooled(room)
        for frame in (it for it, _ in room.frames if 5 < it.captured_at - STARTED_AT < 24):
            true_s = frame.captured_at - STARTED_AT + np.arange(BLOCK) / RATE_HZ
            assert abs((frame.waveform - level(frame.reference, true_s)).mean()) < 0.01 * LEVEL_A_SECOND
        assert_all_is_saved(room)


def test_an_erasure_takes_its_span_and_no_more_from_the_audio_of_an_earlier_time_base() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        reboot_every_node_in_an_outage(room, do="kill")
        room._room.archive.memory.delete("stubbed", [Tombstone(STARTED_AT + 12, STARTED_AT + 15)])
        room.run(4.9)
        await_a_leader(room)
        room.run(1)
        time, at_s = room.node(0)._time, room.world.processes[0].clock.local_s(room.world.now_s)
        slots = {it: int(time.room_s(at_s + it - room.world.now_s) / SLOT_S) for it in (10, 12, 15, 17)}
        assert [it for it, slot in slots.items() if room.node(0)._spool.get(slot)] == [10, 17]
        room.run(15)
        assert not [it for it in heard_s(room) if 12 < it < 15] and [it for it in heard_s(room) if 20 < it < 21]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A2: only the last span of listening is known")
def test_a_mute_while_the_gateway_is_away_costs_none_of_the_speech_before_it() -> None:
    with StubbedRoom(talkers=1) as room:
        order(room, ListeningState(1, "m", room.now - 5))
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=12)
        room.run(12.01)
        order(room, ListeningState(3, "m", STARTED_AT + 13))
        room.run(10)
        ((start_s, stop_s),) = holes_s(heard_s(room))
        assert 9.7 < start_s < 10 and 13 <= stop_s < 13.3


def test_a_successor_learns_of_every_stream_though_they_fill_several_datagrams() -> None:
    with StubbedRoom(nodes=6, talkers=1) as room:
        room.run(3)
        room.strike(do="kill", target="archive", count=3)
        room.strike(do="kill", target=5)
        for node in range(5):
            room.strike(do="pause", target=node, for_s=3)
        room.run(9)
        (hole,) = leader_of(room)._streams.owed
        for plan_id in range(1, 60):
            leader_of(room)._streams.owe(replace(hole, stream=f"{plan_id}-0123456789"), room.now)
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=0.1, disk="empty")
        room.run(3)
        assert {plan_id_of(it.stream) for it in leader_of(room)._streams.owed} > set(range(1, 60))
