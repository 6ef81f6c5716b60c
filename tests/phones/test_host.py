"""`micmesh host` with phones, as real processes. benchmarks/browsers.py is the full form, which measures the gain."""

import asyncio
import os
import subprocess
import time
from contextlib import AsyncExitStack, aclosing, suppress

import numpy as np
import psutil
import pytest

from micmesh import vital
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.proxy.programs import MICMESH
from tests.field import hosts
from tests.phones.bench import GIVE_UP_S, asynchronous, by_c, c_client, eventually, live
from tests.phones.browsers import browsers, host
from tests.proxy.chromium import answer, look_at, needs_chromium, texts, until

pytestmark = [
    pytest.mark.slow,
    pytest.mark.whole_room,
    pytest.mark.skipif(bool(hosts.why_no_namespaces()), reason="it needs fixed ports"),
]
ROOM = {"nodes": 3, "talkers": 1, "size_m": [5, 4, 3], "rt60_s": 0.3}
NAME = "<img src=x onerror=alert(1)>"


async def devices(room, *words):
    """Runs `micmesh devices`, and again while it is told that nothing was done and to try again."""
    how = {"env": os.environ | {"MICMESH_TOKEN": room.token}, "capture_output": True, "text": True}
    async with asyncio.timeout(GIVE_UP_S):
        while True:
            done = await asyncio.to_thread(subprocess.run, [*MICMESH, "devices", *words], **how)
            if "try again" not in done.stderr or "may have done" in done.stderr:
                return done.stdout + done.stderr


async def keep_from_giving_way(room):
    """On a busy machine the recogniser would get no time."""
    while True:
        for process in psutil.Process(room.process.pid).children(recursive=True):
            with suppress(psutil.Error):
                for thread in process.threads():
                    psutil.Process(thread.id).nice(psutil.Process().nice())
        await asyncio.sleep(2)


def send_sound(count):
    return lambda it: sum(each["state"] in ("finding", "in_step", "left_out") for each in it["devices"]) == count


@needs_chromium
@asynchronous
async def test_three_browsers_make_a_room_and_a_fourth_reads_its_captions(tmp_path):
    scene = Scene.load(render(parse({"duration_s": 20, "room": [ROOM]}))["aspen"])
    async with host(tmp_path / "disk", "--microphone=none", "--insecure-phones") as room, browsers(tmp_path) as start:
        phones = [await start(await room.link("join")) for _ in range(3)]
        assert "█▀" in room.said
        await phones[0].page.fill("input", NAME)
        for phone in phones:
            await phone.press("Lend my microphone")
        for phone in phones:
            await phone.shows("stopped")
            await phone.press("Stop")
        await room.ask("POST", "meetings", body={"title": "By phone", "retention_days": 1})
        page = (await start(await room.link("token"))).page
        await until(page, "document.querySelector('#troubles').textContent.includes('nothing is being recorded')")
        assert "all is well" not in await page.inner_text("body") and "0 / 3" in await page.inner_text("main")
        await look_at(page, "no-sound")
        await page.close()
        page = (await start(await room.captions_link())).page
        at = time.time() + 8
        for node, phone in enumerate(phones):
            await phone.cue(scene.mic(node, 0, scene.samples), at)
            await phone.press("Lend my microphone")
        await room.shows("devices", send_sound(3))
        await room.shows("status", lambda status: "no_sound" not in status["alarms"])
        async with phones[1].frozen():
            await room.shows("devices", lambda it: any(each["state"] == "away" for each in it["devices"]))
        async with vital.alongside(keep_from_giving_way(room)):
            await page.locator("#lines p, #drafts p").first.wait_for()
        await phones[2].page.reload()
        await phones[2].shows("listening")
        assert len((await room.shows("devices", send_sound(3)))["devices"]) == 3

        stranger = Client("http://127.0.0.1:8700", await phones[0].page.evaluate("localStorage.token"))
        with pytest.raises(InputError, match="token"):
            async with asyncio.timeout(GIVE_UP_S), aclosing(stranger.frames("main")) as frames:
                await anext(frames)
        await room.ask("POST", "meetings", "current", "mute")
        for phone in phones:
            await phone.shows("stopped")

        await page.goto(await room.link("token"))
        await page.click("nav [href='/phones']")
        await until(page, "document.querySelectorAll('li').length === 3 && document.querySelector('#link img').width")
        assert any(NAME in it for it in await texts(page, "li b"))
        await look_at(page, "phones")
        await page.get_by_role("button", name=NAME).click()
        await answer(page, "Remove")
        await phones[0].shows("off")
        await eventually(lambda: room.said.count("#join=") == 2)


@asynchronous
async def test_the_hosts_own_card_joins_the_devices_and_all_outlast_a_killed_bridge(tmp_path):
    def hiss(numbers):
        return noise[numbers % len(noise)]

    async def play():
        async for pcm in live(hiss):
            if not room.process.stdin.transport.get_write_buffer_size():
                room.process.stdin.write(pcm)

    c_client()
    noise, disk = np.random.default_rng(0).normal(0, 300, 160_000), tmp_path / "disk"
    async with host(disk, "--microphone=-", stdin=subprocess.PIPE) as room, AsyncExitStack() as stack:
        await stack.enter_async_context(vital.alongside(play()))
        assert await room.link("join") in await devices(room, "link")
        for name in ("Lectern", "Door"):
            await stack.enter_async_context(by_c(8720, await devices(room, "add", name), hiss))
        await room.ask("POST", "meetings", body={"title": "Mixed", "retention_days": 1})
        await room.shows("devices", send_sound(3))
        members = {it["fingerprint"] for it in (await room.ask("GET", "fleet"))["members"]}

        hosts.part_of(room.process.pid, "bridge").kill()
        await eventually(lambda: "bridge has stopped" in room.said)
        await room.shows("devices", send_sound(3))
        assert {it["fingerprint"] for it in (await room.ask("GET", "fleet"))["members"]} == members and len(
            members
        ) == 3

        assert "0 devices" in await devices(room, "remove", "Window")
        assert "It is out" in await devices(room, "remove", "Door")
        assert "Lectern" in (listed := await devices(room, "list")) and "Door" not in listed
        await room.ask("POST", "meetings", "current", "close")
        await room.shows("fleet", lambda it: len(it["members"]) == 2)
        await room.shows("meetings/latest", lambda it: it["confirmed"])
        await eventually(lambda: len([*disk.glob("device-*/sealed")]) == 1)
