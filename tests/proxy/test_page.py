"""The live page in real Chromium."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import numpy as np
import pytest
from aiohttp import web
from playwright.async_api import Page

from micmesh.dsp import codec
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Heartbeat, NodeHealth, NodeStatusReport, Signal, Sketches
from micmesh.protocol.plan import Group, Plan
from micmesh.web.server import http_protocol, json_response
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy
from tests.ports import listening
from tests.proxy.chromium import (
    browser,
    enter,
    look_at,
    needs_chromium,
    texts,
    until,
)
from tests.proxy.recognisers import script_captions

pytestmark = needs_chromium

# Each buffer's peak, as it is handed to the sound card.
EAVESDROP = """window.played = []; const start = AudioBufferSourceNode.prototype.start;
AudioBufferSourceNode.prototype.start = function (at) {
  played.push(Math.max(...this.buffer.getChannelData(0)).toFixed(2)); start.call(this, at); }; null"""


async def sound(room: ScriptedRoom) -> None:
    """Two talkers, whose clean tones peak at 0.05, and six nodes. Node 1's own signal peaks at 0.2."""
    plan = Plan(7, 0, 0, (Group(1, 0, (1, 3), 1), Group(2, 0, (2, 4), 2)))
    census = NodeStatusReport(
        tuple(NodeHealth(node, node != 5, None, 10 * node, 30 * node - 75, 0) for node in range(6)), 1500
    )
    raw = codec.encode((0.2 * np.sin(np.arange(1024) * np.pi / 16)).astype(np.float32), 1e-4)
    room.begin("1")
    room.begin("2")
    for slot in range(10**6):
        room.advance()
        room.monitor.receive(Heard(0, Heartbeat(plan, 5), room.now))
        room.monitor.receive(Heard(0, census, room.now))
        room.monitor.receive(Heard(1, Signal(slot, raw), room.now))
        for node in range(5):
            room.monitor.receive(Heard(node, Sketches(slot, (), 0, 0, 0), room.now))
        await asyncio.sleep(0.064)


@asynccontextmanager
async def lab(struck: list[object]) -> AsyncIterator[str]:
    async def strike(request: web.Request) -> web.Response:
        struck.append(await request.json())
        return json_response({})

    access = free_access()
    async with http_protocol([web.post("/v1/lab/faults", strike)], access) as protocol, listening(protocol, access):
        yield access.url


async def visit(page: Page, url: str, struck: list[object]) -> None:
    await page.goto(url)
    await until(page, "document.querySelector('.login')")
    await look_at(page, "signed-out")
    await enter(page, ".login input", "sesame")
    await until(page, "document.querySelectorAll('.room-card').length === 2")
    assert await texts(page, ".room-card h2") == ["birch", "aspen"]
    assert await texts(page, ".room-card .chips") == ["the gateway does not answer", "1 of 6 nodes not heard"]

    await look_at(page, "venue")
    await page.click("[href$=aspen]")
    await until(page, "document.querySelector('.caption')?.textContent.includes('good <b>morning</b>')")
    assert await texts(page, ".node.member") == ["1", "2", "3", "4"]
    assert await texts(page, ".node.silent") == ["5"]
    await until(
        page, "document.querySelector('canvas').getContext('2d').getImageData(0, 0, 1e3, 40).data.some(Boolean)"
    )

    await look_at(page, "room")
    await page.evaluate(EAVESDROP)
    await page.click("[data-hear=clean]")
    await until(page, "played.includes('0.05')")
    await page.click("[data-hear=raw]")
    await until(page, "played.length > 5 && played.slice(-5).every((peak) => peak === '0.20')")

    await page.click("[aria-label=node-3]")
    assert await texts(page, ".node-facts") == ["node-3 · member · drift 30 ppm"]
    await page.click("[data-do=kill]")
    await until(page, "document.querySelector('#notice').textContent.includes('Node 3')")
    await page.click("[data-do=split]")
    await until(page, "document.querySelector('#notice').textContent.includes('Half')")
    assert struck == [
        {"do": "kill", "target": 3, "room": "aspen", "for_s": 10},
        {"do": "partition", "target": "half", "room": "aspen", "for_s": 10},
    ]

    await enter(page, ".who input", "Ada")
    await until(page, "fetch('/v1/meetings?q=ada&token=sesame').then((r) => r.json()).then((it) => it.meetings.length)")
    await page.goto(f"{url}/?again#/room/aspen")
    await until(page, "location.search && document.querySelector('.who input')?.value === 'Ada'")

    await page.click("[data-do=mute]")
    await until(page, "document.querySelector('.meeting .state').textContent === 'Muted'")
    await page.click("[data-do=invite]")
    await until(page, "document.querySelector('dialog[open] img')?.complete")
    await look_at(page, "invitation")
    await page.goto(await page.evaluate("document.querySelector('dialog a').href"))
    await until(page, "document.querySelector('#state')?.textContent === 'The room is muted.'")
    assert await texts(page, "#lines span") == ["Ada"]


def test_a_technician_can_watch_listen_name_and_strike(monkeypatch: pytest.MonkeyPatch) -> None:
    script_captions(monkeypatch, [("1", "good <b>morning</b>", True)])

    async def story() -> None:
        room, inner, outer, struck = ScriptedRoom(), free_access("sesame"), free_access("sesame"), list[object]()
        sounding = asyncio.create_task(sound(room))
        async with (
            room.on_the_wall_clock().serving(inner),
            lab(struck) as lab_url,
            proxy({"aspen": inner.url, "birch": "http://127.0.0.1:1"}, outer, lab_url=lab_url),
            browser() as page,
        ):
            await visit(page, outer.url, struck)
        sounding.cancel()

    asyncio.run(story())
