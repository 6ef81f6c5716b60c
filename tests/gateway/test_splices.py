"""A fragile frame is never left beside another microphone, silence or the stream's end, and pays little for that."""

from collections.abc import Iterator
from itertools import pairwise
from random import Random
from statistics import median
from typing import Any
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from micmesh.events import Frame
from micmesh.gateway.playout.position import Position
from micmesh.gateway.playout.splices import SplicePoints
from micmesh.gateway.versions import Version
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.schedule import ScheduledFault, draw
from micmesh.lab.fuzz.trial import play
from micmesh.protocol import messages
from micmesh.protocol.messages import inbox_topic, signal_topic
from micmesh.protocol.plan import GATEWAY_ID
from tests.gateway.stories import delay_s, fault_at, frames_of, gateway_missing, trial

pytestmark = pytest.mark.virtual


@pytest.fixture(autouse=True)
def all_that_sounds_is_fragile() -> Iterator[None]:
    def fragile(*fields: Any) -> messages.Frame:
        frame = messages.Frame(*fields)
        return replace(frame, fragile_start=bool(frame.coded), fragile_end=bool(frame.coded))

    with patch.object(stubs, "Frame", fragile):
        yield


def streams_of(frames: list[Frame]) -> list[list[Frame]]:
    return [[frame for frame in frames if frame.stream == stream] for stream in {frame.stream for frame in frames}]


def is_vouched_for(frame: Frame) -> bool:
    return bool(frame.audio) and not frame.degraded


@pytest.mark.slow
@pytest.mark.parametrize(
    "faults",
    [
        [fault_at(at_s, "kill", "head", 0.5) for at_s in (1, 2.7, 4.4, 6.1)],
        [fault_at(at_s, "partition", "head", 0.1) for at_s in (1, 1.7, 2.4, 3.1, 3.8, 4.5)],
        [fault_at(1, "kill", "gateway", 0.5), fault_at(4, "pause", "group", 1)],
    ],
    ids=["dead heads", "brief silences", "a new gateway"],
)
def test_every_seam_lies_between_degraded_or_silent_frames(faults: list[ScheduledFault]) -> None:
    played = trial(*faults, loss=0)
    streams = streams_of(frames_of(played))
    pairs = [pair for stream in streams for pair in pairwise(stream)]
    changes = [(one, other) for one, other in pairs if one.reference != other.reference]
    mutes = [(one, other) for one, other in pairs if bool(one.audio) != bool(other.audio)]
    taken_over = {link.earlier for link in played.promises.links if link.takeover}  # their sound goes on in another
    ends = [(stream[0], stream[0 if stream[0].stream in taken_over else -1]) for stream in streams]
    assert changes and mutes
    assert not [frame.seq for seam in changes + mutes + ends for frame in seam if is_vouched_for(frame)]


@pytest.mark.slow
def test_waiting_for_the_next_block_makes_no_frame_late_and_a_lost_one_is_asked_for() -> None:
    played, random = trial(fault_at(6, "pause", "any", 0.01), loss=0), Random(0)
    with gateway_missing(played, lambda sender, topic, _: topic == signal_topic(sender) and random.random() < 0.1):
        frames = frames_of(played, 0.5, 6)
    amid_sound = [
        frame
        for stream in streams_of(frames)
        for before, frame, after in zip(stream, stream[1:], stream[2:], strict=False)
        if before.audio and frame.audio and after.audio
    ]
    assert sum(frame.degraded for frame in amid_sound) < 0.04 * len(amid_sound)
    assert not any(frame.degraded and delay_s(frame) > 0.21 for frame in amid_sound)  # none was given up
    assert median(map(delay_s, amid_sound)) < 0.175
    assert max(map(delay_s, amid_sound)) < 0.235


