"""How the gateway chooses frames, in small rooms that also pass all of the explorer's checks."""

import math
from unittest.mock import patch

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.lab.emulation.channel import Reception
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.messages import Frame as HeadFrame
from micmesh.protocol.messages import Topic
from micmesh.protocol.plan import GATEWAY_ID
from tests.gateway.stories import delay_s, fault_at, frames_of, trial
from tests.gateway.test_failover import leader_of

pytestmark = pytest.mark.virtual


@pytest.mark.slow
def test_lost_frames_are_asked_for_again_in_time() -> None:
    frames = frames_of(trial(fault_at(0, "radio", "any", 6, loss=0.1, burst_ms=0)), 0.5, 6)
    assert sum(frame.degraded for frame in frames) < 0.03 * len(frames)


@pytest.mark.slow
@pytest.mark.parametrize("heads", ["each", "2"])
def test_a_dead_head_costs_no_gap_and_no_lateness(heads) -> None:
    frames = frames_of(trial(fault_at(1, "kill", "head", 1), loss=0, heads=heads), 1, 2)
    assert any(frame.degraded for frame in frames) == (heads == "each")
    assert max(map(delay_s, frames)) < 0.25


@pytest.mark.slow
def test_a_frozen_gateway_marks_what_it_then_delivers_as_degraded() -> None:
    frames = frames_of(trial(fault_at(1, "pause", "gateway", 1, "replication")), 1.1, 1.7)
    assert all(frame.degraded and not frame.lost for frame in frames)


@pytest.mark.slow
def test_what_the_gateway_missed_is_fetched_from_the_groups_own_references() -> None:
    frames = frames_of(trial(fault_at(1, "partition", "gateway", 2), loss=0), 0.5, 2.5)
    assert any(frame.degraded for frame in frames)
    assert len({frame.reference for frame in frames}) == 2


@pytest.mark.slow
def test_only_what_no_living_node_recorded_is_lost() -> None:
    frames = frames_of(trial(fault_at(1, "kill", "any", 0.5, count=99)), 1.1, 1.4)
    assert all(frame.lost for frame in frames)


@pytest.mark.slow
def test_a_long_gap_that_nobody_recorded_is_not_asked_about_slot_by_slot() -> None:
    played = trial(fault_at(1, "kill", "any", 8, count=99), nodes=30)
    lost = [frame for frame in frames_of(played, 1.1, 8.9) if frame.lost]
    assert len(lost) > 200
    assert max(frame.emitted_at for frame in lost) - min(frame.emitted_at for frame in lost) < 1.5


@pytest.mark.slow
def test_a_node_that_is_only_cut_off_is_waited_for() -> None:
    others = [fault_at(1, "kill", node, 0.5) for node in range(1, 6)]
    frames = frames_of(trial(fault_at(0.9, "partition", 0, 3), *others), 1.1, 1.4)
    assert {frame.nodes for frame in frames} == {(0,)}


@pytest.mark.slow
def test_a_gateway_that_missed_a_reboot_of_every_node_takes_their_new_time() -> None:
    frames_of(trial(fault_at(1, "partition", "gateway", 3), fault_at(1.1, "kill", "any", 0.3, count=99)), 4)


@pytest.mark.slow
def test_audio_recorded_under_a_room_time_that_was_given_up_is_not_lost() -> None:
    rebooted = trial(fault_at(1, "kill", "any", 0.5, count=99), fault_at(1.1, "pause", "gateway", 2.4))
    assert not any(frame.lost for frame in frames_of(rebooted, 1.8, 3))


@pytest.mark.slow
def test_a_frame_lost_in_a_long_spell_of_deafness_still_comes_whole() -> None:
    """There is time for one round trip after the spell."""
    played = trial(fault_at(5, "pause", "any", 0.01), loss=0)
    channel, deaf_until_s = played.world.channel, [-math.inf]
    transmit = channel.transmit

    def deafen(sender: int, topic: int, size: int, at_s: float) -> list[Reception]:
        if topic == Topic.FRAMES and at_s > max(1, deaf_until_s[0] + 0.3):
            deaf_until_s[0] = at_s + 0.045
        return [it for it in transmit(sender, topic, size, at_s) if it[0] != GATEWAY_ID or at_s > deaf_until_s[0]]

    with patch.object(channel, "transmit", deafen):
        frames = frames_of(played, 1, 5)
    assert sum(frame.degraded for frame in frames) < 0.04 * len(frames)


@pytest.mark.slow
def test_nodes_that_reboot_under_a_long_delay_do_not_pass_it_on_as_room_time() -> None:
    """One of them stood in for the dead source with its first, late, answer, and every frame was then misplaced."""
    reboots = [fault_at(1, "kill", node, 0.1) for node in range(6)]
    frames_of(trial(fault_at(1, "radio", "any", 0.4, delay_ms=60), *reboots, fault_at(6, "pause", "any", 0.01)))


def test_one_microphones_signal_is_marked_degraded_where_a_stream_starts_and_stops() -> None:
    frames = frames_of(trial(nodes=2, loss=0))
    first, *middle, last = [frame for frame in frames if frame.stream == frames[0].stream]
    assert first.degraded and last.degraded and not middle[-1].degraded and len(middle[-1].nodes) == 1


@pytest.mark.slow
def test_sound_heard_under_a_room_time_that_was_never_locked_is_forgotten() -> None:
    """The gateway starts to follow the rebooted nodes' time, and goes back to its own when one of them revives it."""
    faults = [
        fault_at(1, "kill", "any", 1.4, count=99),
        fault_at(1.8, "pause", "gateway", 4.45),
        fault_at(3.1, "kill", 5, 3.2),
    ]
    frames_of(trial(*faults))


def test_a_frame_of_an_earlier_epoch_is_refused_even_if_it_passes_vetting() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(1)
        (playout,) = leader_of(room)._streams.playouts
        at = playout._next
        stale, current = (HeadFrame(playout.plan_id, at.slot, at.epoch - it, it, (it,), (), b"") for it in (1, 0))
        room.gateway._context.received.slots[at.slot].frames[playout.plan_id] = [(stale, 0.0), (current, 0.0)]
        playout._choose(at.reached_at + SLOT_S, at.reached_at + 0.2)
        assert [version.epoch for version in playout.chosen] == [current.epoch]
