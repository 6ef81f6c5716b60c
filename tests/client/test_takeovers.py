"""Every reader gives each moment of a talker once, however gateways came and went."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Iterable
from contextlib import aclosing
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from micmesh.archive import spans
from micmesh.archive.spans import Span
from micmesh.archive.summary import FRAME_S
from micmesh.client import Client, transcript
from micmesh.client.asr.passes import Heard
from micmesh.client.captioner import Captioner
from micmesh.client.lines import Vocabulary
from micmesh.client.progress import Progress
from micmesh.commands import listen
from micmesh.common import InputError
from micmesh.events import End, Event, Frame, Gap, Groups, SameTalker, Talkers
from micmesh.proxy.meetings import clips
from micmesh.proxy.transcripts.run import Run
from micmesh.proxy.transcripts.whole import recognised
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.test_resuming import connected, live, no_waiting, of_kind, seqs
from tests.speech import STARTED_AT, frames_of, voice

__all__ = ["no_waiting"]


class Replay(Client):
    """After its events the connection stays open for ever, unless the room `closes`."""

    def __init__(self, events: Iterable[Event], closes: bool = True) -> None:
        super().__init__()
        self._events, self._closes = events, closes

    async def events(self, room: str, **_: float) -> AsyncGenerator[Event, None]:
        for event in self._events:
            yield event
        await asyncio.sleep(0 if self._closes else 3600)


def said(stream: str, slots: range, from_slot: int = 0) -> list[Frame]:
    """The stream's frame 0 is of `from_slot`."""
    sound = np.resize(voice(20), slots.stop * 1024)[from_slot * 1024 :]
    return frames_of(stream, sound, STARTED_AT + from_slot * FRAME_S)[slots.start - from_slot :]


def takeover(stream: str, from_seq: int) -> SameTalker:
    return SameTalker("aspen", stream, "7-a", takeover=True, from_seq=from_seq)


def listened(client: Client, heard: list[int] | None = None) -> list[int]:
    async def story(slots: list[int]) -> list[int]:
        async with asyncio.timeout(10):
            async for frame in listen._frames(client, "aspen", "7-a", gated=False, clear=False):
                slots.append(round((frame.captured_at - STARTED_AT) / FRAME_S))
        return slots

    return asyncio.run(story([] if heard is None else heard))


async def rescued_late(lacks: int) -> tuple[list[Frame], list[float]]:
    """The client is away as its gateway dies, and the rescue of the last frames takes 4 s.

    Returns what `Client.frames` gives, and the moments that were published.
    """
    room, progress = ScriptedRoom(), Progress(from_start=True)
    room.begin("1")
    room.advance(40)
    async with connected(room, progress.query()) as first:
        room.store()
    assert all(progress.record(it) for it in first)
    room.archive_is_up = room.recovers = False
    room.advance(lacks)
    room.archive_is_up = True
    room.restart()
    async with connected(room, progress.query()) as second:
        await live(room, 64)
        room.recovers = True
        await live(room, 16)
        room.close()
    assert seqs(first + second, "1") == [*range(40 + lacks)] and not of_kind(second, Gap)
    frames = [it async for it in Replay(first + second).frames("aspen")]
    return frames, [it.captured_at for it in room.history if isinstance(it, Frame)]


@pytest.mark.parametrize("lacks", [5, 200])
def test_frames_that_keepers_offer_only_after_a_takeovers_first_ones_are_not_dropped(lacks: int) -> None:
    frames, published = asyncio.run(rescued_late(lacks))
    assert sorted(it.captured_at for it in frames) == published and len(frames) == 40 + lacks + 80
    for stream in {it.stream for it in frames}:
        assert (own := [it.seq for it in frames if it.stream == stream]) == [*range(len(own))]
        assert (times := [it.captured_at for it in frames if it.stream == stream]) == sorted(times)


@pytest.mark.parametrize("lacks", [5, 200])
def test_a_talker_keeps_their_id_through_a_takeover_whose_earlier_frames_come_late(lacks: int) -> None:
    frames, _ = asyncio.run(rescued_late(lacks))
    assert [(it.stream, it.seq) for it in frames] == [("1", seq) for seq in range(40 + lacks + 80)]


def given(events: list[Event], count: int) -> list[tuple[str, int]]:
    """The first frames of a room that stays open."""

    async def story() -> list[tuple[str, int]]:
        async with asyncio.timeout(10), aclosing(Replay(events, closes=False).frames("aspen")) as frames:
            return [((it := await anext(frames)).stream, it.seq) for _ in range(count)]

    return asyncio.run(story())


def test_a_talker_waits_for_the_frames_of_a_gateway_that_the_client_never_met_and_nobody_else_does() -> None:
    second = SameTalker("aspen", "7-c", "7-b", takeover=True, from_seq=10)
    early: list[Event] = [*said("7-a", range(20)), takeover("7-b", 20), second, *said("7-c", range(30, 40), 30)]
    expected = [*(("7-a", seq) for seq in range(20)), ("9-c", 0), *(("7-a", seq) for seq in range(20, 40))]
    assert given([*early, *said("9-c", range(40, 41), 40), *said("7-b", range(20, 30), 20)], 41) == expected


