"""A gateway looks for frames when they usually come, whether or not its room is starved (SD2)."""

from collections import defaultdict
from statistics import median
from unittest.mock import patch

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import plan_id_of
from micmesh.gateway.looks import Looks
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Frame
from micmesh.protocol.starvation import Starvation
from tests.gateway.stories import gateway_missing


def always_starved(starvation: Starvation, _: float) -> None:
    starvation.is_starved = True


def waits_s(room: StubbedRoom, seconds: float) -> dict[int, list[float]]:
    """Runs the room, and returns by plan id for how long each frame of a head lay at the gateway."""
    came_at = defaultdict[int, list[float]](list)

    def note(heard: Heard) -> None:
        if isinstance(heard.message, Frame):
            came_at[heard.message.stream].append(heard.at_s)

    room.gateway.observers.append(note)
    since = room.now
    room.run(seconds)
    waits = defaultdict[int, list[float]](list)
    for frame, _ in room.frames:
        stream = plan_id_of(frame.stream)
        if frame.captured_at > since and not frame.degraded:
            came = min(at for at in came_at[stream] if at > frame.captured_at + 1.5 * SLOT_S)
            waits[stream].append(frame.emitted_at - came)
    return waits


@pytest.mark.parametrize("is_starved", [False, True])
def test_frames_leave_soon_after_they_come(is_starved: bool) -> None:
    with StubbedRoom(nodes=6, talkers=1, loss=0) as room, patch.object(Starvation, "is_room_starved", is_starved):
        room.run(4)
        (waits,) = waits_s(room, 3).values()
    assert len(waits) > 40
    assert median(waits) < 0.01


@pytest.mark.parametrize("is_starved", [False, True])
def test_a_stream_whose_frames_do_not_come_holds_no_other_back(is_starved: bool) -> None:
    with StubbedRoom(nodes=10, talkers=4, loss=0) as room, patch.object(Starvation, "is_room_starved", is_starved):
        room.run(4)
        stalled, link = plan_id_of(room.frames[-1][0].stream), room.gateway.link
        link.open = link.open_in_full
        link.passes_over = lambda sent, _: isinstance(sent, Frame) and sent.stream == stalled and sent.slot % 2 == 0
        room.run(2)
        waits = waits_s(room, 2)
    others = [wait_s for stream, own in waits.items() if stream != stalled for wait_s in own]
    assert len(others) > 75
    assert median(others) < 0.015


@pytest.mark.parametrize("usual_age_s", [0.13, 0.15, 0.18])
def test_a_slot_takes_few_looks_whenever_its_frames_come(usual_age_s: float) -> None:
    looks, ages_s = Looks(), [usual_age_s + 0.001 * offset_ms for offset_ms in range(-4, 4)]
    for age_s in ages_s * 32:
        looks.note(age_s)
    first_s = looks.next_at_s(0, [0.236], 0.1)
    assert first_s == pytest.approx(usual_age_s, abs=0.002)
    assert max(ages_s) <= looks.next_at_s(0, [0.236], first_s) < first_s + 0.005


def test_a_missing_frame_is_looked_for_just_as_it_is_given_up() -> None:
    looks, ages_s = Looks(), [0.1]
    while ages_s[-1] < 0.233:
        ages_s.append(looks.next_at_s(0, [0.229, 0.233], ages_s[-1]))
    assert ages_s[-2:] == pytest.approx([0.23, 0.234])
    assert len(ages_s) < 12


def test_a_starved_gateway_holds_frames_that_came_early_no_longer_than_a_calm_one() -> None:
    def median_age_s() -> float:
        room.run(2)
        return median(frame.emitted_at - frame.captured_at for frame, _ in room.frames[-30:])

    with StubbedRoom(loss=0) as room:
        room.run(3)
        calm_s = median_age_s()
        with patch.object(Starvation, "is_room_starved", True):
            starved_s = median_age_s()
    assert starved_s < calm_s + 0.01


def test_a_starved_gateway_asks_a_stalled_heads_partner() -> None:
    def is_stalled(sender: int, _: int, at_s: float) -> bool:
        return sender == head and at_s % 0.5 < 0.15

    with StubbedRoom(nodes=10, talkers=2, loss=0) as room:
        room.run(4)
        plan = room.gateway._context.plans.newest
        assert plan and plan.pair
        head, since = plan.published[0].head, room.now
        with (
            patch.multiple(Starvation, is_room_starved=True, _update=always_starved),
            gateway_missing(room, is_stalled),
        ):
            room.run(3)
    frames = [frame for frame, _ in room.frames if frame.captured_at > since]
    assert len(frames) > 80
    assert not any(frame.degraded or frame.late for frame in frames)