def test_a_frame_that_is_too_coarse_goes_out_degraded_and_at_once() -> None:
    with patch.object(stubs, "Frame", lambda *fields: replace(messages.Frame(*fields), coarse=fields[1] % 20 < 5)):
        frames = frames_of(trial(fault_at(3, "pause", "any", 0.01), loss=0), 0.5, 3)
    degraded = [frame for frame in frames if frame.degraded]
    assert 0.2 < len(degraded) / len(frames) < 0.3
    assert median(map(delay_s, degraded)) < 0.17


@pytest.mark.parametrize("senders", [{1, 2}, {1}])
def test_a_stream_marks_what_it_lets_in_until_it_has_carried_its_talker_for_a_second(senders: set[int]) -> None:
    context = Mock(**{"plans.newest.senders": senders})
    splices, marked = SplicePoints(context, Mock()), []
    for slot, percent in enumerate([3, 50, *[99] * 15, 3, 99, 3, 50]):
        frame = messages.Frame(100, slot, 1, 1, (1,), (), b"sound", active_percent=percent)
        version = Version(slot, 0, 1, 1, percent).of_frame(frame)
        if splices.spliced(version, frame, Position(1 + slot, slot, 1, 1, 0), False, 0).degraded:
            marked.append(slot)
    assert marked == ([0, 1, 17] if len(senders) > 1 else [])


@pytest.mark.parametrize(("is_drowned", "is_fragile"), [(False, False), (True, False), (True, True)])
def test_a_stream_that_begins_under_loudspeakers_has_no_bare_first_frame(is_drowned: bool, is_fragile: bool) -> None:
    context = Mock(**{"received.slots": [Mock(signals={1: b"bare"})]})
    splices = SplicePoints(context, Mock(best_heard=lambda *_: 1))
    splices.begins_drowned = is_drowned
    frame = messages.Frame(100, 0, 1, 1, (1, 2), (), b"sound", fragile_start=is_fragile)
    first = splices.spliced(Version(0, 0, 1, 1, 99).of_frame(frame), frame, Position(0, 0, 1, 1, 0), False, 0)
    assert first.degraded == (is_fragile or not is_drowned)


@pytest.mark.slow
@pytest.mark.parametrize("deaf_s", [1.5, 1.516, 1.532, 1.548])  # around one slot
def test_a_sequel_lost_as_the_gateway_went_deaf_is_fetched_though_other_nodes_were_heard(deaf_s: float) -> None:
    played = trial(fault_at(deaf_s, "partition", "gateway", 1), loss=0)

    def references_just_before(sender: int, _: int, at_s: float) -> bool:
        return 0 < deaf_s - at_s < 0.03 and any(frame.reference == sender for frame in played.promises.told.values())

    with gateway_missing(played, references_just_before):
        pairs = [pair for stream in streams_of(frames_of(played)) for pair in pairwise(stream)]
    assert not [one.seq for one, other in pairs if is_vouched_for(one) and one.reference != other.reference]


@pytest.mark.slow
@pytest.mark.parametrize("dead_s", [1.5 + 0.016 * step for step in range(4)])
def test_a_node_that_sent_half_of_a_sequel_and_then_died_is_not_taken_to_be_well(dead_s: float) -> None:
    played = trial(fault_at(dead_s, "kill", "head", 2), loss=0)

    def its_block_before_last_and_its_answers(sender: int, topic: int, at_s: float) -> bool:
        early_s = dead_s - at_s - (0.064 if topic == signal_topic(sender) else 0)
        heads = {frame.reference for frame in played.promises.told.values()}
        return sender in heads and topic in (signal_topic(sender), inbox_topic(GATEWAY_ID)) and 0 < early_s < 0.064

    with gateway_missing(played, its_block_before_last_and_its_answers):
        pairs = [pair for stream in streams_of(frames_of(played)) for pair in pairwise(stream)]
    assert not [one.seq for one, other in pairs if is_vouched_for(one) and one.reference != other.reference]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_frames_that_wait_for_their_sequel_break_no_promise_under_random_faults(seed: int) -> None:
    verdict = play(draw(seed))
    assert not verdict.broken, "\n".join(verdict.trace + verdict.broken)