@pytest.mark.parametrize("ends", [False, True])
def test_a_talker_goes_on_under_a_new_id_if_earlier_frames_do_not_come(ends: bool) -> None:
    count = 5 if ends else 160
    later: list[Event] = [*said("7-b", range(25, 25 + count), 25), *[End("aspen", "7-b", count - 1)] * ends]
    frames = given([*said("7-a", range(20)), takeover("7-b", 25), *later], 20 + count)
    assert frames[20:] == [("7-b", seq) for seq in range(count)]


@pytest.mark.parametrize("count", [0, 5])
def test_frames_that_wait_are_given_in_order_once_their_talkers_last_stream_has_ended(count: int) -> None:
    """No frame follows, since the meeting is over. A stream that was taken over has no `end` of its own."""
    second = SameTalker("aspen", "7-c", "7-b", takeover=True, from_seq=10)
    events: list[Event] = [*said("7-a", range(20)), takeover("7-b", 25), *said("7-b", range(25, 35), 25), second]
    events += [*said("7-c", range(35, 40), 35)[:count], End("aspen", "7-c", count - 1)]
    assert given(events, 30 + count)[20:] == [("7-b", seq) for seq in range(10 + count)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="C1: a talker waits for earlier frames for only 10 s")
def test_a_talker_keeps_their_id_however_late_the_earlier_frames_come() -> None:
    events: list[Event] = [*said("7-a", range(20)), takeover("7-b", 25), *said("7-b", range(25, 200), 25)]
    assert given([*events, *said("7-a", range(20, 25))], 200) == [("7-a", seq) for seq in range(200)]


def test_captions_have_the_words_that_come_late_at_a_takeover_under_the_same_talker() -> None:
    captioner = Captioner()
    early: list[Event] = [*said("7-a", range(20)), takeover("7-b", 150), *said("7-b", range(150, 200), 150)]
    for event in [*early, *said("7-a", range(20, 155))]:
        captioner.receive(event)
    covered = set[int]()
    while task := captioner.next_task():
        start, end = (round((it - STARTED_AT) / FRAME_S) for it in (task.blank.start, task.blank.end))
        covered |= {*range(start, end)} if task.blank.final else set()
        captioner.done(task, Heard())
    assert len(covered & {*range(20, 150)}) > 100 and captioner.talkers.of("7-b") == "7-a"


def test_the_pages_transcript_has_a_takeovers_repeat_once(monkeypatch: pytest.MonkeyPatch) -> None:
    noise = np.random.default_rng(0).normal(0, 0.01, 128 * 1024).astype(np.float32)
    frames = frames_of("7-a", noise[: 63 * 1024]) + frames_of("7-b", noise[48 * 1024 :], STARTED_AT + 48 * FRAME_S)
    span = Span(STARTED_AT, STARTED_AT + 10)

    async def kept(*_):
        for frame in frames:
            yield spans.Kept(frame, Mock())

    async def texts():
        found = recognised(
            Mock(), "aspen", span, [(span.start, span.stop)], Run({}), None, Vocabulary(), spans.Missing()
        )
        return [line.text async for lines in found for line in lines if line.text]

    monkeypatch.setattr(spans, "kept_of", kept)
    monkeypatch.setattr(spans, "talkers_of", AsyncMock(return_value=Talkers([takeover("7-b", 48)])))
    monkeypatch.setattr(transcript, "load_recogniser", lambda _: lambda it: f"{len(it)}" * (len(it) > 0))
    assert 0 < sum(map(int, asyncio.run(texts()))) <= len(noise)


def test_a_clip_is_no_louder_where_a_takeover_repeats_it() -> None:
    level = np.full(32 * 1024, 0.01, np.float32)

    async def saved() -> AsyncIterator[Frame]:
        for frame in (*frames_of("7-a", level), *frames_of("7-b", level, STARTED_AT + 24 * FRAME_S)):
            yield frame

    clip = clips.Clip("aspen", "m", Span(STARTED_AT, STARTED_AT + 56 * FRAME_S), ("7-a", "7-b"))
    assert len(set(np.frombuffer(asyncio.run(clips.cut(clip, saved()))[44:], np.int16))) == 1


def test_listen_goes_on_after_a_takeover_whose_frontier_was_in_doubt() -> None:
    in_doubt = takeover("7-b-x-900001", 18), End("aspen", "7-b-x-900001", -1), SameTalker("aspen", "7-b-x-90000", "7-a")
    assert listened(Replay([*said("7-a", range(30)), *in_doubt, *said("7-b-x-90000", range(18, 60), 18)])) == [
        *range(60)
    ]


