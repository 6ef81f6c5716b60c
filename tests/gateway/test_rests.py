"""Only a head's judgement mutes a stream. A turn may begin in any frame that is lost."""

import pytest
from msgspec.structs import replace

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Frame
from micmesh.protocol.starvation import Starvation
from tests.gateway.stories import delay_s, frames_of, trial

LOST_EVERY_SLOTS = 20


@pytest.mark.parametrize(("active_percent", "lost_in_a_row"), [(0, 1), (0, 3), (10, 1)], ids=str)
def test_a_frame_that_is_lost_in_a_rest_is_a_microphone_and_passes_the_gate(
    active_percent: int, lost_in_a_row: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    send = Link.send

    def send_rests(link: Link, topic: int, message: object) -> None:
        if not isinstance(message, Frame):
            send(link, topic, message)
        elif message.slot % LOST_EVERY_SLOTS >= lost_in_a_row:
            send(link, topic, replace(message, nodes=(message.reference,), coded=b"", active_percent=active_percent))

    monkeypatch.setattr(Link, "send", send_rests)
    frames = frames_of(trial(loss=0))
    for stream in {frame.stream for frame in frames}:
        own = [frame for frame in frames if frame.stream == stream][-LOST_EVERY_SLOTS - 5 : -5]
        assert sum(frame.degraded for frame in own) == lost_in_a_row
        assert all(frame.audio and frame.active == 0.5 for frame in own if frame.degraded)
        assert all(not frame.audio and delay_s(frame) < 0.25 for frame in own if not frame.degraded)


@pytest.mark.slow
def test_a_starved_head_that_has_missed_many_frames_mutes_none_until_it_has_kept_up_for_a_while(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    send = Link.send

    def send_rests(link: Link, topic: int, message: object) -> None:
        if not isinstance(message, Frame):
            send(link, topic, message)
        elif room.now > back_at:
            send(link, topic, replace(message, nodes=(message.reference,), coded=b"", active_percent=0))

    with StubbedRoom(talkers=1, loss=0) as room:
        room.run(2)
        back_at = room.now + 5
        monkeypatch.setattr(Link, "send", send_rests)
        monkeypatch.setattr(Starvation, "is_room_starved", True)
        room.run(11)
    assert {it.degraded for it, _ in room.frames if back_at < it.captured_at < back_at + 2} == {True}
    assert {it.audio for it, _ in room.frames if it.captured_at > back_at + 4} == {b""}
    assert all(delay_s(it) < 0.25 for it, _ in room.frames if it.captured_at > back_at)
