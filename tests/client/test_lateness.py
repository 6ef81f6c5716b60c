"""A client marks a frame that has grown old after the last server could (SD1, O303a)."""

import asyncio
from contextlib import aclosing

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from micmesh.client import Client
from micmesh.client.lateness import LateMarker
from micmesh.events import Frame, Saved, to_message
from tests.proxy.test_lateness import FRAME


def sent_at(at_s: float, stream: str = "1-1") -> Frame:
    """Returns a frame that left its gateway at an age of 150 ms."""
    return replace(FRAME, stream=stream, captured_at=1.8e9 + at_s - 0.15, emitted_at=1.8e9 + at_s)


def test_only_frames_that_are_past_their_deadline_are_marked() -> None:
    marker = LateMarker()
    for at_s, held_s in enumerate([0.002, 0.09, 0.11, 0.002, 3, 0.002]):
        frame = sent_at(4 * at_s)
        assert marker.marked(frame, 77 + 4 * at_s + held_s * 1.1, 0) == replace(frame, late=held_s > 0.1)
    saved = Saved("aspen", "1-1", 0, "", (1, 2))
    assert marker.marked(saved, 999, 0) is saved


@pytest.mark.parametrize(("held_s", "is_late"), [(0.098, False), (0.102, True)])
def test_a_client_whose_date_is_right_knows_how_long_the_quickest_frame_took(held_s: float, is_late: bool) -> None:
    marker = LateMarker()
    marker.marked(sent_at(0), 0.01, 1.8e9 + 0.01)
    assert marker.marked(sent_at(1), 1 + held_s, 1.8e9 + 1 + held_s) == replace(sent_at(1), late=is_late)


def test_no_clock_makes_a_punctual_frame_late() -> None:
    marker = LateMarker()
    slow_clock = [marker.marked(sent_at(at_s * (1 - 900e-6)), at_s, 2e9) for at_s in range(3600)]
    successors = [marker.marked(sent_at(at_s - 60, "1-2"), at_s, 2e9) for at_s in range(3600, 3610)]
    assert all(frame == replace(frame, late=False) for frame in [*slow_clock, *successors])


def test_a_frame_that_waits_for_a_busy_reader_is_marked() -> None:
    async def live(request: web.Request) -> web.WebSocketResponse:
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        for seq in range(2):
            await socket.send_bytes(to_message(replace(sent_at(0), seq=seq)))
        await socket.receive()
        return socket

    async def story() -> list[bool]:
        app = web.Application()
        app.router.add_get("/v1/rooms/aspen/live", live)
        async with TestServer(app) as server, aclosing(Client(str(server.make_url(""))).events("aspen")) as events:
            first = await anext(events)
            await asyncio.sleep(0.15)
            return [isinstance(frame, Frame) and frame.late for frame in (first, await anext(events))]

    assert asyncio.run(story()) == [False, True]