def test_listen_keeps_the_order_of_time_where_a_stream_is_finished_behind_the_next() -> None:
    present: list[Event] = [SameTalker("aspen", "7-a-1", "7-a"), *said("7-a-1", range(150, 300), 150)]
    events: list[Event] = [*said("7-a", range(20)), *present, *said("7-a", range(20, 150)), End("aspen", "7-a", 149)]
    assert listened(Replay(events)) == [*range(300)]


def test_listen_waits_for_the_frames_from_before_a_takeover() -> None:
    events: list[Event] = [
        *said("7-a", range(20)),
        takeover("7-b-x-90000", 90),
        *said("7-b-x-90000", range(90, 300), 90),
    ]
    assert listened(Replay([*events, *said("7-a", range(20, 95))])) == [*range(300)]


def test_listen_does_not_count_a_new_gateways_backlog_as_time_that_it_has_waited() -> None:
    """Ten seconds of sound come at once, and the two frames before them a moment later."""
    backlog = said("7-b", range(22, 180), 22)
    at_once = [replace(it, emitted_at=backlog[-1].emitted_at) for it in backlog]
    events: list[Event] = [*said("7-a", range(20)), takeover("7-b", 22), *at_once, *said("7-a", range(20, 22))]
    assert listened(Replay(events)) == [*range(180)]


def test_listen_does_not_wait_long_for_one_frame_and_says_that_it_left_it_out() -> None:
    events: list[Event] = [*said("7-a", range(20)), takeover("7-b", 21), *said("7-b", range(21, 100), 21)]
    with pytest.raises(InputError, match=r"0\.1 s of sound came too late"):
        listened(Replay([*events, *said("7-a", range(20, 21))]), heard := list[int]())
    assert heard == [*range(20), *range(21, 100)]


@pytest.mark.slow
@pytest.mark.parametrize("is_told", [False, True])
def test_listen_stops_when_its_talker_has_left_even_if_no_plan_says_so(
    is_told: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(listen, "_GOES_ON_WITHIN_S", 60 if is_told else 0.01)
    events: list[Event] = [Groups("aspen", 1, {"7-a": (1,)}), *said("7-a", range(9)), End("aspen", "7-a", 8)]
    assert listened(Replay([*events, *[Groups("aspen", 2, {})] * is_told], closes=False)) == [*range(9)]


@pytest.mark.parametrize("begins", [0, 25, 30, 40])
@pytest.mark.parametrize("plan_is_empty_first", [False, True])
def test_listen_follows_a_link_to_another_plan_id_that_comes_after_its_streams_end(
    begins: int, plan_is_empty_first: bool
) -> None:
    """As after every node has restarted, or when two streams were one person's. Stream 9 is somebody else's."""
    groups = Groups("aspen", 3, {"8-a": (1,), "9-a": (2,)})
    events: list[Event] = [Groups("aspen", 1, {"7-a": (1,)}), *said("7-a", range(30))]
    events += [Groups("aspen", 2, {}), End("aspen", "7-a", 29), groups] if plan_is_empty_first else [groups]
    events += [End("aspen", "7-a", 29)] * (not plan_is_empty_first)
    events += [*said("9-a", range(200)), *said("8-a", range(begins, 90), begins), SameTalker("aspen", "8-a", "7-a")]
    events += [*said("8-a", range(90, 150), begins), End("aspen", "8-a", 149 - begins), End("aspen", "9-a", 199)]
    assert listened(Replay(events)) == [*range(30), *range(max(begins, 30), 150)]


def test_listen_says_so_if_it_has_followed_a_link_past_sound_that_then_comes() -> None:
    events: list[Event] = [*said("7-a", range(20)), SameTalker("aspen", "8-a", "7-a"), *said("8-a", range(21, 100), 21)]
    with pytest.raises(InputError, match=r"0\.1 s of sound came too late"):
        listened(Replay([*events, *said("7-a", range(20, 30))]))


@pytest.mark.parametrize("is_open", [False, True])
def test_listen_waits_in_a_room_with_no_stream_only_while_its_meeting_is_open(
    is_open: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def events(room: str, **_: bool) -> AsyncGenerator[Event, None]:
        before: list[Event] = [Groups(room, 1, {"7-a": (1,)}), *said("7-a", range(9)), End(room, "7-a", 8)]
        for event in before:
            yield event
        yield Groups(room, 2, {})
        await asyncio.sleep(0.2)
        for event in said("8-a", range(9, 20), 9):
            yield event
        yield SameTalker(room, "8-a", "7-a")

    async def story() -> int:
        client = Mock(
            events=events, request=AsyncMock(return_value={"meetings": {"aspen": {"id": "m"}} if is_open else {}})
        )
        return len([it async for it in listen._frames(client, "aspen", "7-a", "m", gated=False, clear=False)])

    monkeypatch.setattr(listen, "_PLANNED_WITHIN_S", 0)
    assert asyncio.run(story()) == (20 if is_open else 9)
