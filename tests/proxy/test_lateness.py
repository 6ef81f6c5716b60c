"""The proxy marks a frame that has grown old on its way from the gateway, and changes nothing else."""

import asyncio
import time
from random import Random
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from micmesh.events import Clear, Frame, Saved, from_message, to_message
from micmesh.gateway.api.outlet import Outlet
from micmesh.proxy.copier.lateness import LateMarker
from tests.gateway.scripted_room import free_access, proxy

FRAME = Frame("aspen", "1", 0, 1, (1,), (), 1, False, False, 1024, "", 0, 0)


def on_the_wire(message: bytes | str) -> bytes:
    (outlet := Outlet(Mock(), Mock(), Mock())).add(message)
    return bytes(outlet._held)


@pytest.mark.parametrize("seed", range(10))
def test_only_frames_that_were_held_up_are_marked_however_the_bytes_are_cut(seed: int) -> None:
    random, marker = Random(seed), LateMarker()
    for seq in range(50):
        at, held_s = 1.8e9 + seq, random.choice([0.001, 0.1, 0.2, 0.9]) if seq else 0.001
        audio = random.choice([b"", (b'"late":false' * 200)[:2048]])
        frame = replace(FRAME, seq=seq, captured_at=at - 0.14, emitted_at=at, audio=audio)
        event = random.choice([frame, Clear.of(frame, None), Saved("aspen", "1", seq, "", (1, 2))]) if seq else frame
        sent, passed = on_the_wire(message := to_message(event)), b""
        while sent:
            count = random.choice([1, 3, 200, 5000])
            passed, sent = passed + marker.passed(sent[:count], 77 + seq + held_s), sent[count:]
        body = passed[-len(message) :]
        assert passed == on_the_wire(body if isinstance(message, bytes) else message)
        assert not isinstance(event, Frame) or from_message(body) == replace(event, late=held_s > 0.16)


def test_a_connections_first_frame_is_marked_too() -> None:
    burst = [replace(FRAME, captured_at=1.8e9 + at_s - 0.14, emitted_at=1.8e9 + at_s) for at_s in (0, 1.3)]
    marker = LateMarker(told_ahead_s=77.0 - 1.8e9 - 1.3, asked_at_s=77.0 - 1.35)
    passed = marker.passed(b"".join(on_the_wire(to_message(it)) for it in burst), 77.0)
    assert passed.count(b'"late":true') == 1 and passed.endswith(to_message(burst[1]))


def test_a_clock_that_was_set_back_since_the_proxy_heard_of_it_marks_frames_only_at_first() -> None:
    marker = LateMarker(told_ahead_s=77.0 - 1.8e9 - 60)
    for at_s in (0, 1.1):
        sent = on_the_wire(to_message(replace(FRAME, captured_at=1.8e9 + at_s - 0.14, emitted_at=1.8e9 + at_s)))
        passed = marker.passed(sent, 77.0 + at_s)
    assert passed == sent


def test_a_frame_that_left_early_is_marked_as_soon_as_it_is_past_its_deadline() -> None:
    marker, marks = LateMarker(), []
    for at_s, held_s in enumerate([0.001, 0.105, 0.115]):
        sent = on_the_wire(to_message(replace(FRAME, captured_at=1.8e9 + at_s - 0.14, emitted_at=1.8e9 + at_s)))
        marks.append(b'"late":true' in marker.passed(sent, 77.0 + at_s + held_s))
    assert marks == [False, False, True]


def test_a_running_proxy_marks_for_a_client_that_marks_nothing_itself() -> None:
    """The second frame is a minute older than the first. No wait decides, so a busy machine changes nothing."""

    async def as_a_gateway(request: web.Request) -> web.WebSocketResponse:
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        for seq, at in enumerate([time.time() + 60, time.time()]):
            await socket.send_bytes(to_message(replace(FRAME, seq=seq, captured_at=at - 0.14, emitted_at=at)))
        await socket.receive()
        return socket

    async def story() -> list[object]:
        gateway, outer = web.Application(), free_access()
        gateway.router.add_get("/v1/rooms/aspen/live", as_a_gateway)
        async with (
            TestServer(gateway) as inner,
            proxy({"aspen": str(inner.make_url(""))}, outer),
            aiohttp.ClientSession(outer.url) as session,
            session.ws_connect("/v1/rooms/aspen/live") as socket,
        ):
            frames = [from_message(await socket.receive_bytes()) for _ in range(2)]
        return [isinstance(frame, Frame) and frame.late for frame in frames]

    assert asyncio.run(asyncio.wait_for(story(), 60)) == [False, True]
