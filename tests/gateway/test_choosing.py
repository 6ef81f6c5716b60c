"""How the gateway chooses frames, in small rooms that also pass all of the explorer's checks."""

from tests.gateway.stories import blow, delay_s, frames_of, trial


def test_lost_frames_and_echoes_are_asked_for_again_in_time() -> None:
    frames = frames_of(trial(blow(0, "radio", "any", 6, loss=0.1, burst_ms=0)), 0.5, 6)
    assert sum(frame.degraded for frame in frames) < 0.03 * len(frames)


def test_a_dead_head_costs_no_gap_and_no_lateness() -> None:
    frames = frames_of(trial(blow(1, "kill", "head", 1), loss=0), 1, 2)
    assert any(frame.degraded for frame in frames)
    assert max(map(delay_s, frames)) < 0.25


def test_a_frozen_gateway_marks_what_it_then_delivers_as_degraded() -> None:
    frames = frames_of(trial(blow(1, "pause", "gateway", 1, "announcement")), 1.1, 1.7)
    assert all(frame.degraded and not frame.lost for frame in frames)


def test_what_the_gateway_missed_is_fetched_from_the_groups_own_references() -> None:
    frames = frames_of(trial(blow(1, "partition", "gateway", 2), loss=0), 0.5, 2.5)
    assert any(frame.degraded for frame in frames)
    assert len({frame.reference for frame in frames}) == 2


def test_only_what_no_living_node_recorded_is_lost() -> None:
    frames = frames_of(trial(blow(1, "kill", "any", 0.5, count=99)), 1.1, 1.4)
    assert all(frame.lost for frame in frames)


def test_a_node_that_is_only_cut_off_is_waited_for() -> None:
    others = [blow(1, "kill", node, 0.5) for node in range(1, 6)]
    frames = frames_of(trial(blow(0.9, "partition", 0, 3), *others), 1.1, 1.4)
    assert {frame.nodes for frame in frames} == {(0,)}


def test_a_gateway_that_missed_a_reboot_of_every_node_takes_their_new_time() -> None:
    frames_of(trial(blow(1, "partition", "gateway", 3), blow(1.1, "kill", "any", 0.3, count=99)), 4)


def test_audio_recorded_under_a_room_time_that_was_given_up_is_not_lost() -> None:
    rebooted = trial(blow(1, "kill", "any", 0.5, count=99), blow(1.1, "pause", "gateway", 2.4))
    assert not any(frame.lost for frame in frames_of(rebooted, 1.8, 3))
